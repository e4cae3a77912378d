package sim_test

import (
	"testing"

	"github.com/slackhq/nebula/cert"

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
