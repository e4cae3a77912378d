package lanes_test

import (
	"fmt"
	"testing"

	"laneway/internal/sim"
)

// At 20 datagrams a second, one that is lost is 5% of its second.
func TestSteadyLossOfLightTrafficTellsHeavyFromLight(t *testing.T) {
	for _, loss := range []float64{0.01, 0.02, 0.15} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			eachSeed(t, 1, sim.Link{Delay: ms, Loss: loss}, func(s scene) {
				s.start()
				s.steady(s.a, s.b, 1, 50*ms)
				s.w.Run(15 * second)
				for range 120 {
					s.w.Run(second)
					tx, rx := s.status().TxLoss, s.b.Peer(s.a).Lanes.RxLoss
					if heavy := loss >= 0.05; (tx >= 0.05) != heavy || (rx >= 0.05) != heavy {
						s.Fatalf("at %v it reads %v at the sender and %v at the receiver", s.w.Elapsed(), tx, rx)
					}
				}
			})
		})
	}
}
