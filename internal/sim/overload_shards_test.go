package sim_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/sim"
)

// The hub stops often, so that its shards have enough to be run side by side. What they may not do then must still get done.
func TestShardedHubFailsOverAndOpensLanes(t *testing.T) {
	t.Parallel()
	const peers, pulling = 1400, 8
	s, fans := newScene(t, max(*oneSeed, 1)), 0
	c := s.crowd(peers, func(h *sim.Host, isHub bool) {
		h.Fan = func(n int, run func(int)) {
			before := h.Stats()
			for i := range n {
				run(n - 1 - i)
			}
			after := h.Stats()
			s.want(after.Lanes.PendingHandshakes == before.Lanes.PendingHandshakes, "a shard began a lane's handshake beside others")
			fans++
		}
	})
	var answers []*sim.Flow
	for i, h := range c.peers {
		if i%2 == 0 { // so that the hub is the initiator of half
			answers = append(answers, s.AddCalls(h, c.hub, second, sim.Route{}).Answers)
		} else {
			answers = append(answers, s.AddCalls(c.hub, h, second, sim.Route{}).Answers)
		}
		s.run(second / peers)
	}
	s.run(3 * second)
	for i := range 80 {
		s.After(time.Duration(i)*100*ms, func() { c.hub.Pause(80 * ms) })
	}
	s.Net.SetAll(sim.Link{Delay: ms / 2, Rate: serverPathRate, Queue: 40 * ms})
	s.Net.Links[0].Dead = true
	s.run(promise)
	s.stallsAtMost(promise, answers)

	last, done := c.peers[peers-pulling:], 0
	for i, h := range last {
		ends := []*sim.Host{c.hub, h}
		if i < pulling/2 {
			slices.Reverse(ends)
		}
		s.AddTransfer(ends[0], ends[1], sim.TransferOptions{Size: 1 << 20, Done: func() { done++ }})
	}
	s.run(5 * second)
	bare := slices.ContainsFunc(last, func(h *sim.Host) bool { return c.hub.LanesUp(h) == 0 })
	s.want(done == pulling && !bare, "%d of %d transfers ended, and some have no lanes: %t", done, pulling, bare)
	s.want(fans > 50, "shards ran side by side only %d times", fans)
}
