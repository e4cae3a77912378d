package sim_test

import (
	"testing"

	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// What a fast path had in flight, and in the sender's queue, takes a slow one seconds to carry.
func TestTransfersFailOverToMuchSlowerPaths(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Rate: 2e6, Delay: 20 * ms, Queue: 30 * ms})
		fast := s.Net.Links[:4]
		for i := range fast {
			fast[i].Rate = 60e6
		}
		s.startAll()
		var transfers []*sim.Transfer
		for _, algorithm := range []tcp.Algorithm{tcp.CUBIC, tcp.BBR, tcp.CUBIC, tcp.BBR} {
			transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{Algorithm: algorithm}))
		}
		s.run(5 * second)
		for i := range fast {
			fast[i].Dead = true
		}
		s.run(10 * second)
		for i, tr := range transfers {
			stall := tr.Stall()
			s.want(stall < promise, "transfer %d stalled for %v", i, stall)
			s.Logf("stall %.3f", stall.Seconds())
		}
	})
}
