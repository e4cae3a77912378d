package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestRelayedPairLeavesADeadPathToItsRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{Paths: 4})
	s.addLighthouse(ours, lab.DaemonOptions{})
	relay := s.addRelay(ours)
	a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", ours)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	a.reach(b, patience)
	udp := traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{200}}
	running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)}
	time.Sleep(time.Second)
	check(t, s.Blackhole(basePaths(s.Lab, a, relay)[0], lab.Both, true))
	time.Sleep(failoverLimit + time.Second)
	for _, l := range running.finish() {
		l.onceInOrder().stallsAtMost(failoverLimit)
	}
}
