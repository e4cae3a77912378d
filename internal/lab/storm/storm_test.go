package storm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lanes"
)

func wantOnly(t *testing.T, found []string, want string) {
	t.Helper()
	if want == "" && len(found) > 0 || want != "" && !slices.ContainsFunc(found, func(s string) bool { return strings.Contains(s, want) }) {
		t.Errorf("found %q, want %q", found, want)
	}
}

// Each case plants one fault in a sound pair's statuses.
func TestJudgeCatchesPlantedFaults(t *testing.T) {
	start := time.Unix(1000, 0)
	pair := func(at time.Duration) census {
		status := func(peer string, local, remote uint32) *api.Status {
			return &api.Status{Host: api.Host{Time: start.Add(at)}, Peers: []api.Peer{{
				Name: peer, Tunnels: 1, LocalIndex: local, RemoteIndex: remote, AgeSeconds: at.Seconds(), Lanes: []api.Lane{{State: api.LaneUp}},
			}}}
		}
		return census{"hub": status("peer", 1, 2), "peer": status("hub", 2, 1)}
	}
	named := func(name string) node { return node{&lab.Daemon{Host: &lab.Host{Name: name}}, true} }
	dead := []api.Move{{Time: start.Add(15 * time.Second), Reason: lanes.ReasonDead}}
	for want, plant := range map[string]func(*api.Peer){
		"":                     func(*api.Peer) {},
		"has no tunnel":        func(p *api.Peer) { p.Name = "another" },
		"2 tunnels":            func(p *api.Peer) { p.Tunnels = 2 },
		"0 of 1 lanes":         func(p *api.Peer) { p.Lanes[0].State = api.LaneOpening },
		"different tunnels":    func(p *api.Peer) { p.RemoteIndex++ },
		"lost its live tunnel": func(p *api.Peer) { p.LocalIndex++ },
		"moved lane 0":         func(p *api.Peer) { p.Moves = dead },
	} {
		before, after := pair(10*time.Second), pair(20*time.Second)
		plant(&after["hub"].Peers[0])
		wantOnly(t, append(after.disagreements(named("hub"), named("peer"), 1), after.casualties(before, "hub", births{})...), want)
	}

	before, after := pair(10*time.Second), pair(20*time.Second)
	after["hub"].Peers[0].Moves = dead
	wantOnly(t, after.casualties(before, "hub", births{"peer": start.Add(12 * time.Second)}), "")
}

func TestLeftoversFindsAnOrphanedLane(t *testing.T) {
	hub := &api.Status{Tables: map[string]int{"indexes": 1}}
	wantOnly(t, leftovers(hub), "1 in indexes")
}

func TestParsePing(t *testing.T) {
	const out = `64 bytes from 192.0.2.1: icmp_seq=1 ttl=64 time=0.250 ms
64 bytes from 192.0.2.1: icmp_seq=3 ttl=64 time=12.5 ms
64 bytes from 192.0.2.1: icmp_seq=3 ttl=64 time=13.0 ms (DUP!)
4 packets transmitted, 2 received, +1 duplicates, 50% packet loss, time 30ms
`
	if p, err := parsePing(out); err != nil || p.Sent != 3 || p.Lost != 1 || p.RTT.Max != 12500*time.Microsecond {
		t.Errorf("got %+v, %v", p, err)
	}
	if _, err := parsePing("ping: connect: Network is unreachable"); err == nil {
		t.Error("a ping that never ran was accepted")
	}
}

func TestDivideLeavesNoPartWithoutCores(t *testing.T) {
	var cpus []int
	for n := range 40 {
		cpus = append(cpus, n)
		c := Divide(cpus, 4)
		for _, part := range [][]int{c.Witness, c.Lighthouses, c.Lab, c.ofPeer(7)} {
			if len(part) == 0 || len(cpus) > 4 && slices.Contains(c.Hub, part[0]) {
				t.Fatalf("%d processors: %+v", len(cpus), c)
			}
		}
	}
}
