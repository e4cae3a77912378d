package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// eachCaller runs a scenario with a server, and each kind of client that the server's config does not name. Neither has started.
func eachCaller(t *testing.T, scenario func(s scene, server, client *sim.Host)) {
	eachPair(t, func(s scene, server, client *sim.Host) {
		server.Config.StaticHosts, server.Config.Lanes = nil, client.Config.Lanes
		scenario(s, server, client)
	})
}

// greet has a client send a server a few packets, of which none may be lost.
func (s scene) greet(client, server *sim.Host) {
	s.Helper()
	flows := []*sim.Flow{s.AddFlow(client, server, 100*ms, 100)}
	s.run(second)
	s.nothingLost(flows)
}

func TestServerForgetsAClientThatVanishes(t *testing.T) {
	for idle, limit := range map[time.Duration]time.Duration{20 * second: 6 * time.Minute, 30 * time.Minute: 14 * time.Minute} {
		t.Run(fmt.Sprint("after ", idle), func(t *testing.T) {
			eachCaller(t, func(s scene, server, client *sim.Host) {
				s.startAll()
				s.greet(client, server)
				s.run(idle)
				client.Kill()
				s.run(limit)
				s.want(server.Stats().Tables.Tunnels == 0, "the tunnel is still there")
			})
		})
	}
}

func TestIdleClientKeepsItsTunnelForAFewPollsAnHour(t *testing.T) {
	eachCaller(t, func(s scene, server, client *sim.Host) {
		if !client.Nebula { // whose NAT lets no poll in
			client.SetNAT(sim.PreservingNAT)
			client.SetNATTimeout(30 * second)
		}
		s.startAll()
		s.greet(client, server)
		s.run(time.Minute)
		tests := s.record(wire.TypeTest)
		s.run(time.Hour)
		s.want(len(*tests) <= 30, "%d tests and replies in an hour", len(*tests))
		s.greet(client, server)
		s.want(handshakes(server, client) == 1, "the idle hour cost a handshake")
	})
}

func TestPollsLetAClientDropAnInactiveTunnel(t *testing.T) {
	eachCaller(t, func(s scene, server, client *sim.Host) {
		client.Config.Tunnels.DropInactive = true
		s.startAll()
		s.greet(client, server)
		s.run(15 * time.Minute)
		s.want(server.Stats().Tables.Tunnels+client.Stats().Tables.Tunnels == 0, "the tunnel is still there")
	})
}

func TestAddressThatReturnsWithANewKeyWorksAtOnce(t *testing.T) {
	for _, away := range []time.Duration{0, 10 * second, 4 * time.Minute} {
		t.Run(fmt.Sprint("after ", away), func(t *testing.T) {
			eachCaller(t, func(s scene, server, client *sim.Host) {
				s.startAll()
				s.greet(client, server)
				s.greet(server, client)
				client.Kill()
				s.run(away)
				client.Reissue(func(h *pkitest.Host) { h.Name = "successor" })
				client.Move(client.Public.Next())
				client.Start()
				flows := []*sim.Flow{s.AddFlow(client, server, 10*ms, 100)}
				s.run(50 * ms)
				flows = append(flows, s.AddFlow(server, client, 10*ms, 100))
				s.run(10 * second)
				s.stallsAtMost(400*ms, flows) // a Nebula's tunnel that has just had data is drained first
				s.nothingLost(flows)
			})
		})
	}
}
