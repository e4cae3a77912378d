package sim_test

import (
	"errors"
	"fmt"
	"testing"

	"laneway/internal/knownbug"
)

// Hosts that are kept from running send in bursts, which overflow the paths' queues. The limits are the chaos checker's.
func TestSlowFlowsOnStarvedHostsStopLosingOnceAPathIsLeft(t *testing.T) {
	eachSeed(t, func(s scene) {
		f := newBusyFleet(s)
		for _, h := range s.Hosts() {
			s.AddFreezes(s.Rand.Uint64(), h, 150*ms, 150*ms)
		}
		s.run(second)
		s.Net.Links[0].Dead = true
		s.run(promise)
		sent, lost := make([]int, len(f.flows)), make([]int, len(f.flows))
		for i, flow := range f.flows {
			sent[i], lost[i] = flow.Sent, flow.Skipped()
		}
		s.run(1300 * ms)
		var symptom error
		for i, flow := range f.flows {
			if due, n := flow.Sent-sent[i], flow.Skipped()-lost[i]; n >= 10 && n > due*15/100 {
				symptom = errors.Join(symptom, fmt.Errorf("%s to %s still lost %d of %d", flow.From.Name, flow.To.Name, n, due))
			}
		}
		s.stallsAtMost(promise, f.flows)
		knownbug.Sometimes(s, "lasting-loss-beside-full-queues", symptom)
	})
}
