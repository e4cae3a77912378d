package lanes_test

import (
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
