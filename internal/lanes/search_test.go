package lanes_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/sim"
)

const (
	pathRate = 40e6
	// pathPackets is how many packets a second fill a path, with their inner and outer headers.
	pathPackets = pathRate / 8 / (size + 28 + 32)
)

var queued = sim.Link{Delay: ms / 2, Rate: pathRate, Queue: second}

func TestLanesInOneQueueFindPathsOfTheirOwn(t *testing.T) {
	eachSeed(t, 8, queued, func(s scene) {
		s.start()
		flows := s.greedy(6)
		s.w.Run(3 * second)
		if got := s.measure(2*second, flows); float64(got.received) < 0.9*2*6*pathPackets || got.control > 0.01 {
			s.Errorf("6 transfers filled %.1f paths, with control at %.2f%%", float64(got.received)/2/pathPackets, 100*got.control)
		}
	})
}

func TestSearchComesToRestWhenNoPathIsFree(t *testing.T) {
	eachSeed(t, 2, queued, func(s scene) {
		s.start()
		flows := s.greedy(8)
		s.w.Run(5 * second)
		got := s.measure(5*second, flows)
		if float64(got.received) < 0.95*5*2*pathPackets || got.moves > 5 || got.control > 0.01 {
			s.Errorf("%d moves in 5 s, with control at %.2f%% and %.2f paths filled", got.moves, 100*got.control, float64(got.received)/5/pathPackets)
		}
		if failovers := s.a.Stats().Lanes.Failovers; failovers != 0 {
			s.Errorf("%d full paths were declared dead", failovers)
		}
	})
}

func TestSmallWindowGetsTheShortPath(t *testing.T) {
	eachSeed(t, 2, queued, func(s scene) {
		s.w.Net.Links[1].Delay = 20 * ms
		// These windows hear of an arrival at once, as TCP's would only if the way back were short.
		for s.w.Net.LinkOf(s.b.Listen(), s.a.Listen()) != 0 {
			s.w.Net.Rehash()
		}
		s.start()
		// Each path needs one of them: the long one holds 80 packets, and the short one 2.
		flows := s.windows(120, 10)
		s.w.Run(4 * second)
		got := s.measure(4*second, flows)
		if float64(got.received) < 0.9*4*2*pathPackets || got.moves > 2 {
			s.Errorf("2 transfers filled %.2f paths, with %d moves", float64(got.received)/4/pathPackets, got.moves)
		}
	})
}

// police drops what exceeds pathRate on each of a's paths, and delays nothing.
func (s scene) police() {
	paid := make([]mono.Time, len(s.w.Net.Links))
	s.w.Net.Tap = func(d sim.Datagram) bool {
		until, now := &paid[s.w.Net.LinkOf(d.From, d.To)], s.w.Now()
		if d.From.Addr() != s.a.Public {
			return true
		}
		next := max(*until, now).Add(time.Duration(8 * float64(len(d.Data)) / pathRate * float64(second)))
		if next.Sub(now) > 5*ms {
			return false
		}
		*until = next
		return true
	}
}

func TestLanesBehindOnePolicerPart(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
		s.police()
		s.start()
		flows := s.steady(s.a, s.b, 5, 300*time.Microsecond) // each is 84% of a path
		s.w.Run(4 * second)
		if got := s.measure(2*second, flows); got.received < got.sent*99/100 || got.moves > 2 || got.control > 0.01 {
			s.Errorf("%d of %d arrived, with %d moves and control at %.2f%%", got.received, got.sent, got.moves, 100*got.control)
		}
	})
}

func TestNarrowPathIsMeasuredAndLaterWidened(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2, MaxSize: 1000}, func(s scene) {
		s.start()
		flows := s.steady(s.a, s.b, 2, 2*ms)
		s.w.Run(3 * second)
		if got, mtu := s.measure(second, flows), s.status().PathMTU; got.received < got.sent-2 || mtu != 1000-32 {
			s.Fatalf("%d of %d arrived, with the path's MTU taken as %d", got.received, got.sent, mtu)
		}
		s.expectLanes(8)
		s.w.Net.SetAll(sim.Link{Delay: ms / 2})
		if s.w.Run(35 * second); s.status().PathMTU != 0 {
			s.Errorf("the path's MTU is still taken as %d", s.status().PathMTU)
		}
	})
}
