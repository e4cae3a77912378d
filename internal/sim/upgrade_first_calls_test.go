package sim_test

import (
	"fmt"
	"testing"

	"laneway/internal/sim"
)

// The lighthouse is also the relay of every other Nebula. The caller is deaf from the first answer until its upgrade.
func TestUpgradeFinishesFirstCallsThatNebulasHaveAnswered(t *testing.T) {
	eachSeed(t, func(s scene) {
		hub, ours := s.AddHost("hub"), s.AddHost("ours")
		ours.UseLighthouse(hub)
		var nebulas []*sim.Host
		for i := range 20 {
			h := s.AddHost(fmt.Sprint("nebula", i))
			h.Nebula, h.JobTime = true, 100*ms
			h.UseLighthouse(hub)
			h.UseRelay(hub)
			nebulas = append(nebulas, h)
		}
		answered := func() (n int) {
			for _, h := range nebulas {
				n += int(h.Stats().Counters.Answered)
			}
			return n
		}
		upgraded := false
		s.Net.Tap = func(d sim.Datagram) bool {
			for i, h := range nebulas {
				if i%2 == 0 && direct(d, ours, h) {
					return false
				}
			}
			return upgraded || d.To.Addr() != ours.Public || answered() == 0
		}
		s.startAll()
		s.run(second)
		var flows []*sim.Flow
		for _, h := range nebulas {
			flows = append(flows, s.AddFlow(ours, h, 100*ms, 100))
		}
		s.run(500 * ms)
		s.want(answered() == len(nebulas), "%d calls were answered", answered())
		upgraded = true
		s.upgrade(ours)
		s.resume(promise, flows)
		s.want(answered() == len(nebulas), "%d more handshakes were made", answered()-len(nebulas))
	})
}
