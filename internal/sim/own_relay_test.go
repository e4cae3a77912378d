package sim_test

import (
	"testing"

	"laneway/internal/sim"
)

// Only a handshake's retries take other ports, and only its first few are quick.
func TestOwnRelayIsSoonReachedPastADeadPathAfterASlowLighthouse(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, _, sheltered := s.uncalledRelay(sim.NoNAT)
		beacon := s.Hosts()[0]
		sheltered.Stop()
		s.run(second)
		back := s.Elapsed() + 2*second
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() != sheltered.Public {
				return true
			}
			return s.Elapsed() >= back && (d.To.Addr() != relay.Public || d.From != sheltered.Listen())
		}
		sheltered.Start()
		s.Until(5*second, 10*ms, func() bool { return sheltered.Peer(beacon).Tunnels > 0 })
		took, _ := s.Until(20*second, 10*ms, func() bool { return sheltered.Peer(relay).Tunnels > 0 })
		s.want(took <= second, "the tunnel to the relay took %v more", took)
	})
}
