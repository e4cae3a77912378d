package sim_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
	"laneway/internal/wire"
)

// Every sealed datagram from the listen port is lost, so only a recv_error could say that it works.
func TestRecvErrorThatIsNotAcceptedMovesNoTunnel(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		a.Config.Listen.AcceptRecvError = config.RecvErrorNever
		flows := s.talk(a, b)
		index := a.Peer(b).RemoteIndex
		s.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			return err != nil || d.From != a.Listen() || h.Index != index
		}
		s.run(2 * second)
		s.stallsAtMost(tcpRetry, flows)
		s.run(10 * second)
		s.stallsAtMost(100*ms, flows)
		s.want(a.Stats().Counters.PortMoves == 1, "%d moves: %+v", a.Stats().Counters.PortMoves, a.Peer(b).Moves)
		s.Net.Tap = nil
		s.run(45 * second)
		s.want(a.Peer(b).LocalPort == sim.ListenPort && b.Peer(a).Remote == a.Listen(), "the tunnel has not come back")
		s.stallsAtMost(100*ms, flows)
	})
}

// manyPaths makes it unlikely that a move leads onto the same path, after which all the waits begin again.
func (s scene) manyPaths(delay time.Duration) {
	s.Net.Links = make([]sim.Link, 256)
	s.Net.SetAll(sim.Link{Delay: delay})
}

// blink takes a link down for 30 to 100 ms and up for 50 to 200, again and again.
func (s scene) blink(l *sim.Link) {
	down := 30*ms + s.upTo(70*ms)
	l.Dead = true
	s.After(down, func() { l.Dead = false })
	s.After(down+50*ms+s.upTo(150*ms), func() { s.blink(l) })
}

func TestNebulaPeerIsLedOffADegradedPathWithinThePromise(t *testing.T) {
	faults := map[string]func(scene, *sim.Link){
		"flapping":            func(s scene, l *sim.Link) { s.flap(l) },
		"blinking":            scene.blink,
		"narrow":              func(_ scene, l *sim.Link) { l.MaxSize = 1000 },
		"longer and blinking": func(s scene, l *sim.Link) { l.Delay += 25 * ms; s.blink(l) },
		"lossy":               func(_ scene, l *sim.Link) { l.Loss = 0.3 },
	}
	loads := map[string]func(s scene, from, to *sim.Host) (stall func() time.Duration){
		"UDP": func(s scene, from, to *sim.Host) func() time.Duration { return s.AddFlow(from, to, 10*ms, 1200).Stall },
		"TCP": func(s scene, from, to *sim.Host) func() time.Duration {
			return s.AddStream(from, to, 5*ms, rto).Acks().Stall
		},
	}
	for fault, spoil := range faults {
		for load, start := range loads {
			for _, way := range []string{"there", "back"} {
				t.Run(fault+"/"+load+"/"+way, func(t *testing.T) {
					withPair(t, true, func(s scene, a, b *sim.Host) {
						s.manyPaths(ms/2 + s.upTo(12*ms))
						s.WatchNebula()
						s.startAll()
						from, to := a, b
						taken := func() *sim.Link { out, _ := s.links(a, b); return out }
						if way == "back" {
							from, to = b, a
							taken = func() *sim.Link { _, back := s.links(a, b); return back }
						}
						stall := start(s, from, to)
						s.run(2*second + s.upTo(second))
						degraded := taken()
						spoil(s, degraded)
						took, ok := s.Until(promise, 10*ms, func() bool { return taken() != degraded })
						s.want(ok, "the tunnel is still on the degraded path")
						s.run(4 * second)
						first := stall()
						s.want(first <= promise, "a stall of %v", first)
						s.run(20 * second)
						s.want(stall() < 100*ms, "the tunnel went back to it: %+v", a.Peer(b).Moves)
						s.Logf("left in %v, with a stall of %v", took, first)
					})
				})
			}
		}
	}
}

func TestDeadPathToANebulaPeerCostsAFlow400ms(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms / 2)
		flows := s.talk(a, b)
		s.run(s.upTo(second))
		out, back := s.links(a, b)
		[]*sim.Link{out, back}[s.Rand.IntN(2)].Dead = true
		s.run(2 * second)
		s.stallsAtMost(400*ms, flows)
	})
}

// A write to a filtered port is such a flow.
func TestUnansweredFlowMovesNoNebulaTunnel(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		s.AddFlow(a, b, 700*ms, 1200)
		s.run(time.Minute)
		s.want(a.Stats().Counters.PortMoves+b.Stats().Counters.Roams == 0, "the moves were %+v", a.Peer(b).Moves)
	})
}

func TestLossFromANebulaPeerIsCountedAcrossAMove(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.talk(a, b)
		dropped, listen := uint64(0), a.Listen()
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if d.To != listen || h.Type == wire.TypeRecvError || s.Rand.IntN(3) > 0 {
				return true
			}
			dropped++
			return false
		}
		_, moved := s.Until(promise, 10*ms, func() bool { return a.Stats().Counters.PortMoves > 0 })
		s.run(second)
		p := a.Peer(b)
		s.want(moved && p.Lost == dropped, "%d of %d were counted, after the moves %+v", p.Lost, dropped, p.Moves)
		s.want(p.Loss.In > 0.03 && p.Loss.Tests > 0, "the loss reads %+v", p.Loss)
	})
}

func TestEveryOtherPingToANebulaStandsInForATest(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		const pings = 100
		ping := func(n int) {
			for range n {
				s.AddPull(a, b, 1, second)
				s.run(second)
			}
		}
		ping(5)
		before := s.Net.Sent
		ping(pings)
		s.want(s.Net.Sent-before <= 3*pings, "%d pings took %d datagrams", pings, s.Net.Sent-before)
		out, _ := s.links(a, b)
		out.Dead = true
		p := s.AddPull(a, b, 1, second)
		s.run(second + 10*ms)
		s.want(p.Done, "the ping's first repeat was lost too")
	})
}

func TestLossOnEveryPathDrawsFewTestsAndMoves(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.talk(a, b)
		s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.1})
		s.run(time.Minute)
		before := a.Stats().Counters
		s.run(time.Minute)
		tests, moves := a.Stats().Counters.Tx.TestRequest-before.Tx.TestRequest, a.Stats().Counters.PortMoves-before.PortMoves
		s.want(tests < 20*60 && moves <= 4, "%d tests and %d moves in the second minute", tests, moves)
	})
}

// Faults that follow each other make moves for loss rest, for longer than the promise.
func TestDegradedPathIsLeftWhileMovesForLossRest(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		s.startAll()
		s.AddFlow(a, b, 10*ms, 1200)
		s.AddFlow(b, a, 10*ms, 1200)
		s.run(2 * second)
		for fault := range 8 {
			out, back := s.links(a, b)
			out.Loss, back.Loss = 0.3, 0.3
			_, ok := s.Until(promise, 10*ms, func() bool { now, _ := s.links(a, b); return now != out })
			s.want(ok, "fault %d was not left", fault)
			out.Loss, back.Loss = 0, 0
			s.run(5 * second)
		}
	})
}

func TestHostThatTookACrashedPeersAddressIsAskedOnceForEachDial(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		other := s.AddHost("other")
		s.talk(a, b)
		b.Kill()
		address := b.Public
		b.Move(other.Public.Next())
		other.Move(address)
		s.run(8 * second)
		answered, dials := other.Stats().Counters.Answered, a.Stats().Counters.Initiated-1
		s.want(answered <= dials, "%d dials drew %d answers from the wrong host", dials, answered)
	})
}

func TestNarrowWayThereIsLeftWhileTheWayBackIsFull(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		s.startAll()
		s.resume(second, []*sim.Flow{s.AddFlow(a, b, time.Hour, 100)})
		out, back := s.links(a, b)
		back.Rate, back.Queue = 10e6, 20*ms
		s.AddTransfer(b, a, sim.TransferOptions{})
		ours := []*sim.Flow{s.AddFlow(a, b, 20*ms, 1200)}
		s.run(3 * second)
		out.MaxSize = 1000
		s.run(4 * second)
		s.stallsAtMost(promise, ours)
	})
}

func TestFailoverFromANebulaPeerPassesOverALossyPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.talk(a, b)
		out, _ := s.links(a, b)
		out.Dead = true
		const firstPoolPort = 61000
		s.Net.Tap = func(d sim.Datagram) bool {
			return d.From.Port() != firstPoolPort && d.To.Port() != firstPoolPort || s.Rand.Float64() > 0.4
		}
		s.Until(second, ms, func() bool { return a.Stats().Counters.PortMoves > 0 })
		s.want(a.Peer(b).LocalPort > firstPoolPort, "the moves were %+v", a.Peer(b).Moves)
	})
}

// A way back that drops long datagrams has no queue, so a long run of probes is answered best on that very path.
func TestNarrowWayBackIsLeftForPathsThatLoseSome(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(b, a, 10*ms, 1200)}
		s.run(3 * second)
		_, back := s.links(a, b)
		for i := range s.Net.Links {
			if l := &s.Net.Links[i]; l != back {
				l.Loss = 0.08
			}
		}
		back.MaxSize = 1000
		s.run(6 * second)
		s.stallsAtMost(promise, flows)
	})
}

// Others' bursts leave the path empty only for moments, and those must show that the steady flow fills no queue.
func TestOthersQueuesExcuseNoDegradedPathToNebula(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		s.startAll()
		s.AddFlow(a, b, 5*ms, 1200)
		s.run(200 * ms)
		out, _ := s.links(a, b)
		for range 6 {
			out.Delay = 12 * ms
			s.run(700 * ms)
			out.Delay = ms
			s.run(900 * ms)
		}
		out.Delay, out.Loss = 25*ms, 0.3
		_, ok := s.Until(promise, 10*ms, func() bool { taken, _ := s.links(a, b); return taken != out })
		s.want(ok, "the tunnel is still on the degraded path")
	})
}

func TestTwoBBRTransfersThatFillAPathToNebulaMoveNothing(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 10 * ms, Rate: 20e6, Queue: 10 * ms, Jitter: ms})
		s.startAll()
		for range 2 {
			s.AddTransfer(a, b, sim.TransferOptions{Algorithm: tcp.BBR})
		}
		s.run(30 * second)
		s.want(a.Stats().Counters.PortMoves == 0, "the moves were %+v", a.Peer(b).Moves)
	})
}
