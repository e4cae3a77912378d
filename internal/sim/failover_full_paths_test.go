package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// The flows of a dead path join queues that others keep full, where TCP's retries are easily lost.
func TestTransfersOnFullPathsOutliveThreeDeadOnes(t *testing.T) {
	eachAlgorithm(t, func(t *testing.T, algorithm tcp.Algorithm) {
		withPair(t, false, func(s scene, a, b *sim.Host) {
			s.Net.SetAll(sim.Link{Rate: 10e6, Delay: ms, Queue: 30 * ms})
			s.startAll()
			var transfers []*sim.Transfer
			for range 32 {
				transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{Algorithm: algorithm}))
			}
			longestStall := func() (longest time.Duration) {
				for _, tr := range transfers {
					longest = max(longest, tr.Stall())
				}
				return longest
			}
			s.run(4 * second)
			s.Logf("with no fault, stalled for %v", longestStall())
			for fault := range 6 {
				dead := s.Rand.Perm(len(s.Net.Links))[:1+fault%3]
				for _, link := range dead {
					s.Net.Links[link].Dead = true
				}
				s.run(promise + 2*second)
				for _, link := range dead {
					s.Net.Links[link].Dead = false
				}
				s.run(2 * second)
				stall := longestStall()
				s.want(stall <= promise, "with paths %v dead, a transfer stalled for %v", dead, stall)
				s.Logf("stalled for %v", stall)
			}
		})
	})
}

// A host that loses a link moves at once, with no search, and so does its peer. A SYN would wait a second for its retry.
func TestSYNToAnAddressThatThePeerHasLeftIsSentAgain(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open = config.OpenOnDemand
		s.talk(a, b)
		b.Move(netip.MustParseAddr("203.0.113.7"))
		done := false
		s.AddTransfer(a, b, sim.TransferOptions{Size: 100, Done: func() { done = true }})
		took, _ := s.Until(promise, 10*ms, func() bool { return done })
		s.want(took < synRTO, "the transfer took %v", took)
	})
}
