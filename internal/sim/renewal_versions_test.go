package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// Only version 2 certifies IPv6 addresses.
func TestHigherVersionIsAskedForAgainAfterALostHandshake(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Reissue(func(h *pkitest.Host) { h.Versions = []cert.Version{cert.Version1, cert.Version2} })
		s.talk(a, b)
		s.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			return err != nil || h.Type != wire.TypeHandshake
		}
		s.run(10 * second)
		s.want(b.Peer(a).Peer.Cert.Version() == cert.Version1, "the tunnel is version 2 already")
		s.Net.Tap = nil
		s.run(15 * second)
		s.want(b.Peer(a).Peer.Cert.Version() == cert.Version2, "the tunnel is still version 1")
	})
}

func TestPeerThatRenewsByVersionOneIsCalledByTwoAtOnce(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		dual := func(h *sim.Host, v6 string) {
			h.Reissue(func(c *pkitest.Host) {
				c.Versions, c.Networks = []cert.Version{cert.Version1, cert.Version2}, append(c.Networks, v6)
			})
		}
		dual(a, "fd00::1/64")
		a.Material.InitiatingVersion = cert.Version2
		dual(b, "fd00::2/64")
		s.nothingLost(s.talk(a, b))
		flow := s.AddFlow(b, a, second, 100)
		s.run(60 * second)
		flow.Stop()
		old := a.Peer(b).Peer
		s.want(len(old.Addrs) == 2, "the tunnel has the addresses %v", old.Addrs)
		// The simulated Nebula renews by its tunnel's version, so a restart stands in.
		b.Kill()
		b.Start()
		s.AddFlow(b, a, second, 100)
		_, renewed := s.Until(second, ms/10, func() bool { return len(a.Peer(b).Peer.Addrs) == 1 })
		s.want(renewed, "there was no renewal by version 1")
		s.run(100 * ms)
		s.want(len(a.Peer(b).Peer.Addrs) == 2, "the second address is still lost")
	})
}

// The lower address's tunnel is kept, whose certificates lack the address that the other host has called.
func TestCallForAnIPv6AddressOutlivesACrossingByVersionOne(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		for i, h := range []*sim.Host{a, b} {
			h.Reissue(func(c *pkitest.Host) {
				c.Versions, c.Networks = []cert.Version{cert.Version1, cert.Version2}, append(c.Networks, fmt.Sprintf("fd00::%d/64", i+1))
			})
		}
		v6 := netip.MustParseAddr("fd00::1")
		b.Config.StaticHosts = append(b.Config.StaticHosts, config.StaticHost{Addr: v6, Remotes: b.Config.StaticHosts[0].Remotes})
		s.Net.SetAll(sim.Link{Delay: 20 * ms})
		s.startAll()
		a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(b.Addr, now)) })
		s.run(30 * ms)
		b.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(v6, now)) })
		s.run(300 * ms)
		s.want(len(b.Peer(a).Peer.Addrs) == 2 && len(a.Peer(b).Peer.Addrs) == 2, "the IPv6 address has no tunnel")
	})
}
