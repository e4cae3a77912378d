package plan

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheDefaultNightHasItsStatedSizes(t *testing.T) {
	for seed := range uint64(5) {
		f := Default(seed)
		for phase, want := range map[Phase]struct {
			jobs      int
			gb, limit float64
		}{Scenes: {1788, 4.5, 12}, Frames: {1788, 2.2, 6}, Caches: {6, 2.2, 6}} {
			jobs, gb := f.Jobs(phase), 0.0
			for _, j := range jobs {
				gb += float64(j.Bytes()) / 1e9
			}
			limit, busiest := f.Limit(jobs, Outage{})
			if len(jobs) != want.jobs || math.Abs(gb/want.gb-1) > 0.1 || math.Abs(limit.Seconds()/want.limit-1) > 0.15 {
				t.Errorf("seed %d, %s: %d jobs, %.2f GB and a limit of %v, want about %+v", seed, phase, len(jobs), gb, limit, want)
			}
			if busiest.From != 0 && busiest.To != 0 {
				t.Errorf("seed %d, %s: trunk %v is the busiest, and site 0 has the most popular filer", seed, phase, busiest)
			}
		}
	}
}

func TestASeedRepeatsItsNight(t *testing.T) {
	if !reflect.DeepEqual(Small(1).Jobs(Scenes), Small(1).Jobs(Scenes)) || reflect.DeepEqual(Small(1).Jobs(Scenes), Small(2).Jobs(Scenes)) {
		t.Error("the scenes should depend on the seed, and on nothing else")
	}
}

func TestJobsUseEveryFilerAndTheirOwnSite(t *testing.T) {
	f := Small(1)
	f.Sites, f.Filers, f.LocalRate = 4, 3, 50e6
	all, used := f.All(), map[Host]bool{}
	for _, j := range f.Jobs(Scenes) {
		if all[j.Client.Index] != j.Client || all[j.Filer.Index] != j.Filer || j.Client.Role != Render || j.Filer.Role != Filer {
			t.Fatalf("a job of %+v with %+v", j.Client, j.Filer)
		}
		used[j.Filer] = true
	}
	if load := Load(f.Jobs(Scenes)); len(all) != f.Hosts || len(used) != 12 || len(load) != 16 {
		t.Errorf("%d hosts, %d filers and %d trunks are in use", len(all), len(used), len(load))
	}
}

func TestUnequalPathsKeepTheTrunksCapacity(t *testing.T) {
	f := Default(1)
	f.Unequal = 4
	rates, sum := f.Rates(Trunk{0, 2}), 0.0
	for _, rate := range rates {
		sum += rate
	}
	spread := slices.Max(rates) / slices.Min(rates)
	if math.Abs(sum-800e6) > 1 || spread < 1.2 || spread > 4 || !slices.Equal(rates, f.Rates(Trunk{2, 0})) {
		t.Errorf("the rates are %v", rates)
	}
}

func TestTheLimitAllowsForDeadPaths(t *testing.T) {
	f, tenSeconds := Default(1), int64(960e6)
	for outage, want := range map[Outage]float64{{}: 10, {4, 0}: 20, {4, 4 * time.Second}: 16, {4, time.Minute}: 10} {
		if got := f.Least(Trunk{0, 1}, tenSeconds, outage); math.Abs(got.Seconds()-want) > 1e-6 {
			t.Errorf("%+v: %v, want %v s", outage, got, want)
		}
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for want, edit := range map[string]func(*Farm){
		"2 sites":    func(f *Farm) { f.Sites = 0 },
		"equally":    func(f *Farm) { f.Hosts = 61 },
		"too few":    func(f *Farm) { f.Hosts = 6 },
		"rate":       func(f *Farm) { f.Rate = math.NaN() },
		"loss":       func(f *Farm) { f.Loss = 1 },
		"fastest":    func(f *Farm) { f.Unequal = 0.5 },
		"round trip": func(f *Farm) { f.RoundTrips = nil },
	} {
		f := Small(1)
		if err := f.Validate(); err != nil {
			t.Fatal(err)
		}
		edit(&f)
		if err := f.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
	}
}
