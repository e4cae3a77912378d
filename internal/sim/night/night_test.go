package night

import (
	"reflect"
	"testing"
	"time"

	"laneway/internal/lab/night/plan"
)

// small returns one trunk of 38 render hosts.
func small(phases ...plan.Phase) *Night {
	n := &Night{Farm: plan.Small(1), Phases: phases, Only: 2}
	n.Hosts, n.Rate, n.Length = 120, 10e6, 4*time.Second
	return n
}

func run(t *testing.T, n *Night) []Outcome {
	t.Helper()
	outcomes, err := n.Run()
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range outcomes {
		if o.Unfinished > 0 || o.Last < o.Limit {
			t.Fatalf("%s took %v for a limit of %v, and %d jobs never ended", o.Phase, o.Last, o.Limit, o.Unfinished)
		}
	}
	return outcomes
}

func TestPlainTCPFillsTheQueues(t *testing.T) {
	n := small(plan.Scenes)
	n.Bare = true
	if o := run(t, n)[0]; o.Used < 0.95 || o.Queue < n.Queue/2 || o.Dropped < 0.01 || o.Call < n.Queue/2 {
		t.Errorf("%+v", o)
	}
}

func TestASeedRepeatsEveryPhase(t *testing.T) {
	n := small(plan.Bursts()...)
	n.Hosts, n.Only, n.Length = 18, 0, time.Second
	if a, b := run(t, n), run(t, n); !reflect.DeepEqual(a, b) {
		t.Errorf("%+v, and then %+v", a, b)
	}
}
