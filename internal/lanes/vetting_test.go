package lanes_test

import (
	"testing"

	"laneway/internal/sim"
)

// The flow's own path slows down and loses nothing. All the others are empty, and would pass a burst of probes four times in five.
func TestSlowFlowsLaneMovesByChoiceOnlyToAPathThatDoesNotFlap(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms, Rate: 3e6, Queue: second}, func(s scene) {
		s.startAlways()
		s.w.Run(second)
		flow := s.windows(24)[0]
		s.w.Run(2 * second)
		slow, base := flow.Link, s.status().Base.LocalPort
		s.w.Net.Links[slow].Rate = 1.5e6
		s.w.Net.Tap = func(d sim.Datagram) bool {
			return s.w.Elapsed()%(250*ms) > 50*ms || d.From.Addr() != s.a.Public || d.From.Port() == base || s.w.Net.LinkOf(d.From, d.To) == slow
		}
		for range 200 {
			base = s.status().Base.LocalPort
			if s.w.Run(100 * ms); flow.Link != slow {
				s.Fatalf("at %v the flow took a path that flaps: %+v", s.w.Elapsed(), s.status().Moves)
			}
		}
		s.w.Net.Tap = nil
		if s.w.Run(20 * second); flow.Link == slow {
			s.Error("the flow stayed on its slow path once the others were sound")
		}
	})
}
