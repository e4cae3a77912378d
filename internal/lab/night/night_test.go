package night

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/night/plan"
)

func tiny(t *testing.T) Options {
	laneway, err := binaries.Laneway()
	if err != nil {
		t.Fatal(err)
	}
	f := plan.Small(lab.FreshSeed())
	f.Hosts, f.Rate, f.Length = 18, 3e6, 2*time.Second
	t.Logf("seed %d", f.Seed)
	return Options{
		Farm: f, Subject: Subject{Name: "laneway", Binary: laneway, Laneway: true}, Patience: 2 * time.Minute,
		Bursts: []Burst{{plan.Scenes}, {plan.Frames, plan.Caches}}, Progress: func(what string) { t.Log(what) },
	}
}

// run requires exact bytes and kept promises, and that the report agrees with itself. It holds no night to a time.
func run(t *testing.T, o Options) *Report {
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	check(t, r)
	return r
}

func check(t *testing.T, r *Report) {
	var table, chart bytes.Buffer
	if err := r.WriteTable(&table); err != nil {
		t.Fatal(err)
	}
	t.Logf("\n%s", &table)
	for _, failure := range r.Failures {
		t.Error(failure)
	}
	for _, p := range r.Phases[1:] {
		spent := p.Time.Computing + p.Time.Core + p.Time.Trunk + p.Time.Window + p.Time.Peer
		if p.Last < p.Limit || p.Half > p.Most || p.Most > p.Last || math.Abs(spent-1) > 1e-6 {
			t.Errorf("%s beat its limit, or its times do not add up: %+v", p.Name, p)
		}
		if p.Datagrams < 1 || p.Calls.Count == 0 || p.LoopbackCalls.Count == 0 {
			t.Errorf("%s counted %.2f datagrams a segment, and %d calls", p.Name, p.Datagrams, p.Calls.Count)
		}
		for _, s := range p.Trunks {
			if len(s.Done) > 0 && s.carriedUntil(p.Last) == 0 {
				t.Errorf("%s: trunk %v has jobs, and carried nothing", p.Name, s.Trunk)
			}
		}
	}
	if _, err := json.Marshal(r); err != nil { // as it fails on a NaN
		t.Error(err)
	}
	err := WriteChart(&chart, []*Report{r})
	for decoder := xml.NewDecoder(&chart); err == nil; {
		_, err = decoder.Token()
	}
	if err != io.EOF { //nolint:errorlint // the decoder returns it bare
		t.Errorf("the chart is not XML: %v", err)
	}
}

func TestAFarmOutlastsDeadPathsAndKilledServers(t *testing.T) {
	o := tiny(t)
	o.Farm.Filers, o.Farm.Unequal, o.Farm.LocalRate, o.Farm.Loss = 2, 3, 3e6, 0.001
	o.DeadPaths, o.Killed = 1, []plan.Role{plan.Filer, plan.Lighthouse}
	if r := run(t, o); r.Phases[1].LongestStall < downtime.Seconds() {
		t.Errorf("the longest stall was %.2f s, so the filer was never away", r.Phases[1].LongestStall)
	}
}

func TestAMixedFarmServesRealClientsBesidePlainTraffic(t *testing.T) {
	o := tiny(t)
	nebula, err := binaries.Binary(binaries.Latest)
	if err != nil {
		t.Fatal(err)
	}
	o.Subject.Name = "<mixed> & more"
	o.Nebula, o.NebulaShare, o.Plain, o.RealClients, o.Keep, o.Profile = nebula, 0.5, 1, true, t.TempDir(), true
	o.Farm.Paths, o.Farm.Length, o.Farm.Connections, o.Bursts = 4, time.Second, 1, []Burst{{plan.Scenes, plan.Frames}}
	p := run(t, o).Phases[1]
	profiles, _ := filepath.Glob(filepath.Join(o.Keep, "*.pprof"))
	if len(p.Copies) != 6 || p.PlainMbit == 0 || len(profiles) != 1+6 {
		t.Errorf("%d copies, %.1f Mbit/s of plain traffic, and the profiles %q", len(p.Copies), p.PlainMbit, profiles)
	}
}

// spanning runs a night on six machines, which here are labs that meet on loopback.
func spanning(t *testing.T, o Options, edit func(machine int, o *Options)) (reports []*Report, errs []error) {
	o.Farm.Sites, o.Farm.Hosts = 2, 12
	for machine := range 6 {
		o.Span.Machines = append(o.Span.Machines, fmt.Sprintf("127.%d.%d.%d:7000", 1+o.Farm.Seed%250, o.Farm.Seed/250%250, 1+machine))
	}
	reports, errs = make([]*Report, 6), make([]error, 6)
	var all sync.WaitGroup
	for machine := range 6 {
		own := o
		own.Span.Index = machine
		edit(machine, &own)
		all.Go(func() { reports[machine], errs[machine] = Run(t.Context(), own) })
	}
	all.Wait()
	return reports, errs
}

func TestANightSpansMachines(t *testing.T) {
	o := tiny(t)
	o.Farm.LocalRate, o.Farm.Length, o.DeadPaths = 3e6, time.Second, 1
	reports, errs := spanning(t, o, func(int, *Options) {})
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	check(t, reports[0])
	if scenes := reports[0].Phases[1]; scenes.Jobs != 16 || scenes.FilerCPU == 0 || scenes.RenderCPU == 0 || reports[5].Seconds != reports[0].Seconds {
		t.Errorf("the reports are not of all the machines: %+v", scenes)
	}
}

func TestMachinesThatDisagreeAllStop(t *testing.T) {
	_, errs := spanning(t, tiny(t), func(machine int, o *Options) { o.Farm.Seed += uint64(machine / 5) })
	for machine, err := range errs {
		// Machine 0 may hang up before the others have read what it has passed on.
		if err == nil || machine == 0 && !strings.Contains(err.Error(), "machine 5 runs") {
			t.Errorf("machine %d: %v", machine, err)
		}
	}
}

func TestTransfersThatNeverFinishFailTheNight(t *testing.T) {
	o := tiny(t)
	// With no tunnel, nothing takes a connection off a dead path.
	o.Subject, o.DeadPaths, o.Bursts, o.Patience = Subject{Name: "bare"}, 7, []Burst{{plan.Scenes}}, 2*time.Second
	r, err := Run(t.Context(), o)
	if err != nil || !strings.Contains(strings.Join(r.Failures, "\n"), "scenes: render-") {
		t.Errorf("got %+v and %v, want failed transfers", r, err)
	}
}

func TestBadOptionsAreRefusedByName(t *testing.T) {
	for want, edit := range map[string]func(*Options){
		"can be dead": func(o *Options) { o.DeadPaths = o.Farm.Paths },
		"Nebulas":     func(o *Options) { o.NebulaShare = math.NaN() },
		"directory":   func(o *Options) { o.Profile = true },
		"one phase":   func(o *Options) { o.Bursts = nil },
		"4 machines":  func(o *Options) { o.Farm.Sites, o.Span.Machines = 2, make([]string, 5) },
		"index":       func(o *Options) { o.Span.Index = 1 },
		"at most":     func(o *Options) { o.Farm.Hosts = 3e9 },
	} {
		o := Options{Farm: plan.Small(1), Bursts: []Burst{{plan.Scenes}}, Patience: time.Second}
		edit(&o)
		if err := o.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
	if b, err := ParseBurst("scenes + caches"); err != nil || b.String() != "scenes+caches" {
		t.Errorf("got %v and %v", b, err)
	}
	if _, err := ParseBurst("scenes+"); err == nil {
		t.Error("an empty phase was taken")
	}
}
