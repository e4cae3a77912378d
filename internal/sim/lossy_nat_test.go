package sim_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// No path is better than another, so searches for one keep coming.
func TestLightStreamOnLossyPathsTakesFewNATSessions(t *testing.T) {
	eachSeed(t, func(s scene) {
		server, client := s.AddHost("server"), s.AddHost("client")
		client.Knows(server)
		s.shelter(client, sim.PreservingNAT)
		s.introduce(client, server)
		s.Net.SetAll(sim.Link{Delay: 5 * ms, Loss: 0.05})
		sessions := map[[2]netip.AddrPort]bool{}
		s.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() == client.Public {
				sessions[[2]netip.AddrPort{d.From, d.To}] = true
			}
			return true
		}
		s.AddFlow(server, client, 50*ms, 1200)
		s.run(45 * second)
		s.want(len(sessions) > 0, "the client sent nothing")
		var symptom error
		if len(sessions) > 40 {
			symptom = fmt.Errorf("the stream took %d of the NAT's sessions", len(sessions))
		}
		knownbug.Sometimes(s, "lossy-network-fills-a-nat", symptom)
	})
}
