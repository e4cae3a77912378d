package lanes_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// dropData makes the network drop the datagrams from a for which drop holds, and counts those of data.
func (s scene) dropData(drop func(sim.Datagram) bool) *uint64 {
	n := new(uint64)
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() != s.a.Public || !drop(d) {
			return true
		}
		if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeLaneData {
			*n++
		}
		return false
	}
	return n
}

// expectLost requires both hosts to show so many datagrams lost from a to b, and none the other way.
func (s scene) expectLost(n uint64) {
	s.Helper()
	a, b := s.a.Stats().Lanes, s.b.Stats().Lanes
	if n == 0 || a.TxLost != n || b.RxLost != n || s.status().TxLost != n || a.RxLost+b.TxLost != 0 {
		s.Errorf("%d were lost; the sender counts %d and the receiver %d, and %d the other way", n, a.TxLost, b.RxLost, a.RxLost+b.TxLost)
	}
}

func stop(flows []*sim.Flow) {
	for _, f := range flows {
		f.Stop()
	}
}

func TestLossOutlivesMovesRekeysAndClosedLanes(t *testing.T) {
	for name, after := range map[string]time.Duration{"the flows go on": 2 * second, "the flows end at the move": 100 * ms} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, sound, func(s scene) {
				s.a.RekeyPackets = 700
				s.start()
				s.w.Run(100 * ms)
				flows := s.steady(s.a, s.b, 8, ms)
				s.w.Run(second)
				dead := s.w.Net.LinkOf(s.a.Port(s.status().Lanes[0].LocalPort), s.status().Lanes[0].Remote)
				lost := s.dropData(func(d sim.Datagram) bool { return s.w.Net.LinkOf(d.From, d.To) == dead })
				s.w.Run(after)
				stop(flows)
				s.w.Run(5 * second)
				s.expectLost(*lost)
				s.w.Run(40 * second)
				s.expectLanes(0)
				s.expectLost(*lost)
				if stats := s.a.Stats().Lanes; stats.Failovers == 0 || stats.Rekeys == 0 {
					s.Errorf("%d failovers and %d rekeys", stats.Failovers, stats.Rekeys)
				}
			})
		})
	}
}

func TestLossOfTheLastPacketsIsCounted(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.start()
		s.w.Run(second)
		flow := s.w.AddFlow(s.a, s.b, 10*ms, 100)
		s.w.Run(second)
		lost := s.dropData(func(sim.Datagram) bool { return true })
		s.w.Run(15 * ms)
		flow.Stop()
		s.w.Net.Tap = nil
		s.w.Run(5 * second)
		s.expectLost(*lost)
	})
}

func TestDataThatCouldNotBeReportedIsLostOnlyIfItWas(t *testing.T) {
	for _, bothWays := range []bool{false, true} {
		eachSeed(t, 8, sound, func(s scene) {
			s.start()
			s.w.Run(second)
			flows := s.steady(s.a, s.b, 4, 2*ms)
			s.w.Run(3 * second)
			s.w.Net.Tap = func(d sim.Datagram) bool { return !bothWays && d.From.Addr() == s.a.Public }
			s.w.Run(second)
			stop(flows)
			s.w.Run(6 * second)
			s.w.Net.Tap = nil
			s.w.Run(5 * second)
			s.steady(s.a, s.b, 1, 100*ms)
			s.w.Run(5 * second)
			var lost uint64
			for _, f := range flows {
				lost += uint64(f.Lost())
			}
			// Tails that were repeated are lost too.
			const sentInTheCut = 2000
			got := s.a.Stats().Lanes
			if sum := got.TxLost + got.TxUnconfirmed; got.TxLost > lost+lost/10 || sum < lost || sum < sentInTheCut || sum > sentInTheCut*11/10 {
				s.Errorf("%d were lost, and the sender counts %d, and %d as unconfirmed", lost, got.TxLost, got.TxUnconfirmed)
			}
		})
	}
}

func TestLossIsStillToldAfterAnUpgrade(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.start()
		s.w.Run(100 * ms)
		drop := true
		lost := s.dropData(func(d sim.Datagram) bool { return drop && len(d.Data) > size && s.w.Rand.IntN(100) == 0 })
		for range 2 {
			flows := s.steady(s.a, s.b, 4, ms)
			drop = true
			s.w.Run(second)
			drop = false
			s.w.Run(second)
			stop(flows)
			s.w.Run(40 * second)
			if got := s.b.Stats().Lanes.RxLost; got != *lost {
				s.Errorf("%d were lost, and the receiver counts %d", *lost, got)
			}
			s.check(s.a.Inherit(s.a.Save(), ms))
		}
	})
}

// Under light traffic, the first Summary after an upgrade comes only because of new loss.
func TestFirstLossAfterTheReceiversUpgradeIsCounted(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 50*ms)
		for range 3 {
			s.w.Run(10 * second)
			before := s.status().TxLost
			s.loseFor(1, 100*ms)
			s.w.Run(10 * second)
			if lost, got := s.status().TxLost-before, s.b.Peer(s.a).Lanes.RxLost; lost == 0 || got != lost || s.b.Stats().Lanes.RxLost != lost {
				s.Errorf("%d were lost, and the receiver counts %d", lost, got)
			}
			s.check(s.b.Inherit(s.b.Save(), ms))
		}
	})
}

func TestLatePacketsAreNotShownAsLoss(t *testing.T) {
	eachSeed(t, 1, sim.Link{Delay: 10 * ms, Reorder: 0.02, Hold: 10 * ms}, func(s scene) {
		s.start()
		s.w.Run(100 * ms)
		s.steady(s.a, s.b, 1, ms/2)
		s.w.Run(2 * second)
		var loss float64
		for range 100 {
			s.w.Run(20 * ms)
			for _, l := range s.status().Lanes {
				loss += l.Loss / 100
			}
		}
		if loss > 0.002 { // which makes a lane full
			s.Errorf("the loss is shown as %.2f%%", 100*loss)
		}
	})
}

// Datagrams that cross stand for each other's reports at one host or both, as their timing falls.
func TestLightTrafficBothWaysShowsNoLoss(t *testing.T) {
	for _, gap := range []time.Duration{15 * ms, 20 * ms, 21 * ms, 50 * ms, 300 * ms} {
		for _, delay := range []time.Duration{ms, 10 * ms, 35 * ms} {
			t.Run(fmt.Sprint(gap, delay), func(t *testing.T) {
				eachSeed(t, 4, sim.Link{Delay: delay, Jitter: 2 * ms}, func(s scene) {
					s.start()
					s.w.Run(second)
					flows := []*sim.Flow{s.w.AddFlow(s.a, s.b, gap, 100)}
					s.w.Run(time.Duration(s.w.Rand.Int64N(int64(gap))))
					flows = append(flows, s.w.AddFlow(s.b, s.a, gap, 100))
					var worst float64
					for i := range 1500 {
						switch s.w.Run(10 * ms); i {
						case 500:
							s.check(s.a.Inherit(s.a.Save(), 0))
						case 1000:
							stop(flows)
						}
						worst = max(worst, s.status().Base.Loss, s.b.Peer(s.a).Lanes.Base.Loss)
					}
					if a, b := s.a.Stats().Lanes, s.b.Stats().Lanes; worst > 0 || a.TxLost+b.TxLost+a.Failovers+b.Failovers > 0 || flows[0].Lost()+flows[1].Lost() > 0 {
						s.Errorf("%d were lost, but up to %.0f%% was shown, with %+v and %+v", flows[0].Lost()+flows[1].Lost(), 100*worst, a, b)
					}
				})
			})
		}
	}
}

func TestLossAmongPingsIsCountedOnce(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.start()
		s.w.Run(second)
		s.w.AddCalls(s.a, s.b, second, sim.Route{})
		s.w.Run(5 * second)
		s.check(s.a.Inherit(s.a.Save(), 0))
		s.w.Run(5 * second)
		lost := s.dropData(func(d sim.Datagram) bool { return len(d.Data) > size })
		s.w.AddFlow(s.a, s.b, time.Hour, size)
		s.w.Run(ms)
		s.w.Net.Tap = nil
		s.w.Run(5 * second)
		s.expectLost(*lost)
	})
}

func TestLateReportShowsNoLoss(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: 30 * ms}, func(s scene) {
		s.start()
		s.w.AddFlow(s.a, s.b, 10*ms, 100)
		s.w.Run(3 * second)
		s.b.Pause(130 * ms)
		for range 100 {
			if s.w.Run(10 * ms); s.status().Base.Loss > 0 {
				s.Fatalf("a loss of %.2f is shown", s.status().Base.Loss)
			}
		}
	})
}

func TestOnlyLossThatGoesOnIsSteady(t *testing.T) {
	for _, loss := range []float64{0, 0.002} {
		eachSeed(t, 4, sim.Link{Delay: 20 * ms, Loss: loss}, func(s scene) {
			s.start()
			s.w.Run(second)
			s.steady(s.a, s.b, 4, ms)
			s.w.Run(5 * second)
			s.dropData(func(sim.Datagram) bool { return true })
			s.w.Run(50 * ms)
			s.w.Net.Tap = nil
			s.w.Run(2 * second)
			if tx, rx := s.status().TxLoss, s.b.Peer(s.a).Lanes.RxLoss; min(tx, rx) < loss/2 || max(tx, rx) > 2*loss {
				s.Errorf("a loss of %v reads %v at the sender and %v at the receiver", loss, tx, rx)
			}
		})
	}
}

// A flow that wakes after its lane has moved sends its markers on the old leg, which a report made before then knows nothing of.
func TestMarkersOfFlowsThatRestedThroughAMoveAreNotCountedAsLost(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: 30 * ms}, func(s scene) {
		s.a.RekeyPackets = 2000
		s.start()
		for range 500 {
			s.w.AddFlow(s.a, s.b, second, 100)
			s.w.Run(2 * ms)
		}
		s.w.Run(12 * second)
		if stats := s.a.Stats().Lanes; stats.Rekeys == 0 || stats.TxLost != 0 {
			s.Errorf("%d datagrams count as lost, after %d rekeys", stats.TxLost, stats.Rekeys)
		}
	})
}
