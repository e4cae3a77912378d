package drill

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

func testOptions() Options {
	o := Options{
		HostsPerMachine: 10, NebulaShare: 0.5, Servers: 4, FirstPort: 5000, Seed: 1, MaxFile: 1, UDPRate: 1,
		WarmUp: 20 * time.Second, Load: 150 * time.Second, Settle: time.Second,
	}
	for i, site := range []string{"a", "a", "b", "b", "c", "c"} {
		o.Machines = append(o.Machines, Machine{netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + i)}), site})
	}
	o.Faults = StandardFaults(o.Machines, o.Load)
	return o
}

func testPlan(t *testing.T) *Plan {
	t.Helper()
	p, err := NewPlan(testOptions())
	if err == nil {
		err = p.Validate()
	}
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestPlanDealsEveryRole(t *testing.T) {
	p := testPlan(t)
	nebula, lighthouses, machines := 0, 0, map[netip.Addr]bool{}
	for i := range p.Hosts {
		h := &p.Hosts[i]
		if !h.Laneway {
			nebula++
		}
		if h.Role == Finder {
			lighthouses++
		}
		if h.Role != Worker {
			continue
		}
		if from := p.previous(h); from == h || p.Hosts[h.Next].Role != Worker {
			t.Errorf("%s hears from %s and sends to %s", h.Name, from.Name, p.Hosts[h.Next].Name)
		}
	}
	for _, i := range p.Popular {
		machines[p.Hosts[i].Public.Addr()] = true
	}
	if nebula != 30 || lighthouses != 3 || len(machines) != 4 {
		t.Errorf("%d Nebula hosts, %d lighthouses, and servers on %d machines", nebula, lighthouses, len(machines))
	}
}

func TestBadOptionsNameTheCause(t *testing.T) {
	for want, spoil := range map[string]func(*Options){
		"address of its own": func(o *Options) { o.Machines[1].Addr = o.Machines[0].Addr },
		"cannot start at":    func(o *Options) { o.FirstPort = 65000 },
		"file servers":       func(o *Options) { o.Servers = 60 },
		"site must be":       func(o *Options) { o.Faults[3].Target = "d" },
		"path must be":       func(o *Options) { o.Faults[0].Target = "8" },
		"within the load":    func(o *Options) { o.Faults[0].For = time.Hour },
		"at the same time":   func(o *Options) { o.Faults[5].Target = "a" },
	} {
		o := testOptions()
		spoil(&o)
		if _, err := NewPlan(o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCheckExcusesOnlyWhatAFaultExplains(t *testing.T) {
	p := testPlan(t)
	host := func(site string, laneway bool, skip int) string {
		return slices.DeleteFunc(slices.Clone(p.Hosts), func(h Host) bool { return h.Site != site || h.Laneway != laneway })[skip].Name
	}
	blackhole, cut := p.WarmUp+p.Faults[0].At, p.WarmUp+p.Faults[3].At
	for name, c := range map[string]struct {
		server, client string
		at, into       time.Duration
		broken         bool
	}{
		"across the cut":                {host("a", true, 0), host("b", true, 0), cut, 0, false},
		"inside the site that is cut":   {host("b", true, 1), host("b", true, 0), cut, 0, true},
		"Nebula opens on a dead path":   {host("a", true, 0), host("b", false, 0), blackhole, 0, false},
		"Nebula's transfer was running": {host("a", true, 0), host("b", false, 0), blackhole, time.Millisecond, true},
		"Laneway opens on a dead path":  {host("a", false, 0), host("b", true, 0), blackhole, 0, true},
	} {
		var records []*Record
		for _, m := range p.Machines {
			records = append(records, &Record{Machine: m.Addr, Record: chaos.Record{Seed: p.Seed}})
		}
		stall := chaos.Transfer{Pair: chaos.Pair{From: c.server, To: c.client}, At: c.at}
		stall.Long = []traffic.Gap{{At: c.into, Length: 8 * time.Second}}
		records[0].Transfers = []chaos.Transfer{stall}
		result, err := Check(p, records)
		if err != nil {
			t.Fatal(err)
		}
		if broken := slices.ContainsFunc(result.Verdicts, func(v chaos.Verdict) bool { return len(v.Violations) > 0 }); broken != c.broken {
			t.Errorf("%s: %+v", name, result.Verdicts)
		}
		if _, err := Check(p, records[1:]); err == nil {
			t.Error("a missing record went unnoticed")
		}
	}
}

func TestCheckMatchesPacketsAcrossMachines(t *testing.T) {
	p := testPlan(t)
	for sent, broken := range map[int64]bool{1: true, 2: false} {
		var records []*Record
		for _, m := range p.Machines {
			records = append(records, &Record{Machine: m.Addr, Record: chaos.Record{Seed: p.Seed}})
		}
		records[0].Ledger.Entries = []chaos.Entry{{Balance: sent}}
		records[1].Ledger = chaos.Ledger{Delivered: 2, Entries: []chaos.Entry{{Balance: -2}}}
		result, err := Check(p, records)
		if err != nil {
			t.Fatal(err)
		}
		if v := result.Verdicts[5]; v.Held() == broken {
			t.Errorf("%d sent and 2 delivered: %+v", sent, v)
		}
	}
}

func TestRevokedHostMustGoUnanswered(t *testing.T) {
	p := testPlan(t)
	pair := chaos.Pair{From: "a-1", To: p.Hosts[slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Laneway && h.Role == Worker })].Name}
	for name, c := range map[string]struct {
		before, after time.Duration
		held          bool
	}{
		"shut out":      {time.Second, 0, true},
		"let in":        {time.Second, time.Second, false},
		"never reached": {0, 0, false},
	} {
		if v := shutOut(p, []Meeting{{pair, AtStart, c.before}, {pair, WhenRevoked, c.after}}); v.Held() != c.held {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
