package sim_test

import (
	"cmp"
	"net/netip"
	"testing"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// defaultRoute is a routing table with one entry, by two links.
type defaultRoute struct{ source netip.Addr }

func (r defaultRoute) LookUp(q uplink.Query) uplink.Route {
	return uplink.Route{Links: []int{1, 2}, Source: cmp.Or(q.Source, r.source)}
}

func (defaultRoute) Rules() uplink.Rules { return uplink.Rules{} }

// Only a packet on the peer's primary path shows where our reply arrived. Those are lost here, so lane data confirms the tunnel.
func TestAnsweredRenewalDoesNotBeginOnAnAddressThatOnlySends(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		other := netip.MustParseAddr("198.19.0.1")
		s.startAll()
		a.Do(func(m *mesh.Mesh, now mono.Time) {
			cards := []uplink.Interface{
				{Name: "eth0", Index: 1, Addrs: []netip.Addr{a.Public}, Carrier: true},
				{Name: "eth1", Index: 2, Addrs: []netip.Addr{other}, Carrier: true},
			}
			m.SetLinks(uplink.New(cards, defaultRoute{a.Public}, a.Config, netip.IPv4Unspecified()), now)
		})
		s.AddFlow(a, b, 10*ms, 1000)
		s.run(second)
		s.AddFlow(b, a, 10*ms, 1000)
		s.run(second)

		// From now on, a is reached only at its other address, and sends each message 1 from there too.
		var passing, renewing bool
		pass := func(d sim.Datagram) {
			passing = true
			s.Net.Send(d)
			passing = false
		}
		s.Net.Tap = func(d sim.Datagram) bool {
			h, _ := wire.ParseHeader(d.Data)
			switch {
			case passing:
			case d.To.Addr() == other:
				d.To = a.Port(d.To.Port())
				pass(d)
				return false
			case d.To.Addr() == a.Public:
				return false
			case h.Type == wire.TypeHandshake:
				d.From = netip.AddrPortFrom(other, d.From.Port())
				s.After(ms, func() { pass(d) })
			case renewing && h.Type != wire.TypeLaneData:
				return h.Reserved&wire.FlagAway != 0
			}
			return true
		}
		s.run(5 * second)
		s.want(b.Peer(a).Remote.Addr() == other, "the first tunnel is on %v", b.Peer(a).Remote)

		during, old := []*sim.Flow{s.AddFlow(b, a, ms, 100)}, b.Peer(a).LocalIndex
		before := b.Stats().Counters.Answered
		a.Reissue(func(*pkitest.Host) {})
		a.Reload()
		_, renewing = s.Until(10*second, ms/4, func() bool { return b.Stats().Counters.Answered > before })
		_, renewed := s.Until(second, ms/4, func() bool { return b.Peer(a).LocalIndex != old })
		renewing = false
		s.want(renewed, "the tunnel was not replaced")
		s.want(b.Peer(a).Remote.Addr() == other, "the new tunnel began on %v", b.Peer(a).Remote)
		s.run(3 * second)
		s.nothingLost(during)
	})
}
