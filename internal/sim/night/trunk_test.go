package night

import (
	"testing"
	"time"

	"laneway/internal/lab/night/plan"
)

// The limits here leave room for chance, and catch a budget that has gone wrong. journal/trunks.md has the figures at full size.

// crowd returns one trunk of 8 x 25 Mbit/s, at 20 ms, with 58 render hosts.
func crowd(seed uint64, phases ...plan.Phase) *Night {
	n := &Night{Farm: plan.Default(seed), Phases: phases, Only: 2}
	n.Hosts, n.Rate, n.Length = 180, 25e6, 8*time.Second
	return n
}

func TestABudgetFillsATrunkWithShortQueues(t *testing.T) {
	for name, edit := range map[string]func(*Night){
		"as it is":         func(*Night) {},
		"unequal paths":    func(n *Night) { n.Unequal = 4 },
		"hosts that stall": func(n *Night) { n.Freeze = 5 * time.Millisecond },
		"random loss":      func(n *Night) { n.Loss = 0.02 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := crowd(1, plan.Scenes, plan.Frames)
			edit(n)
			for _, o := range run(t, n) {
				if o.Used < 0.8 || o.Queue > n.Queue*7/10 || o.Dropped > 0.08 || o.Stalls > 0 {
					t.Errorf("%+v", o)
				}
			}
		})
	}
}

func TestABudgetHoldsItsOwnBesideTCPAndYieldsAfterwards(t *testing.T) {
	for _, phase := range []plan.Phase{plan.Scenes, plan.Frames} {
		t.Run(string(phase), func(t *testing.T) {
			t.Parallel()
			n := crowd(1, phase)
			n.Rivals = 16
			ours := run(t, n)[0]
			n.Bare = true
			bare := run(t, n)[0]
			if capacity := n.Rate * float64(n.Paths); ours.RivalRate > capacity/2 || ours.RivalRate < 0.8*bare.RivalRate {
				t.Errorf("16 connections get %.0f bit/s of %.0f, and %.0f beside plain TCP", ours.RivalRate, capacity, bare.RivalRate)
			}
			n.Bare, n.RivalsUntil, n.Length = false, time.Second/2, 12*time.Second
			if o := run(t, n)[0]; o.Queue > n.Queue*6/10 || o.Used < 0.8 {
				t.Errorf("after they have gone: %+v", o)
			}
		})
	}
}

func TestFilersShareATrunkWithoutTalking(t *testing.T) {
	t.Parallel()
	n := crowd(1, plan.Scenes, plan.Frames)
	n.Filers = 2
	for _, o := range run(t, n) {
		if o.Used < 0.85 || o.Unevenness > 1.6 || o.Dropped > 0.08 {
			t.Errorf("%+v", o)
		}
	}
}

func TestACrowdLeavesADeadPathInTime(t *testing.T) {
	for _, phase := range []plan.Phase{plan.Scenes, plan.Frames} {
		t.Run(string(phase), func(t *testing.T) {
			t.Parallel()
			n := crowd(1, phase)
			n.Outage = plan.Outage{Paths: 1, After: time.Second}
			o := run(t, n)[0]
			if o.Stalls > 0 || o.Used < 0.7 {
				t.Errorf("%+v", o)
			}
		})
	}
}

// Each Nebula loses much in a queue that is not its own. A limit on its intake would outlast the crowd.
func TestNebulasUploadsDoNotEndLongAfterTheRest(t *testing.T) {
	t.Parallel()
	n := crowd(2, plan.Frames)
	n.Nebulas = true
	if o := run(t, n)[0]; o.Last > 2*o.Limit {
		t.Errorf("the last took %v, for a limit of %v", o.Last, o.Limit)
	}
}

// Every leg then loses a tenth, on sound paths.
func TestAFullTrunkSetsOffNoSearches(t *testing.T) {
	t.Parallel()
	n := crowd(1, plan.Scenes)
	n.Queue, n.Length = 3*time.Millisecond, 5*time.Second
	if o := run(t, n)[0]; o.Messages > 6000 {
		t.Errorf("%+v", o)
	}
}
