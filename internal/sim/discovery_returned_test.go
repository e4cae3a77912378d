package sim_test

import (
	"net/netip"
	"testing"

	"laneway/internal/sim"
)

func TestHostThatReturnsElsewhereIsSoonFound(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, _ := s.behindNATs(sim.NoNAT, sim.NoNAT)
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 100)}
		b.Stop()
		s.run(1300 * ms)
		b.Move(netip.MustParseAddr("203.0.113.77"))
		b.Start()
		s.resume(second, flows)
	})
}
