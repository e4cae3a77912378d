package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/uplink"
)

// refusingRoutes is a routing table that refuses every destination, and notes those asked about.
type refusingRoutes map[netip.AddrPort]bool

func (r refusingRoutes) LookUp(q uplink.Query) uplink.Route {
	r[q.To] = true
	return uplink.Route{}
}

func (refusingRoutes) Rules() uplink.Rules { return uplink.Rules{} }

// star starts a hub and its clients, which have no tunnels yet.
func (s scene) star(clients int) (*sim.Host, []*sim.Host) {
	hub := s.AddHost("hub")
	for i := range clients {
		h := s.AddHost(fmt.Sprint("client", i))
		h.Nebula = i%2 == 1
		h.Knows(hub)
		hub.Knows(h)
	}
	s.startAll()
	return hub, s.Hosts()[1:]
}

func TestRouteChangeReachesEveryTunnelButNotInOneTurn(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	hub, clients := s.star(200)
	setRoutes := func(router uplink.Router) {
		hub.Do(func(m *mesh.Mesh, now mono.Time) {
			cards := []uplink.Interface{{Name: "eth0", Index: 1, Addrs: []netip.Addr{hub.Public}, Carrier: true}}
			m.SetLinks(uplink.New(cards, router, hub.Config, netip.IPv4Unspecified()), now)
		})
	}
	setRoutes(defaultRoute{hub.Public})
	for _, h := range clients {
		hub.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(h.Addr, now)) })
	}
	s.run(second)
	for _, h := range clients { // which gives each path the local address that routes are looked up by
		hub.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.ChangeRemote(h.Addr, h.Listen(), now)) })
	}

	asked := refusingRoutes{}
	setRoutes(asked)
	s.want(len(asked) < len(clients)/2, "one turn asked the kernel about %d of %d peers", len(asked), len(clients))
	s.run(ms)
	for _, h := range clients {
		s.want(hub.Peer(h).Forbidden != "", "%s is still sent to", h.Name)
	}
}
