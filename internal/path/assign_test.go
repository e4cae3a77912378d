package path_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/path"
)

// A hub's other peers take all its budget, for longer than a search lasts if it finds nothing. No data comes to begin another.
func TestIdleLanesGetPathsOnceTheBudgetAllows(t *testing.T) {
	p := newPeer()
	p.idle, p.lanes = true, append(p.lanes, make([]*path.Path, 8)...)
	for range 40 * time.Second / ms {
		for spent := true; spent; {
			spent = p.budget.Spend(path.Failover, 1, 0, p.now)
		}
		p.run(ms)
	}
	if p.lanes[1] != nil {
		t.Fatal("a lane found a path with no budget")
	}
	if p.run(20 * time.Second); slices.Contains(p.lanes, nil) {
		t.Errorf("the lanes have the paths %v", p.lanes)
	}
}
