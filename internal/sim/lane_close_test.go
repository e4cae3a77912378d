package sim_test

import (
	"fmt"
	"testing"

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
