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
		s.want(len(sessions) > 0 && len(sessions) <= 40, "the stream took %d of the NAT's sessions", len(sessions))
	})
}

// The pair needs four searches to succeed, two of them into a NAT.
func TestRelayedPairBehindNATsFindsTheOneSoundPath(t *testing.T) {
	const batches, runs, mostMisses = 4, 40, 4 // one batch often has no miss to show
	for batch := range uint64(batches) {
		misses := 0
		for run := range uint64(runs) {
			if !newScene(t, 1+batch*runs+run).relayedPairFindsTheOneSoundPath() {
				misses++
			}
		}
		var symptom error
		if misses > 0 {
			symptom = fmt.Errorf("%d pairs of %d still lost packets after %v", misses, runs, promise)
		}
		if misses > mostMisses {
			t.Error(symptom)
		}
		knownbug.Sometimes(t, "most-paths-lossy", symptom)
	}
}

func (s scene) relayedPairFindsTheOneSoundPath() bool {
	a, b, _ := s.addRelayedPair()
	s.meet(a, b, second)
	s.run(5 * second)
	for _, i := range s.Rand.Perm(len(s.Net.Links))[1:] {
		s.Net.Links[i].Loss = 0.3
	}
	s.run(promise)
	out, back := s.AddFlow(a, b, 10*ms, 1000), s.AddFlow(b, a, 10*ms, 1000)
	s.run(second)
	return out.Lost() <= 1 && back.Lost() <= 1 // one is on its way
}
