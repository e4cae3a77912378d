package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// The receiver has nothing to send, so it would never call again, and its punches hold the only way through its NAT.
func TestReceiverKeepsTheTunnelOfAPausedSender(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.check(s.pauseSender(server, client, func() {}))
		s.want(handshakes(server, client) == 1, "%d handshakes", handshakes(server, client))
	})
}

func TestUpgradedReceiverKeepsTheTunnelOfAPausedSender(t *testing.T) {
	for _, after := range []time.Duration{500 * ms, 10 * second} {
		t.Run(after.String(), func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				s.check(s.pauseSender(server, client, func() {
					s.run(after)
					s.upgrade(client)
				}))
			})
		})
	}
}

// pauseSender returns an error unless a stream resumes after a long pause of its sender.
func (s scene) pauseSender(server, client *sim.Host, meanwhile func()) error {
	s.introduce(client, server)
	flow := s.AddFlow(server, client, 50*ms, 1200)
	s.run(3 * second)
	const pause = 70 * second
	server.Pause(pause)
	meanwhile()
	s.run(pause + 10*second)
	return stalledOver(pause+second, flow)
}

func TestLanesOfAKilledSenderEnd(t *testing.T) {
	for _, punch := range []bool{false, true} {
		t.Run(fmt.Sprint("punch=", punch), func(t *testing.T) {
			withPair(t, false, func(s scene, sender, receiver *sim.Host) {
				receiver.Config.Punchy.Punch = punch
				s.introduce(sender, receiver)
				s.AddFlow(sender, receiver, 2*ms, 1200)
				s.run(3 * second)
				s.want(receiver.LanesUp(sender) > 0, "no lanes opened")
				sender.Kill()
				s.run(35 * second)
				s.want(receiver.PlaneStats().Indexes <= 1, "%d indexes remain", receiver.PlaneStats().Indexes)
				heard := s.heard(sender)
				s.run(25 * second)
				s.want(receiver.LanesUp(sender) == 0 && heard[wire.TypeLaneControl] == 0, "%d lanes are up, and the receiver sent %v", receiver.LanesUp(sender), heard)
				lanes := receiver.Peer(sender).Lanes
				s.want(lanes == nil || len(lanes.Lanes) <= 1, "the lanes remain")
			})
		})
	}
}

// The sender still has the lanes that the receiver has closed, and must be told.
func TestSenderThatWasOnlyPausedGetsItsLanesBack(t *testing.T) {
	for _, senderCalls := range []bool{false, true} {
		t.Run(fmt.Sprint("sender calls=", senderCalls), func(t *testing.T) {
			withPair(t, false, func(s scene, sender, receiver *sim.Host) {
				if senderCalls {
					s.introduce(sender, receiver)
				} else {
					s.introduce(receiver, sender)
				}
				flows := []*sim.Flow{s.AddFlow(sender, receiver, 2*ms, 1200)}
				s.run(3 * second)
				const pause = 50 * second
				sender.Pause(pause)
				s.run(pause - second)
				s.want(receiver.LanesUp(sender) == 0, "the lanes remain")
				s.run(4 * second)
				s.stallsAtMost(pause+second, flows)
				s.want(sender.LanesUp(receiver) == 8 && handshakes(sender, receiver) == 1, "%d lanes after %d handshakes", sender.LanesUp(receiver), handshakes(sender, receiver))
				s.check(sim.Agree(sender, receiver))
			})
		})
	}
}

// It empties its queues before it can hear that the lanes are closed.
func TestSenderLosesNoBacklogToLanesThatClosedDuringItsPause(t *testing.T) {
	for _, senderCalls := range []bool{false, true} {
		t.Run(fmt.Sprint("sender calls=", senderCalls), func(t *testing.T) {
			withPair(t, false, func(s scene, sender, receiver *sim.Host) {
				if senderCalls {
					s.introduce(sender, receiver)
				} else {
					s.introduce(receiver, sender)
				}
				flow := s.AddFlow(sender, receiver, ms, 1200)
				s.run(3 * second)
				sender.Pause(40 * second)
				s.run(200 * ms)
				flow.Stop()
				s.run(45 * second)
				s.nothingLost([]*sim.Flow{flow})
			})
		})
	}
}

// A peer whose own data goes unanswered gives the tunnel up.
func TestSenderLosesNoBacklogToATunnelThatEndedDuringItsPause(t *testing.T) {
	withPair(t, false, func(s scene, sender, peer *sim.Host) {
		s.introduce(sender, peer)
		flow := s.AddFlow(sender, peer, 50*ms, 1200)
		s.AddFlow(peer, sender, 50*ms, 1200)
		s.run(3 * second)
		sender.Pause(13 * second)
		s.run(13*second + promise)
		s.resume(second, []*sim.Flow{flow})
		s.nothingLost([]*sim.Flow{flow})
	})
}

// Its reports and queries need an answer, though they are not data.
func TestReceiverOfItsLighthousesStreamCallsItAgain(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, a, b := s.AddHost("lighthouse"), s.AddHost("a"), s.AddHost("b")
		a.UseLighthouse(beacon)
		b.UseLighthouse(beacon)
		beacon.Config.Listen.SendRecvError = config.RecvErrorNever
		s.introduce(a, beacon)
		stream := s.AddFlow(beacon, a, second, 100)
		s.run(4 * second)
		stream.Stop()
		beacon.Kill()
		s.run(3 * second)
		beacon.Start()
		s.AddFlow(b, beacon, second, 100)
		s.resume(15*second, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
	})
}

// The sender's NAT admits nothing from the new address until a lighthouse has named it.
func TestStreamBetweenTwoNATsFollowsTheReceiversNewAddress(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.run(9 * second)
		b.Move(netip.MustParseAddr("203.0.113.77"))
		s.run(4 * promise)
		s.stallsAtMost(promise, []*sim.Flow{flow})
	})
}

// The receiver's queries are over by then, and its next periodic report is far off.
func TestReceiverReportsAnAddressThatChangesLateInAnOutage(t *testing.T) {
	eachSeed(t, func(s scene) { s.resume(15*second, []*sim.Flow{s.renumberAfter(9 * second)}) })
}

func TestReceiverReportsInTimeAnAddressThatChangesLaterStill(t *testing.T) {
	for _, outage := range []time.Duration{20 * second, 100 * second} {
		t.Run(outage.String(), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				flow := s.renumberAfter(outage)
				s.run(2 * promise)
				s.check(stalledOver(outage+promise, flow))
			})
		})
	}
}

func (s scene) renumberAfter(outage time.Duration) *sim.Flow {
	a, b := s.twoNATs()
	b.Config.Lighthouse.Interval = time.Hour
	b.Reload()
	flow := s.AddFlow(a, b, 50*ms, 100)
	s.run(9 * second)
	s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, a, b) }
	s.run(outage)
	b.Move(netip.MustParseAddr("203.0.113.77"))
	s.Net.Tap = nil
	return flow
}

// Each query has the peer listen, or call back. Neither may draw a query in return.
func TestIdlePairThatIsCutOffFallsQuiet(t *testing.T) {
	for _, respond := range []bool{false, true} {
		t.Run(fmt.Sprint("respond=", respond), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				beacon, a, b := s.AddHost("lighthouse"), s.AddHost("a"), s.AddHost("b")
				for _, h := range []*sim.Host{a, b} {
					h.UseLighthouse(beacon)
					h.Config.Punchy.Respond = respond
				}
				s.introduce(a, b)
				stream := s.AddFlow(a, b, 50*ms, 100)
				s.run(4 * second)
				stream.Stop()
				s.run(500 * ms)
				sent := 0
				s.Net.Tap = func(d sim.Datagram) bool {
					if d.From.Addr() == beacon.Listen().Addr() || d.To.Addr() == beacon.Listen().Addr() {
						return true
					}
					sent++
					return false
				}
				s.run(140 * second)
				sent = 0
				s.run(60 * second)
				if sent > 240 {
					s.Errorf("they sent each other %d datagrams in a minute", sent)
				}
			})
		})
	}
}

// The test that shows its peers the new address needs no answer.
func TestReceiverThatMovesInAnOutageKeepsItsSilentSender(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		b.Knows(a)
		s.introduce(b, a)
		flow := s.AddFlow(a, b, 50*ms, 100)
		s.run(8 * second)
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(5 * second)
		b.Move(netip.MustParseAddr("203.0.113.77"))
		s.run(20 * second)
		s.Net.Tap = nil
		s.resume(promise, []*sim.Flow{flow})
	})
}

// A new tunnel ends the outage just after TCP's third retry, and the fourth would come too late.
func TestTransferBetweenTwoNATsFollowsTheReceiversNewAddress(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Rate: 1e6, Delay: ms, Queue: 20 * ms})
		a, b := s.twoNATs()
		tr := s.AddTransfer(a, b, sim.TransferOptions{})
		s.run(9 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return len(d.Data) < 1000 } // so that b has nothing outstanding
		s.run(150 * ms)
		s.Net.Tap = nil
		b.Move(netip.MustParseAddr("203.0.113.77"))
		s.run(2 * promise)
		s.check(tcpOverdue(tr))
		tr.Sender.Close()
		s.finish(10*promise, tr)
	})
}
