package sim_test

import (
	"fmt"
	"testing"

	"laneway/internal/sim"
)

// One datagram each way needs no report, so the server presumes that its reply has arrived.
func TestLongRepliesToRareRequestsFitANarrowPath(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Delay: 2 * ms, MaxSize: 1000})
		client, server := s.AddHost("client"), s.AddHost("server")
		client.Knows(server)
		s.introduce(client, server)
		requests, replies := s.AddFlow(client, server, second, 40), s.AddFlow(server, client, second, 1200)
		replies.Stop()
		requests.Stop()
		for range 20 {
			requests.Send()
			s.run(3 * ms)
			replies.Send()
			s.run(second)
		}
		s.want(replies.Lost() <= 3, "%d of %d replies were lost", replies.Lost(), replies.Sent)
	})
}

// The searches' first rounds take all the budget.
func TestNarrowPathsToManyPeersAreAllFitted(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Net.SetAll(sim.Link{Delay: ms, MaxSize: 1100})
		hub := s.AddHost("hub")
		for i := range 100 {
			hub.Knows(s.AddHost(fmt.Sprint("h", i)))
		}
		s.startAll()
		for _, h := range s.Hosts()[1:] {
			s.AddFlow(hub, h, 1000*second, 100)
		}
		s.run(2 * second)
		var flows []*sim.Flow
		for _, h := range s.Hosts()[1:] {
			flows = append(flows, s.AddFlow(hub, h, 200*ms, 1200))
		}
		s.resume(10*second, flows)
	})
}
