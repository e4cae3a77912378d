package lanes_test

import (
	"fmt"
	"testing"

	"laneway/internal/sim"
)

func TestOldTransfersBuyNoProbesWhenLanesReopen(t *testing.T) {
	eachSeed(t, 8, sim.Link{Delay: ms / 2}, func(s scene) {
		var clients []*sim.Host
		s.a.Start()
		for i := range 16 {
			c := s.w.AddHost(fmt.Sprint("c", i))
			c.Knows(s.a)
			c.Start()
			s.w.AddFlow(c, s.a, 5*second, 100)
			clients = append(clients, c)
		}
		// trickle sends each client, in turn, just enough to keep its lanes searching.
		trickle := func() uint64 {
			s.w.Run(40 * second) // for lanes to close, and the host's credit to recover
			before := s.a.Stats().Lanes.ProbeBytes
			for _, c := range clients {
				flow := s.w.AddFlow(s.a, c, 2*ms, size)
				s.w.Run(500 * ms)
				flow.Stop()
			}
			return s.a.Stats().Lanes.ProbeBytes - before
		}
		first := trickle()
		for _, c := range clients {
			flow := s.w.AddFlow(s.a, c, ms/20, size)
			s.w.Run(second)
			flow.Stop()
		}
		trickle() // spends what the ends of the transfers earned
		if again := trickle(); again > first*5/4 {
			s.Errorf("the same traffic cost %d bytes of probes at first, and %d after large transfers", first, again)
		}
	})
}
