package night

import (
	"testing"
	"time"

	"laneway/internal/lab/night/plan"
)

// shares returns the bit/s of the jobs and of the rivals, while most jobs are under way.
func shares(t *testing.T, n *Night) (ours, theirs float64) {
	t.Helper()
	o := run(t, n)[0]
	return o.Used*n.Rate*float64(n.Paths) - o.RivalRate, o.RivalRate
}

// Rivals on half of the paths leave the mean queue near its target, and grow slowly. Many keep every queue full.
func TestACrowdAndPlainTCPEachKeepMostOfTheirShare(t *testing.T) {
	for name, edit := range map[string]func(*Night){
		"4 beside downloads": func(n *Night) { n.Rivals = 4 },
		"16 beside uploads":  func(n *Night) { n.Rivals, n.Phases = 16, []plan.Phase{plan.Frames} },
		"4 that come late":   func(n *Night) { n.Rivals, n.RivalsFrom = 4, 2*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := crowd(2, plan.Scenes)
			edit(n)
			ours, theirs := shares(t, n)
			n.Bare = true
			if ourDue, theirDue := shares(t, n); ours < 0.8*ourDue || theirs < 0.8*theirDue {
				t.Errorf("the crowd gets %.0f bit/s and its rivals %.0f, and with no tunnel %.0f and %.0f", ours, theirs, ourDue, theirDue)
			}
		})
	}
}

func TestABudgetAloneLeavesDeepQueuesShort(t *testing.T) {
	t.Parallel()
	n := crowd(2, plan.Scenes)
	n.Queue = 200 * time.Millisecond
	if o := run(t, n)[0]; o.Queue > 30*time.Millisecond || o.Used < 0.85 {
		t.Errorf("%+v", o)
	}
}
