package sim_test

import (
	"testing"

	"laneway/internal/sim"
)

// Until it ends, a route that has other gateways goes on using it.
func TestTunnelToAReceiverThatHasGoneDeafEnds(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 1000)}
		s.run(3 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != a.Public }
		took, ended := s.Until(25*second, 100*ms, func() bool { return a.Peer(b).Peer == nil })
		s.want(ended, "the tunnel is still up")
		s.Log(took)
		s.Net.Tap = nil
		s.resume(promise, flows)
	})
}

func TestDeafPeerKeepsItsTunnelWhileItSendsData(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.introduce(a, b)
		s.AddFlow(a, b, 10*ms, 1000)
		b.Config.Timers.PendingDeletion = 60 * second
		b.Reload()
		back := []*sim.Flow{s.AddFlow(b, a, 3*second, 100)}
		s.run(3 * second)
		s.Net.Tap = func(d sim.Datagram) bool { return d.From.Addr() != a.Public }
		s.run(30 * second)
		s.nothingLost(back)
	})
}
