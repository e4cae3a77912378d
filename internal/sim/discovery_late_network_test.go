package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/sim"
)

// The call to the lighthouse makes its last try after about 4 s, and times out after 5.5 s.
func TestLighthouseHearsOfAHostWhoseNetworkComesUpLate(t *testing.T) {
	for after := 3000 * ms; after <= 6000*ms; after += 500 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, hub := s.AddHost("a"), s.AddHost("hub")
				a.UseLighthouse(hub)
				s.Net.SetAll(sim.Link{Dead: true})
				s.startAll()
				s.run(after)
				s.Net.SetAll(sim.Link{Delay: ms})
				a.Move(netip.MustParseAddr("203.0.113.9"))
				_, heard := s.Until(3*second, 10*ms, func() bool { return sim.Agree(a, hub) == nil })
				s.want(heard, "there is no tunnel to the lighthouse")
			})
		})
	}
}
