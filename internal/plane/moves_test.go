package plane_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/order"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const drain = 200 * ms

// onLane returns a heavy stream that has settled on lane 1, of two.
func onLane(t testing.TB) (*world, *pair, *plane.Lane, *stream) {
	w, p := newPair(t, true)
	l, s := p.openLane(), newStream(p.a, p.b)
	p.openLane()
	p.use(1)
	s.send(burst)
	w.flow()
	return w, p, l, s
}

// overtake sends on port 1, moves, and lets what follows on another port arrive first.
func overtake(w *world, s *stream, port int, move func()) {
	w.Helper()
	s.send(10)
	move()
	s.send(10)
	ahead := w.take(port)
	if len(ahead) < 10 {
		w.Fatalf("the flow did not move to port %d", port)
	}
	w.arrive(ahead...)
	w.pass(40 * ms)
}

func TestMoveByChoiceLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		port int
		move func(*pair, *plane.Lane)
	}{
		"lane to lane":               {2, func(p *pair, _ *plane.Lane) { p.use(2) }},
		"lane to base":               {0, func(p *pair, _ *plane.Lane) { p.use(0) }},
		"lane retired":               {0, func(_ *pair, l *plane.Lane) { l.Retire(drain) }},
		"new leg":                    {5, func(p *pair, l *plane.Lane) { l.Steer(p.b.via(5), drain) }},
		"new base tunnel":            {6, func(p *pair, _ *plane.Lane) { p.w.connect(p.a, p.b, true, 6) }},
		"the peer's new base tunnel": {7, func(p *pair, _ *plane.Lane) { p.w.connect(p.b, p.a, true, 7) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, p, l, s := onLane(t)
			overtake(w, s, c.port, func() { c.move(p, l) })
			s.expectLost(20)
			w.flow()
			s.expectLost(0)
			p.b.expectDrops(nil)
		})
	}
}

func TestFlowThatTurnsHeavyLeavesTheBaseLosingNothing(t *testing.T) {
	w, p := newPair(t, true)
	p.openLane()
	p.use(1)
	s := newStream(p.a, p.b)
	if s.send(10); len(w.take(1)) != 0 {
		t.Fatal("a light flow took the lane")
	}
	overtake(w, s, 1, func() { s.send(burst) })
	w.flow()
	s.expectLost(0)
}

func TestForcedMoveWaitsForNothingAndDropsStragglers(t *testing.T) {
	w, p, l, s := onLane(t)
	overtake(w, s, 5, func() { l.Steer(p.b.via(5), 0) })
	s.expectLost(10)
	w.flow()
	s.expectLost(10)
	p.b.expectDrops(drops{plane.DropLate: 10})
}

func TestLostMarkerDelaysAFlowByItsDrainAtMost(t *testing.T) {
	w, p, l, s := onLane(t)
	overtake(w, s, 5, func() { l.Steer(p.b.via(5), drain) })
	w.pass(wire.WaitFor(drain).Duration() - 40*ms)
	s.expectLost(10)
	w.flow()
	s.expectLost(10)
}

// play makes random moves while each path runs at its own pace. If rough, moves
// are also forced, and paths lose, copy, swap and delay.
func play(t *testing.T, rough bool) {
	rapid.Check(t, func(rt *rapid.T) {
		w, p, l, s := onLane(rapidTB{t, rt})
		port, draw := rapid.IntRange(0, 4), func(n int) int { return rapid.IntRange(0, n-1).Draw(rt, "n") }
		drains, legs := []time.Duration{drain, 0}, 0
		if !rough {
			drains = drains[:1]
		}
		actions := map[string]func(*rapid.T){
			"send": func(*rapid.T) { s.send(1 + draw(burst)) },
			"use":  func(*rapid.T) { p.use(draw(3)) },
			"steer": func(*rapid.T) {
				// A receiver drains only a lane's last eight legs.
				if legs++; legs < 8 || rough {
					[]*plane.Lane{l, p.ab.Lanes().Base()}[draw(2)].Steer(p.b.via(port.Draw(rt, "port")), drains[draw(len(drains))])
				}
			},
			"new base": func(*rapid.T) {
				p = w.connect(p.a, p.b, true, 3+draw(2))
				l, _ = p.openLane(), p.openLane()
			},
			"arrive": func(*rapid.T) { w.arrive(w.take(port.Draw(rt, "port"))...) },
		}
		if rough {
			actions["wait"] = func(*rapid.T) {
				w.pass([]time.Duration{ms, 300 * ms, 2 * order.FlowIdle}[draw(3)])
				p.a.Sweep(w.now)
				p.b.Sweep(w.now)
			}
			actions["spoil"] = func(*rapid.T) {
				if n := len(w.wire); n > 0 {
					i, j := draw(n), draw(n)
					w.wire[i], w.wire[j] = w.wire[j], w.wire[[]int{i, j}[draw(2)]]
				}
			}
		}
		rt.Repeat(actions)
		if w.flow(); rough {
			w.pass(2 * time.Second)
			s.received()
		} else {
			s.expectLost(0)
		}
	})
}

// rapidTB reports to rapid, so that a failure is shrunk.
type rapidTB struct {
	testing.TB
	rt *rapid.T
}

func (r rapidTB) Errorf(format string, args ...any) { r.rt.Errorf(format, args...) }
func (r rapidTB) Fatalf(format string, args ...any) { r.rt.Fatalf(format, args...) }

func TestChainedMovesLoseNothing(t *testing.T) { play(t, false) }

func TestNoMoveOrPathBreaksOrder(t *testing.T) { play(t, true) }

func TestRelayToDirectLosesNothing(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(3), w.start(2)
	toB, toA := w.relay(a, r, b)
	p, s := w.handshake(a, b, true, toB, toA).promote(), newStream(a, b)
	s.send(10)
	w.flow()
	s.expectLost(0)
	overtake(w, s, 0, func() { p.ab.Lanes().Base().Steer(b.via(0), drain) })
	w.flow()
	s.expectLost(0)
	if len(r.writes) != 0 {
		t.Error("the relay's own device was given packets")
	}
}

func TestRestartedSenderOutranksItsOldRun(t *testing.T) {
	for name, c := range map[string]struct{ before, after, heard bool }{
		"Laneway":                        {true, true, true},
		"Laneway, never heard":           {true, true, false},
		"Laneway to Nebula":              {true, false, true},
		"Nebula to Laneway":              {false, true, true},
		"Nebula to Laneway, never heard": {false, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.start(1), w.start(2)
			w.handshake(a, b, c.before, b.via(1), a.via(1)).promote()
			s := newStream(a, b)
			if s.send(10); c.heard {
				w.flow()
			}
			s.send(5)
			s.from = w.start(1)
			w.connect(s.from, b, c.after, 2)
			s.send(10)
			w.arrive(w.take(2)...)
			before := s.received()
			w.pass(2 * time.Second)
			w.flow()
			s.send(10)
			if w.flow(); s.received() != before+10 || before < 10 {
				t.Errorf("delivered %v", s.got)
			}
		})
	}
}

// Nebula declares no order between its tunnels, and may go back to an older one.
func TestNebulaPeerChangesTunnel(t *testing.T) {
	w, old := newPair(t, false)
	s := newStream(old.a, old.b)
	s.send(5)
	w.flow()
	overtake(w, s, 1, func() { w.connect(old.a, old.b, false, 1) })
	w.flow()
	s.expectLost(10)
	w.pass(2 * time.Second)
	old.promote()
	s.send(10)
	w.flow()
	s.expectLost(10)
}

func TestHeldPacketsGoWithTheirPeer(t *testing.T) {
	w, p, _, s := onLane(t)
	overtake(w, s, 2, func() { p.use(2) })
	p.a.RemoveTunnel(p.ab)
	p.b.RemoveTunnel(p.ba)
	next := w.connect(p.a, p.b, true, 3)
	s.send(10)
	w.arrive(w.take(3)...)
	w.pass(2 * order.FlowIdle)
	s.expectLost(20)

	p.a.RemoveTunnel(next.ab)
	p.b.RemoveTunnel(next.ba)
	for _, h := range []*host{p.a, p.b} {
		h.Sweep(w.now)
		if got := h.Stats(); got != (plane.Stats{Traffic: got.Traffic, Drops: got.Drops}) {
			t.Errorf("%v still holds %+v", h.v4, got)
		}
	}
}

func TestForgottenFlowAdmitsNoStragglerAndCanResume(t *testing.T) {
	w, p, l, s := onLane(t)
	overtake(w, s, 5, func() { l.Steer(p.b.via(5), 0) })
	p.ab.Lanes().Base().Steer(p.b.via(6), 0)
	s.received()
	w.pass(2 * order.FlowIdle)
	if p.b.Sweep(w.now); p.b.Stats().InboundFlows != 0 {
		t.Fatal("the flow is still remembered")
	}
	w.flow()
	s.expectLost(10)
	s.send(10)
	w.flow()
	s.expectLost(10)
}

func TestSpentEpochIsReplacedBeforeItWraps(t *testing.T) {
	w, p, _, s := onLane(t)
	if p.ab.SetGeneration(wire.MaxGeneration - 1); !p.ab.Worn() {
		t.Fatal("a spent epoch asks for no new tunnel")
	}
	p.use(2)
	s.send(10)
	w.flow()
	s.expectLost(0)
	p.use(1)
	s.send(10)
	w.flow()
	s.expectLost(10)
	p.a.expectDrops(drops{plane.DropKeyExhausted: 10})

	next := w.connect(p.a, p.b, true, 3)
	s.send(10)
	w.flow()
	s.expectLost(10)
	if next.ab.Worn() || next.ba.PeerEpoch() == p.ba.PeerEpoch() {
		t.Error("the new tunnel is in the old epoch")
	}
}

func TestKeysStopAtTheirLimits(t *testing.T) {
	for laneway, limit := range map[bool]uint64{true: wire.MaxSequence, false: plane.NebulaLimit} {
		w, p := newPair(t, laneway)
		if p.ab.SkipTo(plane.NebulaRekey); !laneway && !p.ab.Worn() {
			t.Error("a tunnel with Nebula is not worn at Nebula's limit")
		}
		s := newStream(p.a, p.b)
		p.ab.SkipTo(limit - 5)
		s.send(5)
		s.send(5)
		w.flow()
		s.expectLost(5)
		if p.a.expectDrops(drops{plane.DropKeyExhausted: 5}); laneway {
			p.ab.Lanes().Base().Steer(p.b.via(0), 0)
			s.send(5)
			w.flow()
			s.expectLost(5)
		}
	}
}

func TestLegNumbersNeverWrap(t *testing.T) {
	_, p, l, _ := onLane(t)
	warning := 0
	for l.Steer(p.b.via(1), 0) {
		if p.ab.Worn() {
			warning++
		}
	}
	if leg := l.Sent().Leg; leg != 1<<16-wire.LegClasses || warning < 1000 {
		t.Errorf("stopped at leg %d, %d legs after asking for a new tunnel", leg, warning)
	}
}

func TestFragmentsKeepTheirPlaceAcrossAMove(t *testing.T) {
	for _, v6 := range []bool{false, true} {
		w, p, _, s := onLane(t)
		if p.b.packets(); v6 {
			s.src, s.dst = portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
		}
		var want [][]byte
		for id := range uint32(40) {
			for _, b := range append(packettest.Fragments(s.packet(3000), id+1, 1200), s.packet(100)) {
				p.use(1 + len(want)/11%2)
				p.a.read(offloadtest.Plain(b))
				want = append(want, b)
			}
		}
		w.arrive(slices.Concat(w.take(2), w.take(1), w.take(0))...)
		expectPackets(t, p.b, want)
	}
}

// The kernel hands on a datagram when its last piece comes, so no piece may come after the next datagram.
func TestFragmentThatOvertakesItsFirstIsDroppedAfterAMove(t *testing.T) {
	w, p, _, s := onLane(t)
	p.use(2)
	s.send(1)
	w.flow()
	p.b.packets()
	sent := append(packettest.Fragments(s.packet(2000), 1, 1200), s.packet(100))
	for _, b := range sent {
		p.a.read(offloadtest.Plain(b))
	}
	onWire := w.take(2)
	for _, i := range []int{1, 0, 2} {
		w.arrive(onWire[i])
		w.pass(20 * ms) // longer than a leg waits for a gap to fill
	}
	w.pass(time.Second)
	expectPackets(t, p.b, [][]byte{sent[0], sent[2]})
	p.b.expectDrops(drops{plane.DropLostHead: 1})
}

// A gateway can be sent fragments whose first takes another route.
func TestFragmentsWithNoFirstLeaveADeadLeg(t *testing.T) {
	w, p := newPair(t, true)
	later := offloadtest.Plain(packettest.Fragments(newStream(p.a, p.b).packet(3000), 1, 1200)[1])
	p.a.read(later)
	p.ab.Lanes().Base().Steer(p.b.via(1), 0)
	if p.a.read(later); len(w.take(1)) != 1 {
		t.Error("the fragment took the dead leg")
	}
}
