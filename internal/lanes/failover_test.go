package lanes_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/path"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// A peer's threads wait for a core. The one for data comes back first, at each stage of the repair in turn.
func TestPeerThatAnswersNoProbeLosesNoLane(t *testing.T) {
	for wait := 80 * ms; wait < 160*ms; wait += 20 * ms {
		eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
			s.startAlways()
			s.w.AddFlow(s.a, s.b, 5*ms, 100)
			s.w.Run(second)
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
			s.w.Run(second)
			if n := s.a.Stats().Lanes.Failovers; n > 0 {
				s.Errorf("%d lanes were declared dead", n)
			}
			s.expectLanes(8)
		})
	}
}

// Until its own pool is proved, a link also tries the pairs that the peer has probed, which end at other ports.
func TestSlowPortIsNoDeadPathForALightLink(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
		s.start()
		s.w.Run(second)
		s.w.Net.Tap = func(d sim.Datagram) bool { return d.From != s.b.Listen() || d.To != s.a.Listen() }
		s.w.AddFlow(s.b, s.a, time.Hour, 100)
		s.w.Run(10 * second)
		s.w.AddFlow(s.a, s.b, 10*ms, 100)
		s.w.Run(second)
		until := s.w.Now().Add(600 * ms)
		s.w.Net.Tap = func(d sim.Datagram) bool {
			if d.To != s.b.Listen() || s.w.Now() >= until {
				return true
			}
			s.w.After(until.Sub(s.w.Now()), func() { s.w.Net.Send(d) })
			return false
		}
		s.w.Run(2 * second)
		if n := s.a.Stats().Lanes.Failovers; n > 0 {
			s.Errorf("%d lanes were declared dead", n)
		}
	})
}

func TestSilentPortIsLeft(t *testing.T) {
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
		if moves := s.status().Moves; len(moves) == 0 || moves[0].Reason != lanes.ReasonDead {
			s.Errorf("moves: %+v", moves)
		}
	})
}

func TestFailoverTakesNoLongerThanTheWorst(t *testing.T) {
	for fault, drop := range map[path.Fault]func(scene, sim.Datagram) bool{
		path.Silent: func(scene, sim.Datagram) bool { return true },
		path.Narrow: func(_ scene, d sim.Datagram) bool { return len(d.Data) > 500 },
		path.Lossy:  func(s scene, _ sim.Datagram) bool { return s.w.Rand.IntN(10) < 3 },
	} {
		for _, rtt := range []time.Duration{2 * ms, 40 * ms, 160 * ms} {
			eachSeed(t, 8, sim.Link{Delay: rtt / 2}, func(s scene) {
				s.start()
				s.w.Run(second)
				s.w.AddFlow(s.a, s.b, 20*ms, 500)
				s.w.Run(3*second + time.Duration(s.w.Rand.Int64N(int64(second))))
				s.w.Net.Tap = func(d sim.Datagram) bool { return d.From != s.a.Listen() || d.To != s.b.Listen() || !drop(s, d) }
				worst := path.WorstFailover(fault, rtt+path.Granularity+path.MaxAckDelay, 0)
				if s.w.Run(worst); len(s.status().Moves) == 0 {
					s.Errorf("%s, and at a round trip of %v the flow is still there after %v", fault, rtt, worst)
				}
			})
		}
	}
}

func TestAnswerThatWasOnceLateDoesNotSlowASearch(t *testing.T) {
	eachSeed(t, 8, sound, func(s scene) {
		s.w.Net.Tap = func(d sim.Datagram) bool { // which delays a's first probe
			if h, _ := wire.ParseHeader(d.Data); h.Type != wire.TypeLaneControl || d.From.Addr() != s.a.Public {
				return true
			}
			s.w.Net.Tap = nil
			s.w.After(2*second, func() { s.w.Net.Send(d) })
			return false
		}
		s.start()
		s.w.Run(time.Minute)
		base, start := s.status().Base, s.w.Now()
		s.w.Net.Tap = func(d sim.Datagram) bool { // the first rounds are lost too
			return d.From.Addr() != s.a.Public || d.From.Port() != base.LocalPort && s.w.Now().Sub(start) > second
		}
		flow := s.w.AddFlow(s.a, s.b, 20*ms, 100)
		if s.w.Run(1500 * ms); flow.Received == 0 {
			s.Error("the flow has not resumed")
		}
	})
}

// Such a queue drops whole rounds of probes, and on every path alike.
func TestFullLinkCausesFewMovesAndNoHandshake(t *testing.T) {
	eachSeed(t, 1, slowPath, func(s scene) {
		s.start()
		s.transfers(32)
		s.w.Run(3 * second)
		if moves, handshakes := s.measure(7*second, nil).moves, s.a.Stats().Counters.Initiated; moves > 10 || handshakes != 1 {
			s.Errorf("%d moves and %d handshakes", moves, handshakes)
		}
	})
}

// flutter takes a link down for 30 to 100 ms and up for 50 to 200, for ever.
func (s scene) flutter(l *sim.Link) {
	least, more := 50, 150
	if l.Dead = !l.Dead; l.Dead {
		least, more = 30, 70
	}
	s.w.After(time.Duration(least+s.w.Rand.IntN(more))*ms, func() { s.flutter(l) })
}

// The path is never down for two round trips, and each flow is too slow to show much by itself.
func TestSlowFlowsLeaveALongPathThatFlapsQuickly(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 25 * ms}, func(s scene) {
		s.start()
		s.w.Run(second)
		flows := s.steady(s.a, s.b, 8, 10*ms)
		s.w.Run(2 * second)
		s.flutter(&s.w.Net.Links[flows[0].Link])
		s.w.Run(3 * second)
		if got := s.measure(3*second, flows); got.received < got.sent-30 {
			s.Errorf("%d datagrams were lost over 3 s into the fault", got.sent-got.received)
		}
	})
}

// On a long path such a flow turns heavy within a second.
func TestSlowFlowIsNotPlacedOnAPathThatBecameNarrowWhileIdle(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 15 * ms}, func(s scene) {
		s.startAlways()
		s.w.Run(2 * second)
		s.expectLanes(8)
		idle := s.status().Lanes[:4]
		s.dropData(func(d sim.Datagram) bool {
			return len(d.Data) > 600 && slices.ContainsFunc(idle, func(l lanes.LaneStatus) bool { return l.LocalPort == d.From.Port() })
		})
		s.w.Run(3 * second)
		flow := s.w.AddFlow(s.a, s.b, 20*ms, size)
		got := s.measure(3*second, []*sim.Flow{flow})
		if placed := !math.IsInf(got.control, 1); got.received < got.sent-1 || !placed {
			s.Errorf("%d of %d arrived, and it is %v that the flow took a lane", got.received, got.sent, placed)
		}
	})
}

// A burst of probes would pass in a good spell.
func TestSlowFlowIsNotPlacedOnAnIdlePathThatFlaps(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: 15 * ms}, func(s scene) {
		s.startAlways()
		s.w.Run(2 * second)
		idle := s.status().Lanes
		s.w.Net.Tap = func(d sim.Datagram) bool {
			return s.w.Elapsed()%(250*ms) > 50*ms || !slices.ContainsFunc(idle, func(l lanes.LaneStatus) bool { return l.LocalPort == d.From.Port() })
		}
		flow := s.w.AddFlow(s.a, s.b, 20*ms, size)
		s.w.Run(5 * second)
		flow.Stop()
		if s.w.Run(second); flow.Lost() > 0 {
			s.Errorf("%d datagrams were lost", flow.Lost())
		}
	})
}
