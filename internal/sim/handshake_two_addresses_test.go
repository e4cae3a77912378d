package sim_test

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// A caller does not know that two addresses are one host's. It sends on the tunnel whose reply it reads last.
func TestCallsToTwoAddressesOfAHostLoseNothingIfTheRepliesSwap(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		other := netip.MustParseAddr("10.1.200.1")
		b.Reissue(func(h *pkitest.Host) { h.Networks = append(h.Networks, other.String()+"/16") })
		a.Config.StaticHosts = append(a.Config.StaticHosts, config.StaticHost{Addr: other, Remotes: a.Config.StaticHosts[0].Remotes})
		s.startAll()
		var replies int
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); h.Type != wire.TypeHandshake || h.Counter != 2 {
				return true
			}
			if replies++; replies == 1 {
				s.After(2*ms, func() { s.Net.Send(d) })
			}
			return replies > 1
		}
		flows := []*sim.Flow{s.AddFlow(a, b, 5*ms, 100)}
		a.Do(func(m *mesh.Mesh, now mono.Time) { s.check(m.Connect(other, now)) })
		s.run(15 * second)
		s.want(handshakes(a) == 2, "%d handshakes", handshakes(a))
		s.check(sim.Agree(a, b))
		s.nothingLost(flows)
	})
}

func TestAnAddressGoesBackWhenItsLaterHolderLeaves(t *testing.T) {
	eachSeed(t, func(s scene) {
		lighthouse, caller, later, first := s.AddHost("lighthouse"), s.AddHost("caller"), s.AddHost("later"), s.AddHost("first") // a certificate lists its lowest address first
		later.Reissue(func(h *pkitest.Host) { h.Networks = append(h.Networks, first.Addr.String()+"/16") })
		for _, h := range []*sim.Host{caller, first, later} {
			h.UseLighthouse(lighthouse)
		}
		lighthouse.Start()
		for _, h := range []*sim.Host{caller, first, later} {
			h.Start()
			s.run(second)
		}
		later.Stop()
		s.run(second)
		flows := []*sim.Flow{s.AddFlow(caller, first, 10*ms, 100), s.AddFlow(lighthouse, first, 10*ms, 100)}
		s.run(second)
		s.nothingLost(flows)
		s.want(handshakes(lighthouse) == 0, "the lighthouse began %d handshakes", handshakes(lighthouse))
	})
}
