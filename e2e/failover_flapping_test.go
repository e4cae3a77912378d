package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// lostSince counts the datagrams that the load's flows were found to have lost after a time.
func (l *load) lostSince(since time.Time) (lost uint64) {
	for _, f := range l.udp.Flows {
		for _, loss := range f.LostAt {
			if l.udp.Start.Add(loss.At).After(since) {
				lost += loss.Count
			}
		}
	}
	return lost
}

// The path is never down for as long as two round trips, so no timeout finds it.
func TestLanesLeaveALongPathThatFlapsQuickly(t *testing.T) {
	t.Parallel()
	light := traffic.UDPOptions{Flows: 8, Rate: 800, Sizes: []int{1200}}
	for name, c := range map[string]struct {
		tcp traffic.BulkOptions
		udp traffic.UDPOptions
	}{"light flows": {udp: light}, "heavy flows": {udp: modestUDP}, "beside TCP": {modestTCP, light}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{Path: lab.Path{Delay: 25 * time.Millisecond}}, ours, ours)
			load := startLoad(t, a.v4(), b.v4(), c.tcp, c.udp)
			time.Sleep(2 * time.Second)
			inflict(t, l, chaos.Flutter, busiest(t, l, lab.Forward))
			left := time.Now().Add(failoverLimit)
			time.Sleep(outage)
			load.finish().onceInOrder().stallsAtMost(failoverLimit)
			// One flow that stayed would lose a third of its datagrams.
			due := (outage - failoverLimit).Seconds() * c.udp.Rate / float64(c.udp.Flows)
			if lost := load.lostSince(left); float64(lost) > due/10 {
				t.Errorf("%d datagrams were lost, and %d of them over 3 s into the fault", load.udp.Lost, lost)
			}
		})
	}
}
