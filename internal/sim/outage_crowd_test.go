package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"laneway/internal/sim"
)

// Their retries are more than the queue holds, and each has no successor for many seconds.
func TestManyTransfersResumeInTimeAfterAnOutage(t *testing.T) {
	for _, count := range []int{32, 100} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			eachPair(t, func(s scene, ours, peer *sim.Host) {
				s.Net.SetAll(sim.Link{Rate: 20e6, Delay: ms, Queue: 10 * ms})
				s.startAll()
				var transfers []*sim.Transfer
				for range count {
					transfers = append(transfers, s.AddTransfer(ours, peer, sim.TransferOptions{}))
				}
				s.run(second)
				s.Net.Tap = func(sim.Datagram) bool { return false }
				s.run(14*second + s.upTo(4*second))
				s.Net.Tap = nil
				for _, tr := range transfers {
					tr.Stall()
				}
				s.run(promise + 500*ms)
				overdue := slices.DeleteFunc(transfers, func(tr *sim.Transfer) bool { return tr.Stall() <= promise })
				allowed := 0
				if peer.Nebula { // a full queue may drop a retry and all its copies
					allowed = count / 16
				}
				if len(overdue) > allowed {
					s.check(fmt.Errorf("%d transfers have not resumed", len(overdue)))
				}
			})
		})
	}
}
