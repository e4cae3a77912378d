package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/path"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// poll sends short requests a gap apart, and returns the flow of long replies.
func (s scene) poll(client, server *sim.Host, times int, gap time.Duration) *sim.Flow {
	requests, replies := s.AddFlow(client, server, second, 40), s.AddFlow(server, client, second, 1200)
	replies.Stop()
	requests.Stop()
	for range times {
		requests.Send()
		s.run(3 * ms)
		replies.Send()
		s.run(gap)
	}
	return replies
}

// One datagram each way needs no report, so the server presumes that its reply has arrived.
func TestLongRepliesToRareRequestsFitANarrowPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Delay: 2 * ms, MaxSize: 1000})
		client, server := s.AddHost("client"), s.AddHost("server")
		client.Knows(server)
		s.introduce(client, server)
		replies := s.poll(client, server, 20, second)
		s.want(replies.Lost() <= 3, "%d of %d replies were lost", replies.Lost(), replies.Sent)
	})
}

// The searches' first rounds take all the budget.
func TestNarrowPathsToManyPeersAreAllFitted(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Delay: ms, MaxSize: 1100})
		hub := s.AddHost("hub")
		for i := range 100 {
			hub.Knows(s.AddHost(fmt.Sprint("h", i)))
		}
		s.startAll()
		for _, h := range s.Hosts()[1:] {
			s.AddFlow(hub, h, 1000*second, 100)
		}
		s.run(2 * second)
		var flows []*sim.Flow
		for _, h := range s.Hosts()[1:] {
			flows = append(flows, s.AddFlow(hub, h, 200*ms, 1200))
		}
		s.resume(10*second, flows)
	})
}

// Only one gap a second in Nebula's counter shows it.
func TestNebulasRareLongRepliesLeaveANarrowPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.check(s.pollAsTheWayBackNarrows(a, b, second))
	})
}

func TestNebulasRarerLongRepliesLeaveANarrowPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.check(s.pollAsTheWayBackNarrows(a, b, 3*second))
	})
}

func TestNebulasLongRepliesLeaveANarrowPathThoughAMinuteApart(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.check(s.pollAsTheWayBackNarrows(a, b, time.Minute))
	})
}

func TestNebulasRareLongRepliesLeaveANarrowPathThoughShortOnesComeBetween(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		s.AddFlow(b, a, 5003*ms, 100)
		s.run(2500 * ms)
		s.check(s.pollAsTheWayBackNarrows(a, b, 5*second))
	})
}

func TestNebulasRareLongRepliesLeaveANarrowPathInTime(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		knownbug.Always(s, "nebulas-rare-long-replies", s.pollLosingAtMost(1, a, b, 5*second))
	})
}

func (s scene) pollAsTheWayBackNarrows(client, server *sim.Host, gap time.Duration) error {
	return s.pollLosingAtMost(7, client, server, gap)
}

func (s scene) pollLosingAtMost(limit int, client, server *sim.Host, gap time.Duration) error {
	s.introduce(client, server)
	s.poll(client, server, 5, gap)
	narrow := client.Listen()
	s.Net.Tap = func(d sim.Datagram) bool { return d.To != narrow || len(d.Data) < 1000 }
	if replies := s.poll(client, server, 20, gap); int(replies.Lost()) > limit {
		return fmt.Errorf("%d of %d replies were lost", replies.Lost(), replies.Sent)
	}
	return nil
}

// No spare passes a full-size probe, and nothing has yet called for the width.
func TestDeadPathIsLeftOnANarrowNetworkThatHasNotBeenMeasured(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Delay: 100 * ms, MaxSize: 1252})
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 100), s.AddFlow(b, a, 50*ms, 100)}
		s.run(5 * second)
		out, back := s.links(a, b)
		out.Dead, back.Dead = true, true
		s.run(10 * second)
		s.stallsAtMost(promise, flows)
		s.AddFlow(a, b, 5*ms, 1200)
		s.run(3 * second)
		s.want(a.Peer(b).Lanes.PathMTU > 1200, "the width is taken as %d", a.Peer(b).Lanes.PathMTU)
	})
}

// Nothing shows a way back to be wide but Nebula's own data, so each of TCP's retries can try only one.
func TestNebulasRetriesLeaveOneNarrowPathAfterAnother(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		stream := s.AddStream(b, a, 10*ms, 200*ms)
		s.run(2 * second)
		narrow := map[uint16]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			long := d.To.Addr() == a.Public && len(d.Data) > 1000
			if long && len(narrow) < 5 {
				narrow[d.To.Port()] = true
			}
			return !long || !narrow[d.To.Port()]
		}
		s.run(second)
		s.resume(12*second, []*sim.Flow{stream.Acks()}) // by the sixth retry
	})
}

// Such a search tries one path a round.
func TestNarrowWayBackIsLeftThoughTheFirstSparesAreDead(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flow := s.AddFlow(b, a, 20*ms, 1200)
		s.run(2 * second)
		dead := map[uint16]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			spare := d.From.Addr() == a.Public && d.From != a.Listen()
			if spare && len(dead) < 4 {
				dead[d.From.Port()] = true
			}
			return (!spare || !dead[d.From.Port()]) && (d.To != a.Listen() || len(d.Data) < 1000)
		}
		s.run(400 * ms)
		flow.Stop()
		s.run(promise)
		s.want(a.Peer(b).LocalPort != sim.ListenPort, "the tunnel is still on the narrow path")
	})
}

func TestNebulaLeavesAPathThatNarrowsBesideShorterPackets(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(b, a, 20*ms, 1000), s.AddStream(b, a, 10*ms, 200*ms).Acks()}
		s.run(2 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.To != a.Listen() || len(d.Data) < 1100 }
		s.run(2 * promise)
		s.stallsAtMost(promise, flows)
	})
}

// On a long path our own full-size probes are still on their way at the verdict. Their short answers say nothing of the way back.
func TestNebulaLeavesANarrowWayBackWhateverTheRoundTrip(t *testing.T) {
	for _, delay := range []time.Duration{20 * ms, 50 * ms, 60 * ms, 75 * ms, 100 * ms} {
		t.Run(delay.String(), func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: delay})
				s.introduce(a, b)
				flows := []*sim.Flow{s.AddFlow(b, a, 5*ms, 1200), s.AddFlow(b, a, 4*ms, 200)}
				s.run(4*second + s.upTo(second))
				s.Net.Tap = func(d sim.Datagram) bool { return d.To != a.Listen() || len(d.Data) < 1100 }
				s.run(2 * promise)
				s.stallsAtMost(promise, flows)
			})
		})
	}
}

// overdueOnAPathThatWasNarrow begins a flow of long datagrams from a Nebula, beside a stream that its path passes.
func (s scene) overdueOnAPathThatWasNarrow(ours, nebula *sim.Host, begin func() *sim.Flow) error {
	s.Net.Tap = func(d sim.Datagram) bool { return d.To != ours.Listen() || len(d.Data) < 1100 }
	s.introduce(ours, nebula)
	short := s.AddFlow(nebula, ours, 20*ms, 1000)
	s.run(2*second + s.upTo(second))
	long := begin()
	s.run(2 * promise)
	s.nothingLost([]*sim.Flow{short})
	return overdue(long)
}

func TestNebulaLeavesAPathThatWasNarrowBeforeItsTransferBegan(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.check(s.overdueOnAPathThatWasNarrow(a, b, func() *sim.Flow { return s.AddStream(b, a, 10*ms, 200*ms).Acks() }))
	})
}

func TestNebulaLeavesANarrowPathThatDropsFewOfItsDatagrams(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		symptom := s.overdueOnAPathThatWasNarrow(a, b, func() *sim.Flow { return s.AddFlow(b, a, 500*ms, 1200) })
		knownbug.Always(s, "shorter-packets-hide-nebulas-narrow-path", symptom)
	})
}

func TestNebulaLeavesAPathThatNarrowsSoonAfterALoss(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(b, a, 20*ms, 1000), s.AddFlow(b, a, 20*ms, 1200)}
		for _, narrowFor := range []time.Duration{20 * ms, 2 * promise} {
			s.Net.Tap = nil
			s.run(2 * second)
			s.Net.Tap = func(d sim.Datagram) bool { return d.To != a.Listen() || len(d.Data) < 1100 }
			s.run(narrowFor)
		}
		s.stallsAtMost(promise, flows)
	})
}

func TestTransfersThatEndBesideALossyStreamMoveNothing(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		long := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if len(d.Data) < 1000 {
				return true
			}
			long++
			return long%50 != 0
		}
		s.AddFlow(b, a, 10*ms, 1000)
		for range 5 {
			s.run(5 * second)
			transfer := s.AddFlow(b, a, 10*ms, 1200)
			s.run(second)
			transfer.Stop()
		}
		s.want(a.Stats().Counters.PortMoves == 0, "the tunnel moved %d times", a.Stats().Counters.PortMoves)
	})
}

// Plain loss can pass for a narrow path too.
func TestQuietTunnelMeasuresAgainOnce(t *testing.T) {
	for name, later := range map[string]int{"healed": 0, "still narrow": 1000} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.Net.SetAll(sim.Link{Delay: 2 * ms, MaxSize: 1000})
				client, server := s.AddHost("client"), s.AddHost("server")
				client.Knows(server)
				s.introduce(client, server)
				s.poll(client, server, 5, second)
				s.want(server.Peer(client).Lanes.PathMTU != 0, "the width was not found")
				s.Net.SetAll(sim.Link{Delay: 2 * ms, MaxSize: later})
				s.run(35 * second)
				probes := s.record(wire.TypeLaneControl)
				s.run(70 * second)
				width := server.Peer(client).Lanes.PathMTU
				s.want((width == 0) == (later == 0), "the width is taken as %d", width)
				s.want(len(*probes) == 0, "an idle tunnel sent %d more messages", len(*probes))
			})
		})
	}
}

// Its NAT admits only our listen port, which is all that a lighthouse can tell it to punch.
func TestNebulaInANATLeavesAFaultyPath(t *testing.T) {
	for fault, passes := range map[string]int{"dead": 0, "narrow": 600} {
		t.Run(fault, func(t *testing.T) {
			eachSeed(t, func(s scene) { s.check(s.overdueFromANebulaIn(sim.PreservingNAT, passes)) })
		})
	}
}

func TestNebulaInANATThatChangesPortsLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		knownbug.Always(s, "nebula-in-a-nat-has-one-path", s.overdueFromANebulaIn(sim.RandomNAT, 0))
	})
}

// overdueFromANebulaIn has the path of a sheltered Nebula's flow drop what is longer than passes.
func (s scene) overdueFromANebulaIn(nat sim.NATKind, passes int) error {
	ours, nebula, _ := s.behindNATs(sim.NoNAT, nat)
	nebula.Nebula = true
	flows := s.meet(nebula, ours, second)
	s.Net.Tap = func(d sim.Datagram) bool {
		return d.From.Addr() != nebula.Public || d.To != ours.Listen() || len(d.Data) <= passes
	}
	s.run(3 * promise)
	return overdue(flows[0])
}

func TestLossThatBeginsAsATransferEndsMovesNothing(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		s.AddFlow(b, a, 5*ms, 1000)
		transfer := s.AddFlow(b, a, 10*ms, 1200)
		s.run(2 * second)
		transfer.Stop()
		s.Net.Tap = func(sim.Datagram) bool { return s.Rand.Float64() > 0.02 }
		s.run(10 * second)
		var symptom error
		if moves := a.Stats().Counters.PortMoves; moves > 0 {
			symptom = fmt.Errorf("the tunnel moved %d times", moves)
		}
		knownbug.Sometimes(s, "shorter-packets-hide-nebulas-narrow-path", symptom)
	})
}

// A change to path control redraws these seeds.
func TestBurstsLeaveSevenNarrowPaths(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{12, 27, 30} {
		s := newScene(t, seed)
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		b.Knows(a)
		a.Config.Lanes.Open = config.OpenAlways
		for i, delay := range []time.Duration{16, 20, 13, 4, 36, 39, 28, 5} {
			s.Net.Links[i].Delay = delay * ms
		}
		s.introduce(a, b)
		s.AddFlow(b, a, 50*ms, 200)
		s.AddFlow(a, b, 20*ms, 1272)
		bursts := s.AddFlow(a, b, second, 1200)
		for wide := range s.Net.Links {
			for step := range 30 {
				for i := range s.Net.Links {
					if s.Net.Links[i].MaxSize = 0; i != wide && step >= 10 {
						s.Net.Links[i].MaxSize = 1200
					}
				}
				for range 30 {
					bursts.Send()
				}
				s.run(500 * ms)
			}
		}
		s.check(overdue(bursts))
	}
}

// A stream just short of the MTU cannot show the path to be wide, but its loss takes tests too.
func TestPlainLossOfAShorterStreamIsNotTakenForANarrowPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flow := s.AddFlow(b, a, 3*ms, 1200)
		for range 10 {
			s.run(11 * second)
			lossy := &s.Net.Links[flow.Link]
			lossy.Loss = 0.1
			s.run(promise)
			lossy.Loss = 0
			for _, move := range a.Peer(b).Moves {
				s.want(move.Reason != string(path.Narrow), "a move was %+v", move)
			}
		}
	})
}
