package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

// offTheListenPath returns a pair that has left the dead path from the client's listen port.
// The client's NAT has given the lighthouse a lower port than the server.
func (s scene) offTheListenPath() (server, client *sim.Host) {
	server, client = s.AddHost("server"), s.AddHost("client")
	hub := s.AddHost("hub")
	server.UseLighthouse(hub)
	client.UseLighthouse(hub)
	s.shelter(client, sim.SymmetricNAT)
	s.introduce(server, client) // which only asks the lighthouse
	flows := []*sim.Flow{s.AddFlow(server, client, 20*ms, 100), s.AddFlow(client, server, 20*ms, 100)}
	s.run(second)
	mapped := server.Peer(client).Remote
	s.Net.Tap = func(d sim.Datagram) bool { return d.From != mapped || d.To != server.Port(sim.ListenPort) }
	s.run(3 * second)
	for _, f := range flows {
		f.Stop()
	}
	return server, client
}

func TestRenewalAnsweredFromThePoolKeepsItsPortAtANAT(t *testing.T) {
	for _, idle := range []bool{false, true} {
		t.Run(fmt.Sprint("idle=", idle), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				server, client := s.offTheListenPath()
				if idle {
					s.run(3 * second)
					s.renew(server, client)
				}
				flows := []*sim.Flow{s.AddFlow(server, client, 20*ms, 100)}
				if !idle {
					flows = append(flows, s.AddFlow(client, server, 20*ms, 100))
					s.renew(server, client)
				}
				s.run(3 * second)
				s.nothingLost(flows)
			})
		})
	}
}

func TestRenewalFromANewMappingKeepsTheWayBackThatWorks(t *testing.T) {
	eachSeed(t, func(s scene) {
		server, client := s.offTheListenPath()
		flows := []*sim.Flow{s.AddFlow(server, client, 20*ms, 100), s.AddFlow(client, server, 20*ms, 100)}
		var deaf netip.AddrPort // the first that message 1 gets through from
		passes := s.Net.Tap
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			if h.Type == wire.TypeHandshake && h.Counter == 1 && d.To == server.Listen() && passes(d) && !deaf.IsValid() {
				deaf = d.From
			}
			return passes(d) && (d.To != deaf || h.Type == wire.TypeHandshake)
		}
		s.renew(client, server)
		s.run(3 * second)
		s.nothingLost(flows)
	})
}

func TestCallToACrashedHostKeepsItsPortAtANAT(t *testing.T) {
	eachSeed(t, func(s scene) {
		server, client := s.offTheListenPath()
		s.AddFlow(server, client, 20*ms, 100)
		s.run(second)
		old := server.Peer(client)
		client.Kill()
		s.run(100 * ms)
		client.Start()
		_, replaced := s.Until(10*second, 10*ms, func() bool { return server.Peer(client).LocalIndex != old.LocalIndex })
		s.want(replaced, "the server kept its tunnel")
		remote := server.Peer(client).Remote
		s.want(remote == old.Remote, "the new tunnel goes to %v, and only %v is open", remote, old.Remote)
		flow := s.AddFlow(server, client, 20*ms, 100)
		s.run(2 * promise)
		s.check(overdue(flow))
	})
}
