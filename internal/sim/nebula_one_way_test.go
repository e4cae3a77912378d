package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
)

// relayedToNebula runs a scenario for a Laneway host and a Nebula that can use a relay. None has started.
func relayedToNebula(t *testing.T, scenario func(s scene, ours, nebula *sim.Host)) {
	eachSeed(t, func(s scene) {
		ours, nebula, hub := s.AddHost("ours"), s.AddHost("nebula"), s.AddHost("hub")
		nebula.Nebula = true
		for _, h := range []*sim.Host{ours, nebula} {
			h.UseLighthouse(hub)
			h.UseRelay(hub)
		}
		scenario(s, ours, nebula)
	})
}

// bar drops all that goes straight from one host to another.
func (s scene) bar(from, to *sim.Host) {
	s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != from.Public || d.To.Addr() != to.Public }
}

func TestNebulaIsNotDrawnToAPathThatWorksOneWay(t *testing.T) {
	relayedToNebula(t, func(s scene, ours, nebula *sim.Host) {
		s.bar(nebula, ours)
		s.WatchNebula()
		flows := s.meet(nebula, ours, second)
		s.run(50 * second)
		s.stallsAtMost(50*ms, flows)
		before := handshakes(ours)
		s.run(10 * time.Minute)
		s.stallsAtMost(50*ms, flows)
		s.want(handshakes(ours) == before, "%d handshakes", handshakes(ours)-before)
	})
}

func TestNebulaThatSendsNoRecvErrorsStillLeavesItsRelay(t *testing.T) {
	relayedToNebula(t, func(s scene, ours, nebula *sim.Host) {
		nebula.Config.Listen.SendRecvError = config.RecvErrorNever
		// Its own tests are kept out until we have sent it something, as by a NAT.
		s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, ours, nebula) }
		flows := s.meet(nebula, ours, second)
		s.run(10 * second)
		var called bool
		s.Net.Tap = func(d sim.Datagram) bool {
			called = called || direct(d, ours, nebula) && d.From.Addr() == ours.Public
			return called || !direct(d, ours, nebula) || d.From.Addr() == ours.Public
		}
		s.run(time.Minute)
		s.stallsAtMost(50*ms, flows)
		s.want(ours.Peer(nebula).Relay == netip.Addr{} && nebula.Peer(ours).Relay == netip.Addr{}, "the tunnel is still relayed")
	})
}

func direct(d sim.Datagram, a, b *sim.Host) bool {
	return d.From.Addr() == a.Public && d.To.Addr() == b.Public || d.From.Addr() == b.Public && d.To.Addr() == a.Public
}

// A stateless filter admits the listen port alone, and Nebula takes a reply's source for our address.
func TestNebulaIsLedBackFromAReplysPoolPort(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.startAll()
		const outage = 2500 * ms
		until := s.Now().Add(outage)
		s.Net.Tap = func(d sim.Datagram) bool {
			return (d.From != ours.Listen() || s.Now() >= until) && (d.To.Addr() != ours.Public || d.To == ours.Listen())
		}
		s.resume(outage+second, []*sim.Flow{s.AddFlow(nebula, ours, 100*ms, 100)})
	})
}

// Nebula's test shows only that its own direction works.
func TestNebulaDoesNotDrawUsToAPathThatWorksOneWay(t *testing.T) {
	relayedToNebula(t, func(s scene, ours, nebula *sim.Host) {
		s.bar(ours, nebula)
		flows := s.meet(ours, nebula, second)
		s.run(30 * second)
		s.stallsAtMost(50*ms, flows)
	})
}

// The direct copy of message 1 comes first, and the tunnel's first sealed packet is data.
func TestRenewalKeepsARelayedPairOffItsOneWayPath(t *testing.T) {
	relayedToNebula(t, func(s scene, a, b *sim.Host) {
		b.Nebula = false
		s.bar(a, b)
		s.nothingLost(s.meet(a, b, promise)[1:])
		flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 100), s.AddFlow(b, a, 10*ms, 100)}
		s.renew(b, a)
		s.run(5 * second)
		s.renew(a, b)
		s.run(5 * second)
		s.nothingLost(flows)
	})
}
