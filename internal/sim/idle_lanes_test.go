package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/sim"
)

func TestHeavyFlowLosesNothingOnLanesThatHaveIdledAtANAT(t *testing.T) {
	for _, light := range []bool{true, false} {
		t.Run(fmt.Sprint("light traffic=", light), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.shelter(b, sim.PreservingNAT)
				s.introduce(b, a)
				if light {
					s.AddFlow(a, b, 100*ms, 100)
					s.AddFlow(b, a, 100*ms, 100)
				}
				lossAfter := func(idle time.Duration) error {
					s.run(idle)
					heavy := s.AddFlow(a, b, ms/2, 1200)
					s.run(2 * second)
					heavy.Stop()
					if s.run(second); heavy.Lost() > 0 {
						return fmt.Errorf("%d packets were lost after %v", heavy.Lost(), idle)
					}
					return nil
				}
				s.check(lossAfter(10 * second))
				s.check(lossAfter(50 * second))
			})
		})
	}
}
