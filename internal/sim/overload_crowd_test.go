package sim_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// crowd is a hub and its callers, whose lighthouse answers throughout.
type crowd struct {
	scene
	hub   *sim.Host
	peers []*sim.Host
}

// crowd starts the hosts, after edit has seen each but the lighthouse.
func (s scene) crowd(n int, edit func(h *sim.Host, isHub bool)) crowd {
	beacon, c := s.AddHost("lighthouse"), crowd{scene: s, hub: s.AddHost("hub")}
	for i := range n {
		c.peers = append(c.peers, s.AddHost(fmt.Sprint("h", i)))
	}
	for _, h := range append(c.peers, c.hub) {
		h.UseLighthouse(beacon)
		edit(h, h == c.hub)
	}
	s.startAll()
	s.run(second)
	return c
}

// heard counts the datagrams sent to a host from now on, by type.
func (s scene) heard(by *sim.Host) map[wire.Type]int {
	counts := map[wire.Type]int{}
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, err := wire.ParseHeader(d.Data); err == nil && d.To.Addr() == by.Public {
			counts[h.Type]++
		}
		return true
	}
	return counts
}

// meet has every peer ping the hub, and returns how long the last waited for an answer.
func (c crowd) meet() time.Duration {
	c.Helper()
	var pulls []*sim.Pull
	for _, h := range c.peers {
		pulls = append(pulls, c.AddPull(h, c.hub, 1, second))
	}
	took, ok := c.Until(30*second, 100*ms, func() bool { return !slices.ContainsFunc(pulls, func(p *sim.Pull) bool { return !p.Done }) })
	c.want(ok, "some peers have had no answer")
	return took
}

// The hub needs 4.5 s for the key exchanges alone.
func TestCrowdDoesNotSlowASlowHub(t *testing.T) {
	for name, open := range map[string]config.LaneOpen{"always": config.OpenAlways, "on demand": config.OpenOnDemand} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				const peers = 300
				c := s.crowd(peers, func(h *sim.Host, _ bool) { h.Config.Lanes.Open = open })
				c.hub.Workers, c.hub.JobTime, c.hub.Machine = 1, 15*ms, &sim.Machine{Cost: 150 * time.Microsecond, Queue: second}
				c.hub.Start()
				s.run(second)
				heard := s.heard(c.hub)
				took := c.meet()
				each := (heard[wire.TypeHandshake] + heard[wire.TypeTest]) / peers
				s.want(took <= 5500*ms && each <= 15, "all met in %v, with %d handshake messages and tests each", took, each)
				s.want(c.hub.Stats().Counters.Answered == peers, "the hub made %d key exchanges", c.hub.Stats().Counters.Answered)
				s.Logf("all met in %v; the hub heard %v", took, heard)
			})
		})
	}
}

// A host that has been kept from running reads each message together with its copies.
func TestStoppedHubSaysLaterOnlyToACrowd(t *testing.T) {
	for peers, want := range map[int]int{4: 0, 40: 40} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				c, told := s.crowd(peers, func(*sim.Host, bool) {}), 0
				c.hub.Pause(2 * second)
				c.meet()
				for _, h := range c.peers {
					told += int(min(h.Stats().Counters.Rx.RecvError, 1))
				}
				s.want(told == want, "%d callers were told to wait", told)
			})
		})
	}
}

// The last callers wait for 9 s, which is longer than a dial lasts.
func TestCallersKeepTheirPaceThroughALongWait(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 100
		c := s.crowd(peers, func(*sim.Host, bool) {})
		c.hub.Workers, c.hub.JobTime = 1, 90*ms
		c.hub.Start()
		s.run(second)
		for _, h := range c.peers {
			s.AddFlow(h, c.hub, 100*ms, 100)
		}
		heard := s.heard(c.hub)
		s.run(10 * second)
		made := c.hub.Stats().Counters.Answered
		s.want(made == peers && heard[wire.TypeHandshake] <= 8*peers, "%d key exchanges for %d messages", made, heard[wire.TypeHandshake])
		s.Logf("the hub heard %v", heard)
	})
}

func TestQueuedCallerStepsAroundPathsThatHaveSinceDied(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		b.JobTime = second
		s.startAll()
		flow := s.AddFlow(a, b, 100*ms, 100)
		s.run(500 * ms)
		s.want(a.Stats().Counters.Rx.RecvError > 0, "the caller was not told to wait")
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Port() != sim.ListenPort || d.To.Port() != sim.ListenPort }
		s.resume(6500*ms, []*sim.Flow{flow})
	})
}

// The first handshake times out before the hub has come to it.
func TestLongWaitWastesNoKeyExchange(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.startAll()
		b.Pause(8 * second)
		s.resume(8100*ms, []*sim.Flow{s.AddFlow(a, b, 100*ms, 100)})
		s.run(second)
		s.want(b.Stats().Counters.Answered == 1, "%d key exchanges", b.Stats().Counters.Answered)
	})
}

func TestNoLaneIsProbedForBeforeItIsOpen(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		b.JobTime = second
		s.startAll()
		s.AddFlow(a, b, time.Hour, 100)
		s.run(1900 * ms)
		probed := a.Stats().Lanes.ProbeBytes + b.Stats().Lanes.ProbeBytes
		s.want(a.Peer(b).Peer != nil && probed < 1000, "%d bytes of probes came before the lanes", probed)
		s.run(2 * second)
		s.want(a.LanesUp(b) == 8 && b.LanesUp(a) == 8, "%d and %d lanes are up", a.LanesUp(b), b.LanesUp(a))
	})
}

// A host that finds many peers silent is more likely in an overload than behind dead paths.
func TestCrowdOfSilentPeersIsSpared(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	caller := s.AddHost("caller")
	var absent []*sim.Host
	for i := range 40 {
		absent = append(absent, s.AddHost(fmt.Sprint("absent", i)))
		caller.Knows(absent[i])
	}
	caller.Start()
	// call dials some hosts a gap apart, and returns how many copies the last was sent.
	call := func(hosts []*sim.Host, gap time.Duration) int {
		heard := s.heard(hosts[len(hosts)-1])
		for _, h := range hosts {
			s.run(gap)
			dial(s, caller, h.Addr)
		}
		for _, h := range hosts[:len(hosts)-1] {
			s.After(500*ms, h.Start)
		}
		s.run(2 * time.Minute)
		for _, h := range hosts {
			h.Stop()
		}
		s.run(second)
		return heard[wire.TypeHandshake]
	}
	alone := call(absent[:1], 0)
	s.want(alone > 40 && alone < 80, "a lone silent host was sent %d copies", alone)
	s.want(call(absent[:8], 0) == alone, "a few silent hosts were taken for a crowd")
	s.want(call(absent, second) == alone, "hosts that were silent far apart were taken for a crowd")
	last := call(absent, 0)
	s.want(last <= 20, "the last of a crowd was sent %d copies", last)
	s.want(call(absent[:1], 0) == alone, "the crowd is spared for ever")
}

func dial(s scene, from *sim.Host, to netip.Addr) {
	from.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(to, now)) })
}

// rebuilt counts the handshakes that the peers have begun, and the paths that they and the hub have left as faulty.
func (c crowd) rebuilt() (n uint64) {
	for _, h := range append(c.peers, c.hub) {
		stats := h.Stats()
		n += stats.Counters.Initiated + stats.Counters.PortMoves + stats.Lanes.Failovers
	}
	return n
}

func TestPausedHubIsLeftInPeace(t *testing.T) {
	// A hiccup of the peers makes the hub search for them, shortly before its own pause.
	for name, test := range map[string]struct{ hiccup, pause time.Duration }{
		"1s": {0, second}, "3s": {0, 3 * second}, "3s after a search": {600 * ms, 3 * second},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				const peers = 100
				c := s.crowd(peers, func(h *sim.Host, _ bool) { h.Config.Lanes.Open = config.OpenAlways })
				c.meet()
				s.run(8 * second)
				for _, h := range c.peers {
					s.AddCalls(h, c.hub, 250*ms, sim.Route{})
					s.run(250 * ms / peers)
				}
				if test.hiccup > 0 {
					s.run(second)
					for _, h := range c.peers {
						h.Pause(test.hiccup)
						s.AddFlow(c.hub, h, 250*ms, 100)
					}
					s.run(test.hiccup)
				}
				s.run(2 * second)
				before, heard := c.rebuilt(), s.heard(c.hub)
				c.hub.Pause(test.pause)
				s.run(test.pause)
				sent := 0
				for typ, n := range heard {
					if typ != wire.TypeLaneData {
						sent += n
					}
				}
				s.want(sent <= 60*peers, "each peer sent %d datagrams beside its pings: %v", sent/peers, heard)
				s.Logf("the hub heard %v", heard)
				s.run(5 * second)
				s.want(c.rebuilt() == before, "%d handshakes and failovers", c.rebuilt()-before)
			})
		})
	}
}

// Its peers also try the ports that it would open if it were searching too.
func TestPausedHubBehindANATIsSentNoMoreProbes(t *testing.T) {
	eachSeed(t, func(s scene) {
		const peers = 20
		c := s.crowd(peers, func(h *sim.Host, isHub bool) {
			if isHub {
				s.shelter(h, sim.PreservingNAT)
			}
		})
		c.meet()
		for _, h := range c.peers {
			s.AddCalls(h, c.hub, 250*ms, sim.Route{})
		}
		s.run(10 * second)
		heard := s.heard(c.hub)
		c.hub.Pause(3 * second)
		s.run(3 * second)
		each := (heard[wire.TypeLaneControl] + heard[wire.TypeTest]) / peers
		s.want(each <= 56, "each peer sent %d probes and tests", each)
	})
}

// The server's machine can carry about half of what its clients ask for, and drops the rest.
func TestOverloadedServerIsNoFault(t *testing.T) {
	for name, nebula := range map[string]bool{"laneway": false, "nebula": true} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				s.check(s.overloadServer(nebula))
			})
		})
	}
}

func TestOverloadedServerIsNeverAFault(t *testing.T) {
	t.Parallel()
	s := newScene(t, 29)
	s.check(s.overloadServer(false))
}

func (s scene) overloadServer(nebula bool) error {
	c := s.crowd(60, func(h *sim.Host, isHub bool) { h.Nebula = nebula && !isHub })
	c.meet()
	s.run(8 * second)
	before := c.rebuilt()
	c.hub.Machine = &sim.Machine{Cost: 100 * time.Microsecond, Queue: 300 * ms}
	for _, h := range c.peers {
		s.AddFlow(c.hub, h, 5*ms, 1200)
		s.AddFlow(h, c.hub, 10*ms, 100)
		s.run(ms)
	}
	s.run(8 * second)
	for _, h := range c.peers {
		for _, peer := range []mesh.PeerStatus{h.Peer(c.hub), c.hub.Peer(h)} {
			s.want(peer.Lanes == nil || peer.Lanes.PathMTU == 0, "a tunnel of %s has narrowed", h.Name)
		}
	}
	if n := c.rebuilt() - before; n > 1 {
		return fmt.Errorf("%d handshakes and failovers", n)
	}
	return nil
}

func TestLossOnEveryPathMovesNothing(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open = config.OpenOnDemand
		s.startAll()
		s.AddFlow(a, b, 10*ms, 100)
		s.run(second)
		s.AddFlow(b, a, 10*ms, 100)
		s.run(second)
		s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.3})
		s.run(5 * time.Minute)
		var moves uint64
		for _, stats := range []mesh.Stats{a.Stats(), b.Stats()} {
			moves += stats.Counters.PortMoves + stats.Lanes.Failovers + stats.Lanes.Searches
		}
		s.want(moves == 0 && handshakes(a, b) == 1, "%d moves and %d handshakes", moves, handshakes(a, b))
	})
}

// A real Nebula changes tunnel as it replies, so its traffic stands still until the hub has read that. This hub needs 4 s for them all.
func TestSlowHubThatRenewsReadsEachReplyAtOnce(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.crowd(100, func(h *sim.Host, isHub bool) { h.Nebula = !isHub })
		c.meet()
		s.run(second)
		old, replied := map[*sim.Host]wire.Index{}, map[netip.Addr]time.Duration{}
		for _, h := range c.peers {
			old[h] = c.hub.Peer(h).LocalIndex
		}
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == wire.TypeHandshake && replied[d.From.Addr()] == 0 {
				replied[d.From.Addr()] = s.Elapsed()
			}
			return true
		}
		c.hub.JobTime = 40 * ms
		c.hub.Reissue(func(*pkitest.Host) {})
		c.hub.Reload()
		var longest time.Duration
		_, renewed := s.Until(10*second, 50*ms, func() bool {
			for h, index := range old {
				if c.hub.Peer(h).LocalIndex != index {
					longest = max(longest, s.Elapsed()-replied[h.Public])
					delete(old, h)
				}
			}
			return len(old) == 0
		})
		s.want(renewed && longest <= 250*ms, "%d tunnels are not renewed, and a reply waited for %v", len(old), longest)
	})
}
