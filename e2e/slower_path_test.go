package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// It asks its receiver to wait only 30 ms for the path that it has left.
func TestFirstReleaseLosesNothingAsItsPathGrowsLonger(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	a, b := s.add("a", ours, lab.DaemonOptions{Binary: built(t, binaries.Releases()[0])}), s.add("b", ours, lab.DaemonOptions{})
	check(t, lossAsAPathGrowsLonger(s, a, b, b, lab.Forward))
}

// lossAsAPathGrowsLonger adds 100 ms to the path from a to next, which is b or its relay, under a flow to b.
func lossAsAPathGrowsLonger(s *site, a, next, b node, way lab.Direction) error {
	t := s.t
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{100}})
	time.Sleep(time.Second)
	slow := s.PathOf(a.Host.Endpoint(), next.Host.Endpoint())
	check(t, s.ChangePath(slow, way, func(p *lab.Path) { p.Delay = 100 * time.Millisecond }))
	time.Sleep(time.Second)
	loss := lossOf(running)
	running.onceInOrder()
	return loss
}
