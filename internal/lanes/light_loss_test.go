package lanes_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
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

// At 2 datagrams a second, losses of 15% are often more than 5 s apart.
func TestSteadyLossOutlastsThePausesOfLightTraffic(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms, Loss: 0.15}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 500*ms)
		s.w.Run(150 * second)
		for range 100 {
			before := s.status().TxLost
			s.w.Run(second)
			lost := s.status().TxLost > before
			s.w.Run(2 * second)
			if tx := s.status().TxLoss; lost && tx < 0.05 {
				s.Fatalf("at %v, just after a loss, it reads %v", s.w.Elapsed(), tx)
			}
		}
	})
}

func TestOneLossDoesNotBringBackAnOldBurst(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms, Loss: 0.3}, func(s scene) {
		if err := s.oneLossAfterABurst(40 * second); err != nil {
			s.Fatal(err)
		}
	})
}

func TestOneLossDoesNotBringBackARecentBurst(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms, Loss: 0.3}, func(s scene) {
		knownbug.Sometimes(s, "light-loss-unreported", s.oneLossAfterABurst(13*second))
	})
}

func (s scene) oneLossAfterABurst(calm time.Duration) (symptom error) {
	s.start()
	s.steady(s.a, s.b, 1, 500*ms)
	s.w.Run(60 * second)
	s.w.Net.SetAll(sim.Link{Delay: ms})
	s.w.Run(calm)
	before := s.status().TxLost
	s.w.Net.SetAll(sim.Link{Delay: ms, Loss: 1})
	s.w.Run(500 * ms)
	s.w.Net.SetAll(sim.Link{Delay: ms})
	for range 20 {
		if s.w.Run(250 * ms); s.status().TxLoss >= 0.125 { // which 80 datagrams in a row disprove
			symptom = fmt.Errorf("at %v it reads %v", s.w.Elapsed(), s.status().TxLoss)
		}
	}
	if s.status().TxLost == before {
		s.Fatal("nothing was lost")
	}
	return symptom
}
