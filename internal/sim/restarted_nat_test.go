package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
)

// With no lighthouse, only the receiver can tell the sender of its new mapping. In the longer outages the sender drops the tunnel.
func TestReceiverBehindARestartedNATGetsItsStreamBack(t *testing.T) {
	for _, outage := range []time.Duration{3 * second, 8 * second, 12 * second, 60 * second} {
		t.Run(outage.String(), func(t *testing.T) {
			eachSeed(t, func(s scene) {
				server, client := s.AddHost("server"), s.AddHost("client")
				client.Knows(server)
				s.shelter(client, sim.SymmetricNAT)
				s.introduce(client, server)
				flows := []*sim.Flow{s.AddFlow(server, client, 50*ms, 1200)}
				s.run(5 * second)
				s.Net.Tap = func(sim.Datagram) bool { return false }
				s.run(outage)
				client.SetNAT(sim.SymmetricNAT)
				s.Net.Tap = nil
				s.run(10 * second)
				s.stallsAtMost(outage+3*second, flows)
			})
		})
	}
}
