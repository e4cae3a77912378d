package sim_test

import (
	"errors"
	"fmt"
	"testing"

	"laneway/internal/sim"
)

// Our call waits in the paused Nebula both by the relay and directly, and the direct reply comes first.
func TestNebulaThatWakesToADirectCallLosesNothing(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		hub.Nebula = true
		s.apart(hub, nil)
		earlier := s.meet(a, b, 50*ms)
		s.nothingLost(earlier)
		s.Net.SetAll(sim.Link{Delay: 30 * ms})
		flows := []*sim.Flow{s.AddFlow(a, b, 10*ms, 100), s.AddFlow(b, a, 40*ms, 100)}
		s.run(3 * second)
		b.Pause(3500 * ms)
		s.run(2600 * ms)
		s.Net.Tap = nil
		s.run(5 * second)
		s.want(a.Peer(b).Remote == b.Listen(), "the tunnel is not direct")
		var symptom error
		for _, f := range flows {
			f.Stop()
			if s.run(second); f.Lost() > 0 {
				symptom = errors.Join(symptom, fmt.Errorf("%s lost %d packets", f.From.Name, f.Lost()))
			}
		}
		s.check(symptom)
	})
}
