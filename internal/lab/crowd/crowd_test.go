package crowd

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/mono"
	"laneway/internal/packet/packettest"
)

func small(t *testing.T, role Role, events ...Event) Options {
	t.Helper()
	binary, err := binaries.Laneway()
	if err != nil {
		t.Fatal(err)
	}
	return Options{
		Binary: binary, Laneway: true, Peers: 10, Role: role, Events: events, Watch: 200 * time.Millisecond, ChurnFor: time.Millisecond, Patience: time.Minute,
		Progress: func(r Result) { t.Log(&r) },
	}
}

func TestEachRoleServesASmallCrowd(t *testing.T) {
	for role, events := range map[Role][]Event{Server: {Join, Churn}, Lighthouse: {Scrape}, Relay: {Route}, Gateway: {Join}} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), small(t, role, events...))
			if err != nil || report.Violations() > 0 || len(report.Results) != 1+len(events) {
				t.Fatalf("%+v, %v", report, err)
			}
		})
	}
}

func TestAHubThatIgnoresTheCrowdFailsTheRun(t *testing.T) {
	t.Parallel()
	o := small(t, Server, Pinged)
	o.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"port": "any", "proto": "any", "host": "host1"}}}
	o.Patience, o.Watch = time.Second, failoverLimit+2*replyJitter
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{"10 peers had no answer in 1s", "10 flows had no answer for over 3s"} {
		if got := report.Results[i].Violations; !slices.Contains(got, want) {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}

func TestApplicationCatchesPlantedFaults(t *testing.T) {
	self, hub, other := netip.MustParseAddr("100.64.1.0"), netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("100.64.1.1")
	reply := func(from, to, asker netip.Addr, n uint64) []byte {
		return packettest.Pong(from, to, 1, 1, body(asker, n, pingSize))
	}
	chunk := func(n uint64) []byte {
		return packettest.UDP(netip.AddrPortFrom(hub, filePort), netip.AddrPortFrom(self, filePort), body(self, 1<<serialShift|n, chunkSize))
	}
	flipped := func(p []byte) []byte { p[len(p)-1]++; return p }
	for name, c := range map[string]struct {
		packet []byte
		want   wrong
	}{
		"next reply":         {reply(hub, self, self, 6), wrong{}},
		"chunk after a loss": {chunk(7), wrong{}},
		"reply twice":        {reply(hub, self, self, 5), wrong{late: 1}},
		"earlier chunk":      {chunk(4), wrong{late: 1}},
		"damaged reply":      {flipped(reply(hub, self, self, 6)), wrong{damaged: 1}},
		"damaged chunk":      {flipped(chunk(6)), wrong{damaged: 1}},
		"wrong sender":       {reply(other, self, self, 6), wrong{damaged: 1}},
		"wrong receiver":     {reply(hub, other, self, 6), wrong{damaged: 1}},
		"another's bytes":    {reply(hub, self, other, 6), wrong{damaged: 1}},
	} {
		a := application{addr: self, flows: []flow{{target: hub}}}
		for _, p := range [][]byte{reply(hub, self, self, 5), chunk(5), c.packet} {
			a.receive(p, mono.Now())
		}
		if a.wrong != c.want {
			t.Errorf("%s: counted %+v, want %+v", name, a.wrong, c.want)
		}
	}
}

func TestBadOptionsAreExplained(t *testing.T) {
	for want, edit := range map[string]func(*Options){
		"2 to 50000":       func(o *Options) { o.Peers = MaxPeers + 1 },
		`"bridge"`:         func(o *Options) { o.Role = "bridge" },
		`"crahs"`:          func(o *Options) { o.Events = []Event{"crahs"} },
		"a Laneway hub":    func(o *Options) { o.Laneway, o.Events = false, []Event{Upgrade} },
		"must be the last": func(o *Options) { o.Events = []Event{Leave, Idle} },
	} {
		o := small(t, Server)
		edit(&o)
		if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
