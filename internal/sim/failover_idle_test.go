package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// Nothing that the server sends arrives, so it cannot ask for another opening.
func TestIdlePathIntoANATIsLeftWithNoLighthouse(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		s.run(time.Minute)
		out, _ := s.links(server, client)
		s.cut(server, client, out)
		flow := s.AddFlow(server, client, 200*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

func TestIdlePathIntoANATIsLeftAfterItsAddressHasChanged(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		client.UseLighthouse(server) // so that a report moves the tunnel, and no search shows other paths
		s.introduce(client, server)
		s.run(time.Minute)
		client.Move(netip.MustParseAddr("203.0.113.77"))
		s.run(time.Minute)
		dead := server.Peer(client).Remote
		s.want(dead.Addr() == client.Public, "the tunnel has not roamed")
		s.Net.Tap = func(d sim.Datagram) bool { return d.To != dead }
		flow := s.AddFlow(server, client, 200*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

func TestIdlePathIntoANATIsLeftThoughTheLighthousesIsDeadToo(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		hub := s.AddHost("hub")
		server.UseLighthouse(hub)
		client.UseLighthouse(hub)
		s.introduce(client, server)
		s.run(time.Minute)
		for _, from := range []*sim.Host{server, hub} {
			in, _ := s.links(from, client)
			in.Dead = true
		}
		flow := s.AddFlow(server, client, 200*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

func TestIdlePathsIntoANATAreLeftThoughAllAreDead(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		s.run(time.Minute)
		s.killAllButOne(server, client)
		flow := s.AddFlow(server, client, 200*ms, 100)
		s.run(2 * promise)
		knownbug.Sometimes(s, "nat-with-no-way-to-ask", overdue(flow))
	})
}

// Neither host knows that the other is searching too.
func TestTwoNATsLeaveADeadPathWithNoLighthouse(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.AddFlow(b, a, 20*ms, 100)
		s.run(promise)
		s.check(overdue(flow))
		s.Net.Tap = func(d sim.Datagram) bool {
			return direct(d, a, b) && (d.From.Port() != sim.ListenPort || d.To.Port() != sim.ListenPort)
		}
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

// Neither host can tell the other any longer which ports it has opened.
func TestTwoNATsLeaveAPathThatIsDeadBothWays(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		flow := s.AddFlow(a, b, 50*ms, 1200)
		s.run(3 * second)
		s.Net.Tap = func(d sim.Datagram) bool {
			return !direct(d, a, b) || d.From.Port() != sim.ListenPort || d.To.Port() != sim.ListenPort
		}
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

// Nebula has one port and one path, and we hear nothing of its packets.
func TestNebulaSpeaksFirstOnAPathThatDiedWhileIdle(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.introduce(ours, nebula)
		s.run(time.Minute + s.upTo(2*second))
		_, back := s.links(ours, nebula)
		back.Dead = true
		flow := s.AddFlow(nebula, ours, 200*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}

// The search is narrow, since a silent peer with little traffic is more often a slow one.
func TestLightTrafficToNebulaFindsTheLastPath(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.introduce(ours, nebula)
		flow := s.AddFlow(ours, nebula, 200*ms, 100)
		s.run(3 * second)
		s.killAllButOne(ours, nebula)
		s.run(2 * promise)
		knownbug.Sometimes(s, "failover-with-nebula-over-3-s", overdue(flow))
	})
}

func TestTwoNATsLeaveAPathThatDiesDuringAnOutage(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		flow := s.AddFlow(a, b, 20*ms, 100)
		s.AddFlow(b, a, 20*ms, 100)
		s.run(promise)
		back := s.Elapsed() + 2*second
		s.Net.Tap = func(d sim.Datagram) bool {
			cut := s.Elapsed() < back && (d.From.Addr() == b.Public || d.To.Addr() == b.Public)
			return !cut && (!direct(d, a, b) || d.From.Port() != sim.ListenPort || d.To.Port() != sim.ListenPort)
		}
		s.run(2 * second)
		s.check(overdue(flow))
		later := s.AddFlow(a, b, 20*ms, 100)
		s.run(2 * promise)
		s.check(overdue(later))
	})
}
