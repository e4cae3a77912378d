package lanes_test

import (
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// A peer whose control thread waits for a core takes data, and answers no probe.
func TestPeerThatAnswersNoProbeLosesNoLane(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
		s.startAlways()
		s.w.Run(second)
		s.w.AddFlow(s.a, s.b, 5*ms, 100)
		// Its data thread waits too, and comes back at each stage of the repair in turn.
		for wait := 60 * ms; wait < 160*ms; wait += 10 * ms {
			s.w.Run(4 * second)
			start := s.w.Now()
			s.w.Net.Tap = func(d sim.Datagram) bool {
				until := start.Add(wait)
				if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeLaneControl {
					until = start.Add(200 * ms)
				}
				if d.To.Addr() != s.b.Public || s.w.Now() >= until {
					return true
				}
				s.w.After(until.Sub(s.w.Now()), func() { s.w.Net.Send(d) })
				return false
			}
		}
		s.w.Run(4 * second)
		if n := s.a.Stats().Lanes.Failovers; n > 0 || s.a.LanesUp(s.b) != 8 {
			s.Errorf("%d lanes were declared dead, and %d are up", n, s.a.LanesUp(s.b))
		}
	})
}

func TestSilentPortIsLeftAndNotTakenForADeadPath(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
		s.startAlways()
		s.w.Run(second)
		flow := s.w.AddFlow(s.a, s.b, 10*ms, 100)
		s.w.Net.Tap = func(d sim.Datagram) bool { return d.To != s.b.Listen() }
		s.steady(s.b, s.a, 1, time.Second/100)
		s.w.Run(5 * second)
		if stall := flow.Stall(); stall > 3*second {
			s.Errorf("the flow stalled for %v", stall)
		}
		if moves := s.status().Moves; len(moves) == 0 || moves[0].Reason != lanes.ReasonDeaf {
			s.Errorf("moves: %+v", moves)
		}
	})
}
