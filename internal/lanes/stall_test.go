package lanes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// holdUp runs for a span, and only then delivers what a has sent from some ports.
func (s scene) holdUp(span time.Duration, from func(port uint16) bool) {
	var held []sim.Datagram
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() != s.a.Public || !from(d.From.Port()) {
			return true
		}
		held = append(held, d)
		return false
	}
	s.w.Run(span)
	s.w.Net.Tap = nil
	for _, d := range held {
		s.w.Net.Send(d)
	}
}

// stall starts some flows, and holds up all that a's first lane sends for a span, as a core that is taken away does. It expects that lane to be moved, and returns an error if anything was late.
func (s scene) stall(span time.Duration) error {
	s.Helper()
	s.start()
	s.w.Run(second)
	flows := s.steady(s.a, s.b, 8, ms)
	s.w.Run(2*second + time.Duration(s.w.Rand.Int64N(int64(path.ReportInterval))))
	port := s.status().Lanes[0].LocalPort
	s.holdUp(span, func(from uint16) bool { return from == port })
	if !slices.ContainsFunc(s.status().Moves, func(m lanes.Move) bool { return m.Reason == string(path.Silent) }) {
		s.Errorf("the lane did not leave its path: %+v", s.status().Moves)
	}
	s.w.Run(second)
	return s.lateOrLost(flows)
}

func (s scene) lateOrLost(flows []*sim.Flow) error {
	lost := 0
	for _, f := range flows {
		lost += f.Skipped()
	}
	if late := s.b.PlaneStats().Drops[plane.DropLate]; late > 0 || lost > 0 {
		return fmt.Errorf("%d datagrams were late, and %d lost", late, lost)
	}
	return nil
}

func TestPathThatIsLeftWhileItOnlyStallsLosesNothing(t *testing.T) {
	for _, rtt := range []time.Duration{ms, 5 * ms, 15 * ms} {
		eachSeed(t, 8, sim.Link{Delay: rtt / 2}, func(s scene) {
			if err := s.stall(150 * ms); err != nil {
				s.Error(err)
			}
		})
	}
}

func TestPathThatIsLeftInALongStallLosesNothing(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		if err := s.stall(600 * ms); err != nil {
			s.Error(err)
		}
	})
}

// No verdict comes, as the lane has already left. Only its count shows what is missing.
func TestPathThatStallsAsItIsLeftByChoiceLosesNothing(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		s.a.RekeyPackets = 3000
		s.start()
		s.w.Run(second)
		flows := s.steady(s.a, s.b, 8, ms)
		s.w.Run(2 * second)
		latest, stalled, passing := map[wire.Index]uint16{}, 0, false
		pass := func(d sim.Datagram) {
			passing = true
			s.w.Net.Send(d)
			passing = false
		}
		s.w.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			if passing || err != nil || d.From.Addr() != s.a.Public || h.Type != wire.TypeLaneData || h.Subtype.PayloadType() == wire.PayloadCopy {
				return true
			}
			latest[h.Index] = max(latest[h.Index], h.Reserved)
			s.w.After(3*ms, func() {
				if h.Reserved == latest[h.Index] {
					pass(d)
					return
				}
				stalled++
				s.w.After(600*ms, func() { pass(d) })
			})
			return false
		}
		s.w.Run(6 * second)
		if err := s.lateOrLost(flows); err != nil || stalled < 8 {
			s.Errorf("of %d that stalled: %v", stalled, err)
		}
	})
}

func TestPathThatDiesLosesNoUDP(t *testing.T) {
	for _, rtt := range []time.Duration{ms, 40 * ms} {
		eachSeed(t, 8, sim.Link{Delay: rtt / 2}, func(s scene) {
			s.start()
			s.w.Run(second)
			flows := s.steady(s.a, s.b, 8, ms)
			s.w.Run(2 * second)
			port, dropped := s.status().Lanes[0].LocalPort, 0
			s.w.Net.Tap = func(d sim.Datagram) bool {
				dead := d.From.Addr() == s.a.Public && d.From.Port() == port
				if dead {
					dropped++
				}
				return !dead
			}
			s.w.Run(2 * second)
			for _, f := range flows {
				f.Stop()
			}
			s.w.Run(second)
			for _, f := range flows {
				if f.Lost() != 0 || dropped < 20 {
					s.Errorf("a flow lost %d packets, where the path dropped %d datagrams", f.Lost(), dropped)
				}
			}
		})
	}
}

// Its last packets then come as far apart as they were sent, and not all at once as after a stall.
func TestPathThatIsLeftAsItGrowsLongerLosesNothing(t *testing.T) {
	for _, delay := range []time.Duration{ms / 2, 5 * ms} {
		eachSeed(t, 8, sim.Link{Delay: delay}, func(s scene) {
			s.start()
			s.w.Run(second)
			for gap := 20 * ms; gap < 130*ms; gap += 3 * ms {
				s.w.AddFlow(s.a, s.b, gap, 64)
			}
			longer := s.lengthen(125 * ms)
			for range 20 {
				s.w.Run(2*second + time.Duration(s.w.Rand.Int64N(int64(path.ReportInterval))))
				longer[s.status().Base.LocalPort] = true
			}
			s.w.Run(second)
			if !slices.ContainsFunc(s.status().Moves, func(m lanes.Move) bool { return m.Reason == string(path.Silent) }) {
				s.Errorf("no path was left: %+v", s.status().Moves)
			}
			if late := s.b.PlaneStats().Drops[plane.DropLate]; late > 0 {
				s.Errorf("%d datagrams were late", late)
			}
		})
	}
}

// lengthen delays all that a sends from the ports that are put in a set.
func (s scene) lengthen(by time.Duration) map[uint16]bool {
	ports, passing := map[uint16]bool{}, false
	s.w.Net.Tap = func(d sim.Datagram) bool {
		if passing || d.From.Addr() != s.a.Public || !ports[d.From.Port()] {
			return true
		}
		s.w.After(by, func() {
			passing = true
			s.w.Net.Send(d)
			passing = false
		})
		return false
	}
	return ports
}
