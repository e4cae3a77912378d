package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// The flows keep step, so their searches all begin at once, as they do when a link loses its carrier.
func TestHubMovesACrowdThatFailsAtOnce(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	c := s.crowd(900, func(*sim.Host, bool) {})
	var flows []*sim.Flow
	for _, h := range c.peers {
		flows = append(flows, s.AddFlow(c.hub, h, 500*ms, 100))
	}
	s.run(8 * second)
	s.stallsAtMost(promise, flows)
	s.killPaths(c.hub, c.peers[0], 6)
	s.run(2 * promise)
	var symptom error
	if late := slices.DeleteFunc(flows, func(f *sim.Flow) bool { return overdue(f) == nil }); len(late) > 0 {
		symptom = fmt.Errorf("%d flows stalled for over %v", len(late), promise)
	}
	knownbug.Sometimes(t, "hub-loses-a-carrier", symptom)
}
