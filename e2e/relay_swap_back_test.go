package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Nebula checks each second here, so it soon goes back to the old tunnel.
// If a close finds it there and we have two addresses, 1.10.3 takes that tunnel for its last, and gives up the relay.
func TestRelayedNebulaThatGoesBackOutlivesOurClose(t *testing.T) {
	forVersions(t, []string{"1.10.3"}, func(t *testing.T, version string) {
		s, dual := newSite(t, lab.Options{Paths: 1}), configured(noCallBack.Settings.With(briskChecks))
		dual.Cert = onlyV2
		s.addLighthouse(ours, dual)
		s.relays = []*lab.Host{s.host("relay", lab.NoNAT)}
		s.start(s.relays[0], ours, dual)
		var nebulas []node
		for i := range 6 {
			nebulas = append(nebulas, s.add(fmt.Sprint("nebula", i), version, dual))
		}
		a := s.add("a", ours, dual)
		for _, n := range nebulas {
			check(t, s.Partition([]*lab.Host{n.Host}, []*lab.Host{a.Host}))
			n.reach(a, patience)
		}
		check(t, s.SetPaths(lab.Path{Delay: 30 * time.Millisecond}))
		var running loads
		for _, n := range nebulas {
			running = append(running, startLoad(t, n.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP))
		}
		for range 3 {
			check(t, a.Recertify(onlyV2))
			check(t, a.Reload())
			time.Sleep(3 * time.Second)
		}
		time.Sleep(2 * time.Second)
		for _, l := range running.finish() {
			l.stallsAtMost(1800 * time.Millisecond)
			lossAtBriefReturns(l)
		}
	})
}

// lossAtBriefReturns fails the test if a finished load of relayedUDP has lost its relay, which costs half a second.
// What Nebula sends during a return of under 100 ms is still taken for stragglers.
func lossAtBriefReturns(l *load) {
	l.t.Helper()
	var loss error
	if l.onceInOrder(); l.udp.Lost > 0 {
		loss = fmt.Errorf("%s: %d datagrams were lost, and nothing came for %v", l.name, l.udp.Lost, l.udp.LongestGap)
	}
	if l.udp.Lost >= 40 {
		l.t.Error(loss)
	} else {
		knownbug.Sometimes(l.t, "closed-tunnel-takes-the-top-rank", loss)
	}
}
