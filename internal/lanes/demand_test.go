package lanes_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

var slowPath = sim.Link{Delay: ms, Rate: 20e6, Queue: 20 * ms}

func (s scene) transfers(n int) (transfers []*sim.Transfer) {
	s.w.Run(100 * ms)
	for range n {
		transfers = append(transfers, s.w.AddTransfer(s.a, s.b, sim.TransferOptions{}))
	}
	return transfers
}

// filled returns how many paths of a rate the transfers fill during a span.
func (s scene) filled(span time.Duration, rate float64, transfers []*sim.Transfer) float64 {
	var bytes int64
	for _, t := range transfers {
		bytes -= t.Receiver.Read()
	}
	s.w.Run(span)
	for _, t := range transfers {
		bytes += t.Receiver.Read()
	}
	return 8 * float64(bytes) / span.Seconds() / rate
}

func TestLanesFollowDemand(t *testing.T) {
	for _, c := range []struct {
		name                         string
		paths, count                 int
		leastLanes, mostLanes, fills int
	}{
		{"many paths", 32, 0, 24, 32, 20},
		{"one bottleneck", 1, 0, 8, 8, 0},
		{"lanes.count is set", 32, 4, 4, 4, 3},
	} {
		t.Run(c.name, func(t *testing.T) {
			eachSeed(t, c.paths, slowPath, func(s scene) {
				if c.count > 0 {
					setCount(s.a, c.count)
				}
				s.start()
				transfers := s.transfers(32)
				s.w.Run(2 * second)
				filled, lanes := s.filled(second, slowPath.Rate, transfers), s.a.LanesUp(s.b)
				if lanes < c.leastLanes || lanes > c.mostLanes || filled < float64(c.fills) {
					s.Errorf("32 transfers fill %.1f paths with %d lanes", filled, lanes)
				}
			})
		})
	}
}

func TestClosedLanesResumeOnTheirPaths(t *testing.T) {
	eachSeed(t, 8, slowPath, func(s scene) {
		routes := func() (routes []netip.AddrPort) {
			for _, l := range s.status().Lanes {
				routes = append(routes, s.a.Port(l.LocalPort))
			}
			return routes
		}
		s.start()
		transfers := s.transfers(6)
		s.w.Run(2 * second)
		for _, t := range transfers {
			t.Sender.Close()
		}
		s.w.Run(10 * second)
		before := routes()
		s.w.Run(10 * time.Minute)
		s.expectLanes(0)
		s.steady(s.a, s.b, 1, ms)
		s.w.Until(second, ms/4, func() bool { return s.a.LanesUp(s.b) == 8 })
		// One new path is tried beside them, and may answer first.
		fresh := slices.DeleteFunc(routes(), func(r netip.AddrPort) bool { return slices.Contains(before, r) })
		if s.a.LanesUp(s.b) != 8 || len(fresh) > 1 {
			s.Errorf("the lanes closed on %v, and opened on %v", before, routes())
		}
	})
}

func TestTransfersGiveWayToCalls(t *testing.T) {
	eachSeed(t, 2, sim.Link{Delay: ms / 2, Rate: 50e6, Queue: 50 * ms}, func(s scene) {
		s.start()
		s.transfers(2)
		s.w.Run(2 * second)
		calls := s.w.AddCalls(s.a, s.b, 10*ms, sim.Route{})
		s.w.Run(2 * second)
		slices.Sort(calls.Times)
		if median := calls.Times[len(calls.Times)/2]; median >= 15*ms {
			s.Errorf("calls took %v", median)
		}
	})
}
