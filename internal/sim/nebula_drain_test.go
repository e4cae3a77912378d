package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// The simulation's Nebula has our order guard, so a datagram that a real one would deliver out of order is lost here.

// offListenPort returns flows each way, which have begun since a's tunnel left the listen port. That works again.
func (s scene) offListenPort(a, b *sim.Host) []*sim.Flow {
	s.manyPaths(ms)
	s.WatchNebula()
	s.talk(a, b)
	out, _ := s.links(a, b)
	out.Dead = true
	s.run(second)
	out.Dead = false
	return []*sim.Flow{s.AddFlow(a, b, ms, 200), s.AddFlow(b, a, ms, 200)}
}

// onLastProbe calls do, some time after the last of the probes that precede a's return to the listen port.
func (s scene) onLastProbe(a *sim.Host, after time.Duration, do func()) {
	const needed = 24
	probes := 0
	s.Net.Tap = func(d sim.Datagram) bool {
		if h, _ := wire.ParseHeader(d.Data); d.From == a.Listen() && h.Type == wire.TypeLighthouse {
			if probes++; probes == needed {
				s.After(after, do)
			}
		}
		return true
	}
}

func TestReturnToTheListenPortLosesNothingThoughTheOldPathGrowsLonger(t *testing.T) {
	for after := 47 * ms; after < 57*ms; after += 2 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				flows := s.offListenPort(a, b)
				out, back := s.links(a, b)
				s.onLastProbe(a, after, func() { out.Delay, back.Delay = 81*ms, 81*ms })
				_, ok := s.Until(10*second, 10*ms, func() bool { return a.Peer(b).LocalPort == sim.ListenPort })
				s.run(second)
				s.want(ok && out.Delay > ms && a.Stats().Counters.PortMoves == 2, "the moves were %+v", a.Peer(b).Moves)
				s.nothingLost(flows)
			})
		})
	}
}

func TestDrainThatIsNeverAnsweredEndsAsAFailover(t *testing.T) {
	for after := 47 * ms; after < 57*ms; after += 2 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				flows := s.offListenPort(a, b)
				out, _ := s.links(a, b)
				s.onLastProbe(a, after, func() { out.Dead = true })
				_, died := s.Until(10*second, 10*ms, func() bool { return out.Dead })
				s.want(died, "the return to the listen port never began")
				s.run(2 * second)
				s.stallsAtMost(tcpRetry, flows)
			})
		})
	}
}

// What comes late would be out of order at a real Nebula, unless its replay window has passed it.
func TestUpgradeDuringADrainLetsNoStragglerIn(t *testing.T) {
	for after := 47 * ms; after < 57*ms; after += 2 * ms {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			withPair(t, true, func(s scene, a, b *sim.Host) {
				s.offListenPort(a, b)
				out, _ := s.links(a, b)
				s.onLastProbe(a, after, func() { out.Delay = 81 * ms })
				_, moved := s.Until(10*second, ms, func() bool { return a.Peer(b).LocalPort == sim.ListenPort })
				s.upgrade(a)
				s.run(second)
				late := b.PlaneStats().Drops[plane.DropLate]
				s.want(moved && late == 0, "moved: %t, and %d datagrams came late", moved, late)
			})
		})
	}
}

// Nothing has measured the old tunnel's path as it now is, as after crossed handshakes.
func TestNewTunnelOnAFasterPathWaitsForTheOld(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.offListenPort(a, b)[1].Stop()
		flows := []*sim.Flow{s.AddFlow(a, b, ms, 200)}
		out, _ := s.links(a, b)
		old := a.Peer(b).LocalIndex
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if h.Type == wire.TypeHandshake {
				out.Delay = 81 * ms
			}
			return h.Type != wire.TypeLighthouse // or the tunnel would return by itself
		}
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		s.Until(10*second, 10*ms, func() bool { return a.Peer(b).LocalIndex != old })
		s.want(a.Peer(b).LocalIndex != old && a.Peer(b).LocalPort == sim.ListenPort, "no new tunnel is on the listen port")
		s.run(second)
		s.nothingLost(flows)
	})
}

// relayToNebula adds two hosts, of which b plays Nebula, and their lighthouse and relay.
func (s scene) relayToNebula() (a, b, hub *sim.Host) {
	a, b, hub = s.AddHost("a"), s.AddHost("b"), s.AddHost("hub")
	b.Nebula = true
	for _, h := range []*sim.Host{a, b} {
		h.UseLighthouse(hub)
		h.UseRelay(hub)
	}
	s.manyPaths(ms)
	return a, b, hub
}

func TestTunnelThatLeavesASlowRelayLosesNothing(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		direct := false
		s.Net.Tap = func(d sim.Datagram) bool {
			byHub := d.From.Addr() == hub.Public || d.To.Addr() == hub.Public
			if direct && !byHub {
				out, _ := s.links(hub, b)
				out.Delay = 81 * ms
			}
			return direct || byHub
		}
		s.meet(a, b, 50*ms)
		s.run(5 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, ms, 200)}
		direct = true
		s.run(5 * second)
		s.want(a.Peer(b).Remote == b.Listen(), "the tunnel is not direct")
		s.nothingLost(flows)
	})
}

// Private addresses overlap, and any Nebula answers a probe.
func TestFailoverTakesNoAddressWhereAnotherNebulaAnswers(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		other := s.AddHost("other")
		other.Nebula = true
		remotes := &a.Config.StaticHosts[0].Remotes
		*remotes = append(*remotes, config.HostPort{Host: other.Public.String(), Port: sim.ListenPort})
		s.manyPaths(5 * ms)
		s.Net.Tap = func(d sim.Datagram) bool { return d.To.Addr() != other.Public }
		flows := s.talk(a, b)
		astray := 0
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if d.To.Addr() == other.Public && h.Type == wire.TypeData {
				astray++
			}
			if d.To.Addr() == other.Public || d.From.Addr() == other.Public {
				s.Net.Links[s.Net.LinkOf(d.From, d.To)].Delay = ms / 2
			}
			return d.From != a.Listen()
		}
		s.run(5 * second)
		s.want(astray == 0, "%d datagrams of data went to the other host: %+v", astray, a.Peer(b).Moves)
		s.stallsAtMost(600*ms, flows)
	})
}

func TestRelayKeepsOrderForNebulaWhileAHopMoves(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() == hub.Public || d.To.Addr() == hub.Public }
		s.meet(a, b, 50*ms)
		out, _ := s.links(a, hub)
		out.Delay = 21 * ms
		s.run(2 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, ms, 200)}
		s.AddFlow(a, hub, ms, 1200) // which opens lanes, so that the base moves to a faster path
		s.run(5 * second)
		s.want(a.Peer(hub).Lanes.Base.LocalPort != sim.ListenPort, "the base has not moved")
		s.nothingLost(flows)
	})
}
