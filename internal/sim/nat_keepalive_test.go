package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestOnlyIdleHostsThatAreFilteredSendKeepalives(t *testing.T) {
	for name, test := range map[string]struct {
		nat          sim.NATKind
		busy, nebula bool
		least, most  int
	}{
		"open": {nat: sim.NoNAT}, "busy": {nat: sim.RandomNAT, busy: true}, "to a Nebula": {nat: sim.RandomNAT, nebula: true},
		"idle": {nat: sim.RandomNAT, least: 60, most: 80},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				hub, client := s.AddHost("hub"), s.AddHost("client")
				hub.Nebula = test.nebula
				client.UseLighthouse(hub)
				s.shelter(client, test.nat)
				s.startAll()
				if test.busy {
					s.AddCalls(client, hub, second, sim.Route{})
				}
				s.run(15 * second)
				seen := s.record(wire.TypeKeepalive)
				s.run(time.Minute)
				s.want(len(*seen) >= test.least && len(*seen) <= test.most, "%d keepalives and replies in a minute", len(*seen))
			})
		})
	}
}

// The host sees its own address reflected, so only a test shows that it is filtered.
func TestIdlePathIntoAStatefulFirewallIsLeft(t *testing.T) {
	eachSeed(t, func(s scene) {
		server, client := s.AddHost("server"), s.AddHost("client")
		client.Knows(server)
		s.shelter(client, sim.NoNAT)
		opened, dead := map[[2]netip.AddrPort]bool{}, false
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.To.Addr() != client.Public {
				opened[[2]netip.AddrPort{d.To, d.From}] = true
				return true
			}
			return opened[[2]netip.AddrPort{d.From, d.To}] && (!dead || d.From != server.Listen() || d.To != client.Listen())
		}
		s.introduce(client, server)
		s.run(time.Minute + s.upTo(2*second))
		dead = true
		s.resume(promise, []*sim.Flow{s.AddFlow(server, client, 200*ms, 100)})
	})
}

func TestKeepalivesDoNotKeepAnInactiveTunnel(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		server.Config.Tunnels = config.Tunnels{DropInactive: true, InactivityTimeout: time.Minute}
		s.introduce(client, server)
		s.run(75 * second)
		s.want(server.Peer(client).Peer == nil, "the tunnel is still there")
	})
}

func TestPausedLighthouseIsSearchedForNarrowly(t *testing.T) {
	eachShelter(t, func(s scene, hub, client *sim.Host) {
		s.introduce(client, hub)
		s.run(time.Minute + s.upTo(2*second))
		before, probes := handshakes(hub, client), s.heard(hub)
		hub.Pause(3 * second)
		s.run(10 * second)
		s.want(client.NATSessions() <= 10 && probes[wire.TypeLaneControl] <= 20, "the pause cost %d sessions, and drew %v", client.NATSessions(), probes)
		s.want(handshakes(hub, client) == before, "the tunnel was made again")
	})
}

func TestLighthouseLearnsOfAnAddressThatChangedInAnOutage(t *testing.T) {
	eachSeed(t, func(s scene) {
		_, client, hub := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		client.Config.Lighthouse.Interval = time.Hour
		s.startAll()
		s.run(10*second + s.upTo(2*second))
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(s.upTo(40 * second))
		client.Move(netip.MustParseAddr("203.0.113.77"))
		s.Net.Tap = nil
		s.run(promise)
		s.want(hub.Peer(client).Remote.Addr() == client.Public, "the lighthouse has the host at %v", hub.Peer(client).Remote)
	})
}

func TestStreamBetweenTwoNATsResumesAfterAnOutageThatRenumbersItsReceiver(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.twoNATs()
		b.Config.Lighthouse.Interval = time.Hour
		b.Reload()
		flow := s.AddFlow(a, b, 50*ms, 100)
		s.run(9 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != b.Public && d.To.Addr() != b.Public }
		s.run(20*second + s.upTo(20*second))
		b.Move(netip.MustParseAddr("203.0.113.77"))
		s.Net.Tap = nil
		s.resume(promise, []*sim.Flow{flow})
	})
}

// A keepalive is not authenticated, so its source must not be sent to.
func TestKeepaliveIsAnsweredOnlyWhereItsTunnelLeads(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		seen := s.record(wire.TypeKeepalive)
		s.run(10 * second)
		copied := (*seen)[0]
		copied.From = netip.MustParseAddrPort("203.0.113.77:7")
		s.Net.Tap = func(d sim.Datagram) bool {
			s.want(d.To != copied.From, "the stranger was sent %x", d.Data)
			return true
		}
		s.Net.Send(copied)
		s.run(second)
	})
}
