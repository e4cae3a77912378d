package lanes

import (
	"testing"

	"laneway/internal/wire"
)

func TestIntakeTellsSteadyLossFromAnOddOne(t *testing.T) {
	var in intake
	var at wire.Progress
	for i, step := range []struct {
		leg         uint16
		beats, lost uint32 // of 1,000 in each
		want        bool
	}{{0, 50, 0, false}, {0, 1, 10, false}, {1, 1, 0, false}, {1, 10, 10, true}, {1, 50, 0, false}} {
		for range step.beats {
			before := at
			if at.Leg != step.leg {
				at = wire.Progress{Leg: step.leg}
			}
			at.Reached, at.Count = at.Reached+1000, at.Count+1000-step.lost
			in.fade()
			in.add(before, at)
		}
		if in.losing() != step.want {
			t.Errorf("step %d: losing is %v, at %+v", i, !step.want, in)
		}
	}
}
