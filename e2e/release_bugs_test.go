package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// The sender's hop leaves the path, and the relay passes the new path's frames on first.
func TestFirstReleasesRelayLosesNothingAsAPathGrowsLonger(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay := s.start(s.relays[0], ours, lab.DaemonOptions{Binary: built(t, binaries.Releases()[0])})
	a, b := s.add("a", ours, noCallBack), s.add("b", ours, noCallBack)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	knownbug.Sometimes(t, "first-release-loses-on-a-slower-path", lossAsAPathGrowsLonger(s, a, relay, b, lab.Reverse))
}

// A release hands over no dial.
func TestUpgradeFromAReleaseDuringARenewalLosesNothingFromNebula(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "upgrade-forgets-a-handshake", upgradeDuringARenewal(t, "b7a7fb0"))
}

// Nor a send socket.
func TestOrderAtNebulaHoldsAcrossAnUpgradeFromAReleaseOnTransmitRings(t *testing.T) {
	t.Parallel()
	busy, _ := upgradeOnBusyRing(t, "b7a7fb0", binaries.Latest, 30)
	var symptom error
	if udp := busy.udp; udp.Reordered > 0 {
		symptom, udp.Reordered = fmt.Errorf("%d datagrams were delivered out of order", udp.Reordered), 0
	}
	busy.onceInOrder()
	knownbug.Sometimes(t, "upgrade-changes-the-transmit-ring", symptom)
}

// It neither gives nor takes the socket for DNS.
func TestLighthouseAnswersEveryQueryInAnUpgradeFromAReleaseAndBack(t *testing.T) {
	t.Parallel()
	s, o := newSite(t, lab.Options{}), replaceableBuild(t, "b7a7fb0")
	o.Settings = lab.Settings{"lighthouse.serve_dns": true}
	hub := s.addLighthouse(ours, o)
	a := s.add("a", ours, lab.DaemonOptions{})
	a.reach(hub, patience)
	hub.resolves(a)
	resolve := hub.resolver()
	for _, build := range []string{ours, "b7a7fb0"} {
		var symptom error
		var asking sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		asking.Go(func() {
			for ctx.Err() == nil && symptom == nil {
				_, symptom = resolve(a)
			}
		})
		hub.upgradeTo(build)
		stop()
		asking.Wait()
		knownbug.Sometimes(t, "upgrade-refuses-dns-queries", symptom)
	}
}

// The receiver closes its lanes after 30 s of silence, and a release sends its backlog on them.
func TestReleaseLosesNoBacklogToLanesThatClosedDuringItsPause(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, lab.DaemonOptions{Binary: built(t, "b7a7fb0"), Settings: lab.Settings{"lanes.open": "always"}}, software(t, ours))
	a, b := n[0], n[1]
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 6, Rate: 36, Sizes: []int{1200}})
	a.awaitLanes(b)
	time.Sleep(2 * time.Second) // a shorter stream is not missed
	check(t, a.Pause())
	time.Sleep(34 * time.Second)
	check(t, a.Resume())
	time.Sleep(time.Second)
	knownbug.Sometimes(t, "paused-sender-loses-backlog", lossOf(running))
	running.onceInOrder()
}

// streamsBehindRelease has a host of ours and a Nebula send to each other through a relay of an earlier release.
func streamsBehindRelease(t *testing.T, release string) (s *site, relay node, running loads) {
	t.Helper()
	s = newSite(t, lab.Options{})
	check(t, s.SetPaths(lab.Path{Delay: 5 * time.Millisecond}))
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
	relay = s.start(s.relays[0], ours, lab.DaemonOptions{Binary: built(t, release)})
	a, nebula := s.add("a", ours, noCallBack), s.add("nebula", binaries.Latest, noCallBack)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{nebula.Host}))
	a.reach(nebula, patience)
	light := traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{64, 1200}}
	running = loads{startLoad(t, a.v4(), nebula.v4(), traffic.BulkOptions{}, light), startLoad(t, nebula.v4(), a.v4(), traffic.BulkOptions{}, light)}
	time.Sleep(2 * time.Second)
	return s, relay, running
}

func TestPausesOfAReleasesRelayLoseNothingToANebula(t *testing.T) {
	t.Parallel()
	_, relay, running := streamsBehindRelease(t, "b7a7fb0")
	for range 2 {
		check(t, relay.Pause())
		time.Sleep(3 * time.Second)
		check(t, relay.Resume())
		time.Sleep(3 * time.Second)
	}
	knownbug.Sometimes(t, "paused-relay-renews-and-loses", lossOf(running.finish()[0]))
}

func TestFirstReleasesRelayFindsTheOnePathLeft(t *testing.T) {
	t.Parallel()
	s, _, running := streamsBehindRelease(t, binaries.Releases()[0])
	for alive := range 3 {
		for path := range 8 {
			check(t, s.Blackhole(path, lab.Both, path != alive))
		}
		time.Sleep(failoverLimit + time.Second)
	}
	check(t, s.SetPaths(lab.Path{}))
	time.Sleep(time.Second)
	var symptom error
	for _, l := range running.finish() {
		if gap := l.udp.Flows[0].Longest.Length; gap > failoverLimit {
			symptom = fmt.Errorf("%s: UDP stalled for %v", l.name, gap)
		}
	}
	knownbug.Sometimes(t, "first-release-relay-fails-over-slowly", symptom)
}
