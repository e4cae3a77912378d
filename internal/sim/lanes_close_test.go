package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/sim"
)

func TestReloadThatClosesLanesLosesNothing(t *testing.T) {
	for _, count := range []int{0, 4} {
		for end := range 2 {
			t.Run(fmt.Sprintf("end %d to %d lanes", end, count), func(t *testing.T) {
				withPair(t, false, func(s scene, a, b *sim.Host) {
					s.manyPaths(10 * ms)
					s.talk(a, b)
					flows := []*sim.Flow{s.AddFlow(a, b, ms, 1200), s.AddFlow(b, a, ms, 1200)}
					s.run(second)
					h := []*sim.Host{a, b}[end]
					h.Config.Lanes.Count, h.Config.Lanes.CountSet = count, true
					h.Reload()
					s.run(2 * second)
					s.stallsAtMost(50*ms, flows)
					s.nothingLost(flows)
					for _, h := range []*sim.Host{a, b} {
						p := h.PlaneStats()
						s.want(p.Indexes == 1+count && p.Drops[plane.DropUnknownIndex] == 0, "%s has %d indexes, and dropped %v", h.Name, p.Indexes, p.Drops)
					}
				})
			})
		}
	}
}

// narrowFlows settles n flows on narrow paths, and returns a count of what they lose from then on.
func (s scene) narrowFlows(a, b *sim.Host, n int, gap, delay time.Duration) (lost func() int) {
	a.Config.Lanes = b.Config.Lanes
	s.Net.SetAll(sim.Link{Delay: delay, Rate: 12e6, Queue: 30 * ms})
	s.startAll()
	var flows []*sim.Flow
	for range n {
		flows = append(flows, s.AddFlow(a, b, gap, 1200))
		s.run(gap / time.Duration(n))
	}
	skipped := func() (n int) {
		for _, f := range flows {
			n += f.Skipped()
		}
		return n
	}
	s.run(12 * second)
	before := skipped()
	return func() int { return skipped() - before }
}

// One path cannot carry the four flows, so they must not meet on the new tunnel's base.
func TestRenewalKeepsFlowsOnLanes(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		lost := s.narrowFlows(a, b, 4, 2*ms, 40*ms)
		s.renew(a, b)
		s.run(3 * second)
		s.want(lost() == 0, "%d datagrams were lost", lost())
		s.want(a.LanesUp(b) > 0, "the new tunnel has no lanes")
	})
}

func TestRenewalKeepsFlowsOnSeparatePaths(t *testing.T) {
	for name, c := range map[string]struct {
		flows          int
		gap, pause     time.Duration
		receiver, both bool // say who renews, if not the sender
	}{
		"each needs a whole path": {flows: 4, gap: ms},
		"the receiver renews":     {flows: 4, gap: ms, receiver: true},
		"both renew":              {flows: 4, gap: ms, both: true},
		"the peer stalls":         {flows: 4, gap: 2 * ms, pause: 200 * ms},
		"light flows are spread":  {flows: 100, gap: 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				lost := s.narrowFlows(a, b, c.flows, c.gap, 40*ms)
				if c.both {
					b.Reissue(func(*pkitest.Host) {})
					b.Reload()
				}
				if c.receiver {
					s.renew(b, a)
				} else {
					s.renew(a, b)
				}
				before := lost()
				b.Pause(c.pause)
				s.run(3 * second)
				s.want(lost() == before, "%d datagrams were lost after the renewal, and %d before it", lost()-before, before)
				s.want(a.LanesUp(b) > 0, "the new tunnel has no lanes")
			})
		})
	}
}

// The new lanes take more than a second to open.
func TestRenewalKeepsFlowsOnLanesOfVeryLongPaths(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		lost := s.narrowFlows(a, b, 4, 2*ms, 300*ms)
		s.renew(b, a)
		before := lost()
		s.run(4 * second)
		s.want(lost() == before, "%d datagrams were lost after the renewal, and %d before it", lost()-before, before)
		s.want(a.LanesUp(b) > 0, "the new tunnel has no lanes")
	})
}
