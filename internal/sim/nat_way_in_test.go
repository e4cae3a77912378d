package sim_test

import (
	"cmp"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
)

// killWaysIn lets an idle minute pass, and then drops all that is sent into the sessions which a client has used in it.
func (s scene) killWaysIn(client *sim.Host) {
	used := map[netip.AddrPort]bool{}
	s.Net.Tap = func(d sim.Datagram) bool {
		used[d.From] = true
		return true
	}
	s.run(time.Minute)
	s.Net.Tap = func(d sim.Datagram) bool { return d.To.Addr() != client.Public || !used[d.To] }
}

func TestIdleHostBehindANATFindsThatAllItsWaysInAreDead(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		s.killWaysIn(client)
		s.run(8 * second)
		s.resume(100*ms, []*sim.Flow{s.AddFlow(server, client, 20*ms, 100)})
	})
}

func TestWatchOfAWayInKeepsNoTunnelFromBeingDropped(t *testing.T) {
	for name, policy := range map[string]config.RecvErrorPolicy{"answered": config.RecvErrorAlways, "unanswered": config.RecvErrorNever} {
		t.Run(name, func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				server.Config.Listen.SendRecvError = policy
				server.Config.Tunnels = config.Tunnels{DropInactive: true, InactivityTimeout: time.Minute}
				s.introduce(client, server)
				s.run(2 * time.Minute)
				s.want(server.Peer(client).Peer == nil, "the idle tunnel remains")
			})
		})
	}
}

// None of the sessions that a whole search opens is of use.
func TestReceiverBehindANATGoesOnAfterItsSearchHasMissed(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		flow := s.AddFlow(server, client, 50*ms, 1200)
		s.run(3 * second)
		sessions := map[netip.AddrPort]int{}
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.To.Addr() == client.Public {
				return sessions[d.To] > 70
			}
			sessions[d.From] = cmp.Or(sessions[d.From], len(sessions)+1)
			return sessions[d.From] > 70
		}
		s.run(second)
		s.resume(time.Minute, []*sim.Flow{flow})
	})
}
