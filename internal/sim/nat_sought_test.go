package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/sim"
)

// between reports whether a datagram goes from one host's listen port to another host.
func between(d sim.Datagram, from, to *sim.Host) bool {
	return d.From == from.Listen() && d.To.Addr() == to.Public
}

// The query that would have the client open another path is lost too.
func TestIdlePathIntoANATIsLeftThoughThatToTheLighthouseIsDead(t *testing.T) {
	for _, nebula := range []bool{false, true} {
		t.Run(fmt.Sprint("nebula lighthouse=", nebula), func(t *testing.T) {
			eachShelter(t, func(s scene, server, client *sim.Host) {
				hub := s.AddHost("hub")
				hub.Nebula = nebula
				server.UseLighthouse(hub)
				client.UseLighthouse(hub)
				s.introduce(client, server)
				s.run(time.Minute)
				way := server.Peer(client).Remote
				s.Net.Tap = func(d sim.Datagram) bool {
					return !between(d, server, hub) && (d.From != server.Listen() || d.To != way)
				}
				s.resume(promise, []*sim.Flow{s.AddFlow(server, client, 200*ms, 100)})
			})
		})
	}
}

// The lighthouse names the far host, but the dead path is the relay's. The relay's own query is kept out, so that it cannot help.
func TestIdlePathFromARelayIntoANATIsLeft(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, relay, a, b := s.AddHost("hub"), s.AddHost("relay"), s.AddHost("a"), s.AddHost("b")
		relay.UseLighthouse(hub)
		for _, h := range []*sim.Host{a, b} {
			h.UseLighthouse(hub)
			h.UseRelay(relay)
			s.shelter(h, sim.SymmetricNAT)
			h.Config.Punchy.Respond = true
		}
		s.introduce(a, b)
		s.run(time.Minute)
		way := relay.Peer(b).Remote
		s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, relay, hub) && (d.From != relay.Listen() || d.To != way) }
		s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 200*ms, 100)})
	})
}
