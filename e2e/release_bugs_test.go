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
