package lanes_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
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
		told := 0
		for range 100 {
			s.w.Run(3 * second)
			if tx := s.status(); tx.TxLoss < 0.05 || !tx.TxLossLight {
				s.Fatalf("at %v it reads %v, and light is %v", s.w.Elapsed(), tx.TxLoss, tx.TxLossLight)
			}
			if rx := s.b.Peer(s.a).Lanes; rx.RxLoss >= 0.05 && rx.RxLossLight {
				told++
			}
		}
		if told < 60 { // Summaries are lost too, and the receiver may have to start again
			s.Errorf("the receiver has it in %d readings of 100", told)
		}
	})
}

// The light flow that is left needs half a minute to disprove the burst's figure.
func TestLossOfABurstIsNotLeftToLightTraffic(t *testing.T) {
	for _, length := range []time.Duration{second, 2 * second, 3 * second, 8 * second} {
		eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
			s.start()
			s.steady(s.a, s.b, 1, second)
			s.w.Run(2 * second)
			burst := s.steady(s.a, s.b, 1, 10*ms)[0]
			s.loseFor(0.3, length)
			burst.Stop()
			for range 4 {
				s.w.Run(20 * second)
				s.loseFor(1, second)
				for range 7 {
					if s.w.Run(second); s.status().TxLoss >= 0.05 {
						s.Fatalf("at %v, after a burst of %v, it reads %v", s.w.Elapsed(), length, s.status().TxLoss)
					}
				}
			}
		})
	}
}

func (s scene) loseFor(share float64, length time.Duration) {
	s.w.Net.SetAll(sim.Link{Delay: ms, Loss: share})
	s.w.Run(length)
	s.w.Net.SetAll(sim.Link{Delay: ms})
}

func TestOneLossDoesNotBringBackAnOldBurst(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms, Loss: 0.3}, func(s scene) {
		if err := s.oneLossAfterABurst(40 * second); err != nil {
			s.Fatal(err)
		}
	})
}

// A few dozen datagrams cannot tell the end of a fault from chance, so the figure stands, and must say what it is of.
func TestTheFigureOfARecentBurstSaysWhenItWasMeasured(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms, Loss: 0.3}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 500*ms)
		s.w.Run(60 * second)
		s.w.Net.SetAll(sim.Link{Delay: ms})
		var ended mono.Time
		s.a.Do(func(_ *mesh.Mesh, now mono.Time) { ended = now })
		s.w.Run(13 * second)
		s.loseFor(1, 500*ms)
		for range 70 {
			s.w.Run(second)
			got := s.status()
			if during, after := ended.Sub(got.TxLossPeriod.From), got.TxLossPeriod.To.Sub(ended); got.TxLoss > 0 && (during < after || during > 61*second || after > 16*second) {
				s.Fatalf("a loss of %v is dated from %v before the end of the fault to %v after it", got.TxLoss, during, after)
			}
		}
		if loss := s.status().TxLoss; loss > 0 {
			s.Errorf("it still reads %v", loss)
		}
	})
}

func (s scene) oneLossAfterABurst(calm time.Duration) (symptom error) {
	s.start()
	s.steady(s.a, s.b, 1, 500*ms)
	s.w.Run(60 * second)
	s.w.Net.SetAll(sim.Link{Delay: ms})
	s.w.Run(calm)
	before := s.status().TxLost
	s.loseFor(1, 500*ms)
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

func TestIdleLaneShowsNoOldLoss(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		flow := s.steady(s.a, s.b, 1, 2*ms)[0]
		s.loseFor(0.2, 4*second)
		flow.Stop()
		worst := func() float64 {
			loss := s.status().Base.Loss
			for _, l := range s.status().Lanes {
				loss = max(loss, l.Loss)
			}
			return loss
		}
		during := worst()
		s.w.Run(15 * second)
		if during < 0.05 || worst() > 0.001 {
			s.Errorf("it reads %v during the loss, and %v when idle", during, worst())
		}
	})
}

// No report shows that a stream's last datagrams are missing until another follows them.
func TestAStreamsLastLossesDoNotReturnWithTheNextPacket(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		flow := s.steady(s.a, s.b, 1, 20*ms)[0]
		s.w.Run(2 * second)
		s.loseFor(1, 50*ms)
		flow.Stop()
		s.w.Run(10 * second)
		s.w.AddFlow(s.a, s.b, time.Hour, 100)
		s.w.Run(2 * second)
		if got := s.status(); got.TxLost == 0 || got.Base.Loss > 0.01 {
			s.Errorf("%d were lost 12 s ago, and it reads %v", got.TxLost, got.Base.Loss)
		}
	})
}

func TestALesserLossEndsTheFigureOfLightTraffic(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 500*ms)
		lose := func(times int, gap time.Duration) float64 {
			for range times {
				s.loseFor(1, 500*ms)
				s.w.Run(gap)
			}
			return s.status().TxLoss
		}
		if heavy, lesser := lose(30, 2*second), lose(5, 15*second); heavy < 0.05 || lesser >= 0.05 {
			s.Errorf("it reads %v at 20%%, and %v after 77 s at 3%%", heavy, lesser)
		}
	})
}

func TestTheReceiversFigureOutlastsLostSummaries(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 10*ms)
		data, onlyData := 0, false
		s.dropData(func(d sim.Datagram) bool {
			if len(d.Data) < size {
				return onlyData
			}
			data++
			return data%7 == 0
		})
		s.w.Run(10 * second)
		onlyData = true
		s.w.Run(5 * second)
		onlyData = false
		s.w.Run(1100 * ms)
		if loss := s.b.Peer(s.a).Lanes.RxLoss; loss < 0.1 {
			s.Errorf("it reads %v", loss)
		}
	})
}

// The lane moves again and again, and at times its own figure is then 0.
func TestLossOnEveryPathGoesOnAtEveryReadingUntilItEnds(t *testing.T) {
	eachSeed(t, 12, sim.Link{Delay: ms / 20}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 4, 25*ms)
		s.dropData(func(sim.Datagram) bool { return s.w.Rand.Float64() < 0.15 })
		s.w.Run(10 * second)
		for range 300 {
			if s.w.Run(50 * ms); !s.status().TxLosing {
				s.Fatalf("at %v the loss seems to have ended", s.w.Elapsed())
			}
		}
		s.w.Net.Tap = nil
		if s.w.Run(2500 * ms); s.status().TxLosing || s.b.Peer(s.a).Lanes.RxLosing {
			s.Error("the loss seems to go on")
		}
	})
}
