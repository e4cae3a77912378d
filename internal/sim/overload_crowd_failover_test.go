package sim_test

import (
	"fmt"
	"slices"
	"testing"

	"laneway/internal/sim"
)

func TestHubMovesACrowdThatFailsAtOnce(t *testing.T) {
	t.Parallel()
	if err := failCrowdAtOnce(t, 900, 6); err != nil {
		t.Error(err)
	}
}

func TestHubMovesACrowdToTheLastPath(t *testing.T) {
	t.Parallel()
	if err := failCrowdAtOnce(t, 600, 7); err != nil {
		t.Error(err)
	}
}

// The flows keep step, so their searches all begin at once, as they do when a link loses its carrier.
func failCrowdAtOnce(t *testing.T, peers, deadPaths int) error {
	s := newScene(t, max(*oneSeed, 1))
	c := s.crowd(peers, func(*sim.Host, bool) {})
	var flows []*sim.Flow
	for _, h := range c.peers {
		flows = append(flows, s.AddFlow(c.hub, h, 500*ms, 100))
	}
	s.run(8 * second)
	s.stallsAtMost(promise, flows)
	s.killPaths(c.hub, c.peers[0], deadPaths)
	s.run(2 * promise)
	if late := slices.DeleteFunc(flows, func(f *sim.Flow) bool { return overdue(f) == nil }); len(late) > 0 {
		return fmt.Errorf("%d flows stalled for over %v", len(late), promise)
	}
	return nil
}
