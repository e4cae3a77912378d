package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// apart lets only what goes by the hub arrive, and of that what passes.
func (s scene) apart(hub *sim.Host, passes func(sim.Datagram, wire.Header) bool) {
	s.Net.Tap = func(d sim.Datagram) bool {
		h, _ := wire.ParseHeader(d.Data)
		return (d.From.Addr() == hub.Public || d.To.Addr() == hub.Public) && (passes == nil || passes(d, h))
	}
}

// renew gives h a new certificate, and waits until it has a new tunnel to other.
func (s scene) renew(h, other *sim.Host) {
	old := h.Peer(other).LocalIndex
	h.Reissue(func(*pkitest.Host) {})
	h.Reload()
	_, replaced := s.Until(20*second, 10*ms, func() bool { return h.Peer(other).LocalIndex != old })
	s.want(replaced, "%s kept its tunnel", h.Name)
}

func (s scene) lanewayTrio() (a, b, hub *sim.Host) {
	a, b, hub = s.relayToNebula()
	b.Nebula = false
	return a, b, hub
}

func TestRelayThatIsSwitchedBackOnForwardsAtOnce(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("upgraded=", upgraded), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				a, b, hub := s.relayToNebula()
				s.apart(hub, nil)
				for _, f := range s.meet(a, b, 20*ms) {
					f.Stop()
				}
				s.run(2 * second)
				hub.Config.Relay.AmRelay = false
				hub.Reload()
				s.run(2 * second)
				if hub.Config.Relay.AmRelay = true; upgraded {
					s.check(hub.Inherit(hub.Save(), 0))
				} else {
					hub.Reload()
				}
				flows := []*sim.Flow{s.AddFlow(a, b, 20*ms, 100), s.AddFlow(b, a, 20*ms, 100)}
				s.run(second)
				s.nothingLost(flows)
			})
		})
	}
}

// An end sends on its new entry as it answers, and those frames are read before the answer is.
func TestRenewedRelayForwardsFramesThatOvertakeTheirGrant(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		s.run(2 * second)
		late, resending := 0, false
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if h.Type != wire.TypeRelayControl || d.To.Addr() != hub.Public || resending {
				return true
			}
			late, d.Data = late+1, slices.Clone(d.Data)
			s.After(20*ms, func() { resending = true; s.Net.Send(d); resending = false })
			return false
		})
		flows := []*sim.Flow{s.AddFlow(a, b, 2*ms, 100), s.AddFlow(b, a, 2*ms, 100)}
		s.renew(hub, a)
		s.run(3 * second)
		s.want(late > 0, "no grant was delayed")
		s.nothingLost(flows)
	})
}

func TestIdleRelayedPairOutlivesALostRequestOnANewHop(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		s.apart(hub, nil)
		for _, f := range s.meet(a, b, 50*ms) {
			f.Stop()
		}
		s.run(10 * second)
		deaf := true
		s.apart(hub, func(_ sim.Datagram, h wire.Header) bool { return !deaf || h.Type != wire.TypeRelayControl })
		hop := hub.Peer(a).LocalIndex
		s.renew(a, hub)
		s.run(100 * ms)
		deaf = false
		s.run(20 * second)
		s.want(hub.Peer(a).LocalIndex != hop && a.Peer(b).Tunnels > 0, "the pair's tunnel has gone")
	})
}

func TestReplacedHopToNebulaIsClosedOnceItsEntriesHaveMoved(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		s.apart(hub, nil)
		s.meet(a, b, 20*ms)
		s.run(2 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, 5*ms, 100), s.AddFlow(b, a, 5*ms, 100)}
		s.renew(hub, b)
		s.run(second)
		s.want(b.Peer(hub).Tunnels == 1, "Nebula can still go back to the old tunnel")
		s.nothingLost(flows)
	})
}

// onALongPath drives from's tunnel to a Nebula off the listen port by some loss, to a path that is 40 ms longer.
func (s scene) onALongPath(from, nebula *sim.Host, loss float64) {
	short, _ := s.links(from, nebula)
	short.Loss = loss
	s.run(6 * second)
	short.Loss = 0
	long, _ := s.links(from, nebula)
	s.want(long != short, "the tunnel has not left the lossy path")
	long.Delay += 40 * ms
	s.run(2 * second)
}

func TestNewHopToNebulaDoesNotOvertakeTheOld(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		// A dead path is not held down, so a new tunnel takes it. The old one would too, if its probes there were answered.
		invitesBack := func(d sim.Datagram, h wire.Header) bool { return h.Type == wire.TypeRecvError && d.To == hub.Listen() }
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool { return !invitesBack(d, h) })
		s.meet(a, b, 20*ms)
		s.AddFlow(a, b, 5*ms, 100)
		s.onALongPath(hub, b, 1)
		var lastLong, firstShort time.Duration
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			switch {
			case invitesBack(d, h):
				return false
			case h.Type == wire.TypeRelayControl && d.From == b.Listen() && firstShort == 0:
				return false // a real Nebula asks only at its next check
			case h.Type != wire.TypeData || d.To != b.Listen():
			case d.From != hub.Listen():
				lastLong = s.Elapsed()
			case firstShort == 0:
				firstShort = s.Elapsed()
			}
			return true
		})
		s.AddFlow(a, b, 2*ms, 100)
		before := hub.PlaneStats().Drops
		s.renew(b, hub)
		s.run(2 * second)
		s.want(firstShort-lastLong >= 40*ms, "frames took the short path from %v, and the long one until %v", firstShort, lastLong)
		s.want(hub.PlaneStats().Drops == before && b.PlaneStats().Drops[plane.DropTooOld] == 0, "frames were dropped")
	})
}

func TestNebulaRefusesWhatATunnelMadeAfterACloseOvertakes(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.manyPaths(ms)
		s.talk(a, b)
		s.onALongPath(a, b, 0.4)
		flow := s.AddFlow(a, b, ms, 100)
		s.run(100 * ms)
		before := b.PlaneStats().Drops[plane.DropLate]
		a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.ClosePeer(b.Addr, now)) })
		s.run(second)
		s.want(b.PlaneStats().Drops[plane.DropLate] == before, "a real Nebula would have delivered %d datagrams out of order", b.PlaneStats().Drops[plane.DropLate]-before)
		s.stallsAtMost(100*ms, []*sim.Flow{flow})
	})
}

func TestPeerIsCalledByAnotherRelayWhenItsOwnShutsDown(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		other := s.AddHost("other")
		other.UseLighthouse(hub)
		a.UseLighthouse(other)
		b.UseLighthouse(other)
		a.UseRelay(other)
		b.UseRelay(other)
		s.Net.Tap = func(d sim.Datagram) bool {
			return d.From.Addr() != a.Public && d.From.Addr() != b.Public || d.To.Addr() != a.Public && d.To.Addr() != b.Public
		}
		for _, f := range s.meet(a, b, 50*ms) {
			f.Stop()
		}
		used, left := hub, other
		if a.Peer(b).Relay == other.Addr {
			used, left = other, hub
		}
		used.Stop()
		s.run(second)
		s.want(a.Peer(b).Relay == left.Addr, "a has not called b")
	})
}

// That is what crossed handshakes do, before the first request can be granted.
func TestWayIsAskedForOnAHopThatIsReplacedTwice(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		asked := map[wire.Index]int{}
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if h.Type == wire.TypeRelayControl && d.From.Addr() == a.Public {
				asked[h.Index]++
			}
			return h.Type != wire.TypeRelayControl
		})
		// A pair that is renewed would ask by itself, so only the relay is.
		for range 2 {
			s.check(hub.Inherit(hub.Save(), 0)) // which forgets when it last renewed
			s.renew(hub, a)
			s.run(10 * ms)
			s.want(asked[a.Peer(hub).RemoteIndex] > 0, "nothing was asked for on the new hop")
		}
	})
}

// An end whose handshake crosses the relay's asks for its way on the tunnel that loses, and that request is the last.
func TestRelayAndItsHostsAreRenewedTogether(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, a, b := s.AddHost("hub"), s.AddHost("a"), s.AddHost("b")
		b.Nebula = true
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.UseRelay(hub)
		}
		s.manyPaths(60 * ms)
		s.apart(hub, nil)
		s.startAll()
		s.run(second)
		s.AddFlow(a, b, 50*ms, 100)
		s.run(2 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 100), s.AddFlow(b, a, 50*ms, 100)}
		// On the new hops, a's own request is lost, and b's request and first response.
		toLose, first := map[*sim.Host]int{a: 1, b: 2}, map[*sim.Host]wire.Index{a: hub.Peer(a).LocalIndex, b: hub.Peer(b).LocalIndex}
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			for end, left := range toLose {
				if left > 0 && h.Type == wire.TypeRelayControl && d.From.Addr() == end.Public && h.Index != first[end] && h.Index == hub.Peer(end).LocalIndex {
					toLose[end]--
					return false
				}
			}
			return true
		})
		for _, h := range []*sim.Host{hub, a} {
			h.Reissue(func(*pkitest.Host) {})
			h.Reload()
		}
		s.run(20 * second)
		s.stallsAtMost(600*ms, flows)
	})
}

// Our request has the way shut until the far host has answered it, whatever the relay asks of us meanwhile.
func TestNebulaRelaysOwnRequestIsNotTakenForTheGrant(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		s.AddFlow(a, b, 2*ms, 100)
		var asked, resumed time.Duration
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			switch fromA := d.From.Addr() == a.Public; {
			case h.Type == wire.TypeRelayControl && fromA && asked == 0:
				asked = s.Elapsed()
			case h.Type == wire.TypeData && fromA && asked != 0 && resumed == 0 && len(d.Data) < 100:
				return s.Elapsed() > asked+100*ms // a test of the way, which Nebula has shut until then
			case h.Type == wire.TypeData && fromA && asked != 0 && resumed == 0:
				resumed = s.Elapsed()
			}
			return h.Type != wire.TypeRelayControl || d.From.Addr() != b.Public || s.Elapsed() > asked+100*ms && asked != 0
		})
		s.renew(hub, a)
		s.run(second)
		s.want(resumed-asked > 100*ms && resumed-asked < 500*ms, "the request left at %v, and the next frame at %v", asked, resumed)
	})
}

// b has answered both the new hop's handshake and the pair's, and so has timed neither.
func TestFarNebulaRelayIsGivenTimeToGrant(t *testing.T) {
	eachSeed(t, func(s scene) {
		const delay = 70 * ms
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		s.Net.SetAll(sim.Link{Delay: delay})
		s.run(10 * second)
		var last, held time.Duration
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if h.Type == wire.TypeData && d.From.Addr() == b.Public && len(d.Data) > 100 {
				held, last = max(held, s.Elapsed()-last), s.Elapsed()
			}
			return true
		})
		last = s.Elapsed()
		s.renew(hub, b)
		s.run(2 * second)
		s.want(held >= 4*delay, "frames were held for %v, which is less than a grant takes", held)
	})
}

// Otherwise the answer to one would end the hold of the next.
func TestRequestsToAFarNebulaRelayAreARoundTripApart(t *testing.T) {
	eachSeed(t, func(s scene) {
		const delay = 160 * ms
		a, b, hub := s.lanewayTrio()
		hub.Nebula = true
		s.apart(hub, nil)
		s.meet(a, b, 50*ms)
		s.Net.SetAll(sim.Link{Delay: delay})
		s.run(10 * second)
		var asked []time.Duration
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if h.Type == wire.TypeRelayControl && d.From.Addr() == b.Public {
				asked = append(asked, s.Elapsed())
			}
			return h.Type != wire.TypeRelayControl
		})
		s.renew(hub, b)
		s.run(3 * second)
		s.want(len(asked) >= 3 && min(asked[1]-asked[0], asked[2]-asked[1]) > 4*delay, "requests left at %v", asked)
	})
}

// unanswered renews a Nebula relay whose own request reaches a, but not its response. It returns a's flow 10 ms after that request.
func (s scene) unanswered(a, b, hub *sim.Host, passesTests bool) *sim.Flow {
	hub.Nebula = true
	s.apart(hub, nil)
	s.meet(a, b, 50*ms)
	flow, told := s.AddFlow(a, b, 2*ms, 100), false
	s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
		if h.Type == wire.TypeRelayControl && d.To.Addr() == a.Public {
			told = true
			return len(d.Data) <= 60 // a response has one more index
		}
		return passesTests || h.Type != wire.TypeData || len(d.Data) != 2*wire.Overhead+1
	})
	s.renew(hub, a)
	s.run(10 * ms)
	s.want(told, "the relay has made no request")
	return flow
}

func TestHoldEndsOnceTheWayIsOpenThoughNebulaSendsNoGrant(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		flow := s.unanswered(a, b, hub, true)
		s.run(second)
		s.stallsAtMost(50*ms, []*sim.Flow{flow})
	})
}

func TestUpgradeFinishesTheMoveOfARelayEntry(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.lanewayTrio()
		flow := s.unanswered(a, b, hub, false)
		s.upgrade(a)
		s.run(15 * second)
		s.stallsAtMost(400*ms, []*sim.Flow{flow}) // no test passes, so the hold lasts until its timer
		s.nothingLost([]*sim.Flow{flow})
	})
}

func TestUpgradedRelayRepeatsItsUnansweredRequest(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		a.Nebula = true
		s.apart(hub, nil)
		for _, f := range s.meet(a, b, 50*ms) {
			f.Stop()
		}
		asked := map[wire.Index]bool{}
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if h.Type == wire.TypeRelayControl && d.From.Addr() == hub.Public {
				asked[h.Index] = true
			}
			return h.Type != wire.TypeRelayControl
		})
		s.renew(hub, b)
		s.run(100 * ms)
		s.upgrade(hub)
		clear(asked)
		s.run(second)
		for _, end := range []*sim.Host{a, b} {
			s.want(asked[hub.Peer(end).RemoteIndex], "%s was not asked again on its new hop", end.Name)
		}
	})
}
