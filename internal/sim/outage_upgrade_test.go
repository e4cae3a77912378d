package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
)

// The successor must have TCP's last retry, and know that the peer is silent.
func TestTransferResumesInTimeAfterUpgradesInAnOutage(t *testing.T) {
	eachPair(t, func(s scene, ours, peer *sim.Host) {
		s.Net.SetAll(sim.Link{Rate: 10e6, Delay: ms, Queue: 5 * ms})
		s.startAll()
		tr := s.AddTransfer(ours, peer, sim.TransferOptions{})
		for _, into := range []time.Duration{2500 * ms, 4 * second, 12 * second} {
			s.run(15 * second)
			s.Net.Tap = func(sim.Datagram) bool { return false }
			s.run(into)
			for range 3 {
				s.upgrade(ours)
				s.run(2 * second)
			}
			s.Net.Tap = nil
			tr.Stall()
			s.run(3 * promise)
			s.check(tcpOverdue(tr))
		}
	})
}
