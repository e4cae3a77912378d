package sim_test

import (
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// The simulated Nebula keeps its relay, so it is muted here, once what it sent before our close has come late.
func TestRelayedNebulaThatOurCloseStrandsIsCalledThoughItWasHeardLate(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, nebula, ours := s.AddHost("hub"), s.AddHost("nebula"), s.AddHost("ours")
		nebula.Nebula = true
		dual := func(c *pkitest.Host) {
			c.Versions, c.Networks = []cert.Version{cert.Version2}, append(c.Networks, "fd00::1/64")
		}
		ours.Reissue(dual)
		shelterBehind(hub, nebula, ours)
		s.startAll()
		s.resume(promise, []*sim.Flow{s.AddFlow(nebula, ours, 10*ms, 100)})
		s.run(10 * second)
		closes := ours.Stats().Counters.Tx.Close
		old := ours.Peer(nebula).LocalIndex
		ours.Reissue(dual)
		ours.Reload()
		_, closed := s.Until(10*second, ms, func() bool {
			return ours.Peer(nebula).LocalIndex != old && ours.Stats().Counters.Tx.Close > closes
		})
		s.want(closed, "the old tunnel was not closed")
		s.run(150 * ms)
		s.Net.Tap = func(d sim.Datagram) bool {
			h, err := wire.ParseHeader(d.Data)
			return err != nil || d.From.Addr() != nebula.Public || h.Type != wire.TypeData
		}
		before := handshakes(ours)
		s.run(500 * ms)
		s.want(handshakes(ours) > before, "Nebula was not called")
	})
}
