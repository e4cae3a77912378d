package lanes_test

import (
	"slices"
	"testing"
	"time"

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

// A core that is taken away holds up the ports that hash to it, as one queue would.
func TestLightFlowsStayOnTheirPathsWhileACoreStalls(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 10}, func(s scene) {
		s.start()
		s.w.Run(second)
		s.steady(s.a, s.b, 8, 4*ms)
		s.w.Run(2 * second)
		for range 200 {
			s.holdUp(10*ms, func(port uint16) bool { return port%2 == 1 })
			s.w.Run(time.Duration(s.w.Rand.Int64N(int64(80 * ms))))
		}
		if got := s.status(); s.a.LanesUp(s.b) != 8 || len(got.Moves) > 0 {
			s.Errorf("%d lanes are up, after the moves %+v", s.a.LanesUp(s.b), got.Moves)
		}
	})
}

// A transfer keeps the scheduler running. The base's own path grows longer, and the others flap for any port that has no data.
func TestBaseWithASlowFlowTakesOnlyAQuickerPathThatDoesNotFlap(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		s.start()
		s.w.Run(second)
		slow := s.w.AddFlow(s.a, s.b, 20*ms, 100)
		s.steady(s.a, s.b, 1, ms/5)
		s.w.Run(2 * second)
		long := slow.Link
		s.w.Net.Links[long].Delay = 10 * ms
		used := []uint16{s.status().Base.LocalPort}
		for _, l := range s.status().Lanes {
			used = append(used, l.LocalPort)
		}
		s.w.Net.Tap = func(d sim.Datagram) bool {
			return s.w.Elapsed()%(330*ms) > 50*ms || d.From.Addr() != s.a.Public || slices.Contains(used, d.From.Port())
		}
		if s.w.Run(10 * second); s.status().Base.LocalPort != used[0] {
			s.Fatalf("the base took a path that flaps: %+v", s.status().Moves)
		}
		s.w.Net.Tap = nil
		if s.w.Run(20 * second); slow.Link == long {
			s.Error("the flow stayed on its long path once the others were sound")
		}
	})
}
