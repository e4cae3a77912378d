package window

import (
	"testing"
	"time"
)

// Random loss, or a target that is under the noise, keeps a window at its path's rate with no queue that can be seen.
func TestAWindowThatIsTheLimitAndDoesNotGrowHasSaturatedItsPath(t *testing.T) {
	for growth, want := range map[float64]bool{1: true, 1.005: true, 1.05: false} {
		c := onLongPath(steady, 0)
		c.full = true
		for round := range 20 {
			c.meet(time.Duration(round%3/2) * time.Millisecond)
			c.size *= growth
			c.weighRound()
		}
		if c.Saturated() != want {
			t.Errorf("with a growth of %v in each round, saturated is %t", growth, !want)
		}
	}
}
