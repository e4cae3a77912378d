package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// meetSlowNebula returns a flow whose tunnel has just been made, after a handshake of 1.3 s.
func (s scene) meetSlowNebula(ours, nebula *sim.Host) *sim.Flow {
	nebula.JobTime = 1300 * ms
	s.startAll()
	flow := s.AddFlow(ours, nebula, 40*ms, 100)
	_, met := s.Until(promise, ms/10, func() bool { return ours.Peer(nebula).Peer != nil })
	s.want(met, "there is no tunnel")
	flow.Stall()
	return flow
}

// A test that is answered at once shows that the crowd has gone.
func TestPathsThatDieJustAfterNebulasSlowHandshakeAreLeft(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		flow := s.meetSlowNebula(ours, nebula)
		s.run(10 * ms)
		s.killPaths(ours, nebula, 4)
		s.run(2 * promise)
		s.stallsAtMost(promise/2, []*sim.Flow{flow})
	})
}

// The first answer from another port shows that the handshake's time was no round trip.
func TestOnePathThatDiesBeforeASlowNebulaAnswersATestIsLeft(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		flow := s.meetSlowNebula(ours, nebula)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From != ours.Listen() }
		s.run(2 * promise)
		s.stallsAtMost(2*second, []*sim.Flow{flow})
	})
}

// Until then the Nebula is taken to be busy, and is tried on a port or two every 700 ms.
func TestPathsThatDieBeforeASlowNebulaAnswersATestAreLeft(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		flow := s.meetSlowNebula(ours, nebula)
		s.killAllButOne(ours, nebula)
		s.run(2 * promise)
		knownbug.Sometimes(s, "slow-handshake-slows-failover", overdue(flow))
	})
}

// Every round trip that the tunnel has seen was in a crowd. The last flow is as sparse as TCP's SYNs.
func TestSlowFirstContactWithNebulaIsForgotten(t *testing.T) {
	for _, wait := range []time.Duration{600 * ms, 1300 * ms} {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			withPair(t, true, func(s scene, ours, nebula *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: wait / 2})
				s.introduce(ours, nebula)
				calls := s.AddFlow(ours, nebula, 200*ms, 100)
				s.resume(promise, []*sim.Flow{calls})
				answers := s.AddFlow(nebula, ours, 200*ms, 100)
				s.run(wait + s.upTo(wait))
				calls.Stop()
				s.run(wait / 2)
				answers.Stop()
				s.run(5 * second)
				s.Net.SetAll(sim.Link{Delay: 20 * ms})
				s.run(25 * second)
				s.killPaths(ours, nebula, 1)
				s.resume(promise, []*sim.Flow{s.AddFlow(ours, nebula, second, 100)})
			})
		})
	}
}

// Noticing the fault, each round of the search and the validation take a round trip or more each.
func TestLongPathIsLeftInTime(t *testing.T) {
	for _, test := range []struct {
		trip time.Duration
		dead int
		open bool
	}{{300 * ms, 7, false}, {750 * ms, 1, false}, {750 * ms, 7, true}} {
		trip, dead := test.trip, test.dead
		t.Run(fmt.Sprint(trip, " ", dead, " dead"), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: trip / 2})
				a.Config.Lanes.Open = config.OpenOnDemand
				s.introduce(a, b)
				flow := s.AddFlow(a, b, 20*ms, 100)
				s.run(8 * second)
				s.stallsAtMost(promise, []*sim.Flow{flow})
				s.killPaths(a, b, dead)
				s.run(2 * promise)
				if !test.open {
					s.check(overdue(flow))
				} else {
					knownbug.Sometimes(s, "failover-on-long-paths", overdue(flow))
				}
			})
		})
	}
}

// The lighthouse answers the listen port, which hides the dead paths. But it also says that nobody else is calling.
func TestCalmFirstContactPassesDeadPaths(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.crowd(1, func(*sim.Host, bool) {})
		caller := c.peers[0]
		alive := (s.Net.LinkOf(caller.Listen(), c.hub.Listen()) + 1) % len(s.Net.Links)
		s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, caller, c.hub) || s.Net.LinkOf(d.From, d.To) == alive }
		flow := s.AddFlow(caller, c.hub, 20*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

// The hub needs 4.5 s for the key exchanges alone.
func TestSlowNebulaHubHearsNoMoreFromUsThanFromNebulas(t *testing.T) {
	t.Parallel()
	const peers = 300
	messages := func(nebulas bool) int {
		s := newScene(t, 1)
		c := s.crowd(peers, func(h *sim.Host, isHub bool) { h.Nebula = isHub || nebulas })
		c.hub.Workers, c.hub.JobTime, c.hub.Machine = 1, 15*ms, &sim.Machine{Cost: 500 * time.Microsecond, Queue: 2 * second}
		c.hub.Start()
		s.run(second)
		heard := s.heard(c.hub)
		c.meet()
		t.Logf("at %v the hub has heard %v", s.Elapsed(), heard)
		return heard[wire.TypeHandshake]
	}
	if ours, theirs := messages(false), messages(true); ours > theirs*5/4 {
		t.Errorf("%d callers sent %d handshake messages, where Nebulas sent %d", peers, ours, theirs)
	}
}

// Nebula's own stream happens to come just after each of our datagrams, and so passes for their answers.
func TestStreamFromNebulaIsNoAnswerToOurs(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.introduce(ours, nebula)
		flow := s.AddFlow(ours, nebula, 400*ms, 100)
		s.run(ms)
		s.AddFlow(nebula, ours, 400*ms, 100)
		s.run(2 * second)
		s.stallsAtMost(second, []*sim.Flow{flow})
		out, _ := s.links(ours, nebula)
		s.cut(ours, nebula, out)
		s.run(4 * promise)
		s.check(overdue(flow))
	})
}

// About 270 tunnels search at once. The hub's machine carries 10,000 datagrams a second, which is five times their data.
func TestHubLeadsACrowdOfNebulasOffThreeDeadPaths(t *testing.T) {
	t.Parallel()
	s := newScene(t, max(*oneSeed, 1))
	c := s.crowd(450, func(h *sim.Host, isHub bool) { h.Nebula = !isHub })
	var flows []*sim.Flow
	for _, h := range c.peers {
		flows = append(flows, s.AddFlow(h, c.hub, 250*ms, 100))
		s.run(5 * ms)
	}
	c.hub.Machine = &sim.Machine{Cost: 100 * time.Microsecond, Queue: 300 * ms}
	s.run(6 * second)
	s.stallsAtMost(second, flows)
	s.killPaths(c.hub, c.peers[0], 3)
	s.run(2 * promise)
	var symptom error
	if late := slices.DeleteFunc(flows, func(f *sim.Flow) bool { return overdue(f) == nil }); len(late) > 0 {
		symptom = fmt.Errorf("%d flows stalled for over %v", len(late), promise)
		s.want(len(late) <= 25, "%v", symptom)
	}
	knownbug.Sometimes(t, "crowd-of-nebulas-moves-slowly", symptom)
}

// Both hosts are often kept from running. The first three seeds stall if a search leaves many of its ports to its last round.
func TestBusyHostsOutliveThreeWavesOfDeadPaths(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{127, 131, 189, 1524} {
		s := newScene(t, seed)
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		b.Knows(a)
		a.Config.Lanes.Open = config.OpenAlways
		flows := s.talk(a, b)
		for _, wave := range [][]int{{0, 1, 2}, {3, 4, 5, 6}, {0, 1, 2, 4, 5, 6, 7}} {
			for _, i := range wave {
				s.Net.Links[i].Dead = true
			}
			for range 8 {
				s.Hosts()[s.Rand.IntN(2)].Pause(s.upTo(200 * ms))
				s.run(500 * ms)
			}
			s.Net.SetAll(sim.Link{Delay: ms / 2})
			s.run(second)
		}
		s.stallsAtMost(promise, flows)
	}
}

// Their unconfirmed tunnels make the hub take itself for slow, so it replies from fewer ports.
func TestPeersThatCannotHearAHubDelayNoOtherCaller(t *testing.T) {
	eachSeed(t, func(s scene) { s.check(s.callBesideDeafPeers(4*second, 500*ms)) })
}

func TestDeafPeersThatKeepMakingNewCallsDelayNoOtherCaller(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.check(s.callBesideDeafPeers(10*second, 500*ms, func(h *sim.Host) {
			s.After(4*second+s.upTo(10*second), func() {
				h.Kill()
				h.Start()
			})
		}))
	})
}

func TestPeersThatCannotHearAHubDelayNoBurstOfCallers(t *testing.T) {
	eachSeed(t, func(s scene) {
		knownbug.Sometimes(s, "deaf-peers-slow-first-contact", s.callBesideDeafPeers(2*second, 100*ms))
	})
}

// The deaf peers' calls are then new too, and take the turns.
func TestPeersThatHaveJustCalledAHubInVainDelayNoOtherCaller(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			knownbug.Sometimes(t, "deaf-peers-slow-first-contact", newScene(t, seed+1).callBesideDeafPeers(2*second, 500*ms))
		})
	}
}

// callBesideDeafPeers has callers with one way back of eight come a gap apart, from some time after the deaf. It names those that were late.
func (s scene) callBesideDeafPeers(after, gap time.Duration, eachDeaf ...func(*sim.Host)) error {
	const deaf, callers = 40, 12
	c := s.crowd(deaf+callers, func(*sim.Host, bool) {})
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() != c.hub.Listen().Addr() {
			return true
		}
		i := slices.IndexFunc(c.peers, func(h *sim.Host) bool { return direct(d, h, c.hub) })
		return i < 0 || i >= deaf && s.Net.LinkOf(d.From, d.To) == 0
	}
	for _, h := range c.peers[:deaf] {
		s.AddFlow(h, c.hub, second, 100)
		for _, change := range eachDeaf {
			change(h)
		}
	}
	s.run(after)
	var flows []*sim.Flow
	for _, h := range c.peers[deaf:] {
		flows = append(flows, s.AddFlow(h, c.hub, 100*ms, 100))
		s.run(gap)
	}
	s.run(2 * promise)
	var symptom error
	for _, flow := range flows {
		symptom = errors.Join(symptom, overdue(flow))
	}
	return symptom
}

// Each of Nebula's handshakes draws replies from only a few ports, which may all be on dead paths.
func TestRepliesToNebulasNextHandshakeLeaveFromOtherPorts(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.startAll()
		dead := map[uint16]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != ours.Public {
				return true
			}
			if s.Elapsed() < 8*second {
				dead[d.From.Port()] = true
			}
			return !dead[d.From.Port()]
		}
		flow := s.AddFlow(nebula, ours, 100*ms, 100)
		s.run(8 * second)
		nebula.Stop() // the simulated one would repeat its message, where a real one makes another
		nebula.Start()
		s.resume(promise, []*sim.Flow{flow})
	})
}

// A new connection's second SYN, after 1 s, must find a tunnel.
func TestCrashedPeerIsSoonCalledHoweverSlowTheLastHandshake(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		usual := b.JobTime
		b.JobTime = 2300 * ms
		s.startAll()
		first := s.AddFlow(a, b, 200*ms, 100)
		s.run(5 * second)
		first.Stop()
		s.want(first.Received > 0, "the hosts did not meet")
		s.run(60 * second)
		b.Kill()
		b.JobTime = usual
		b.Start()
		s.run(10 * second)
		s.resume(second, []*sim.Flow{s.AddFlow(a, b, 50*ms, 100)})
	})
}
