package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
)

// The address leaves the peer's Hello, and still works.
func TestDeadPathToAnAddressThatIsNoLongerOfferedIsLeft(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{Paths: 8}, ours, ours)
	a.reach(b, patience)
	time.Sleep(500 * time.Millisecond)
	a.reach(b, patience)
	check(t, b.Configure(lab.Settings{"lighthouse.local_allow_list": map[string]bool{"0.0.0.0/0": false, "::/0": false}}))
	check(t, b.Reload())
	time.Sleep(2 * time.Second)
	check(t, l.Blackhole(basePaths(l, a, b)[0], lab.Forward, true))
	a.reach(b, failoverLimit)
}
