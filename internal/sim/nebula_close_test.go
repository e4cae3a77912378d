package sim_test

import (
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// Nebula 1.10 would give up its relay if the close found it on the old tunnel, to which it may go back at either of its next two checks.
func TestRelayedNebulaIsSentNoCloseWhileItMayGoBack(t *testing.T) {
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
		closes := nebula.Stats().Counters.Rx.Close
		old := ours.Peer(nebula).LocalIndex
		ours.Reissue(dual)
		ours.Reload()
		_, renewed := s.Until(10*second, ms, func() bool { return ours.Peer(nebula).LocalIndex != old })
		s.want(renewed, "the tunnel was not renewed")
		s.run(15 * second)
		s.want(nebula.Stats().Counters.Rx.Close == closes, "Nebula was sent a close")
		s.run(45 * second)
		s.check(sim.Agree(ours, nebula))
	})
}
