package e2e

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// The flows of a dead path join queues that others keep full, where TCP's retries are easily lost.
func TestTransfersOnFullPathsOutliveThreeDeadOnes(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{Plain: true, Path: lab.Path{Rate: 10 * lab.Mbit, Delay: time.Millisecond, Queue: 30 * time.Millisecond}}, ours, ours)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 32, Congestion: "bbr"}, traffic.UDPOptions{})
	a.awaitLanes(b)
	keepDead := func(d time.Duration, paths ...int) {
		for path := range l.Options.Paths {
			check(t, l.Blackhole(path, lab.Both, slices.Contains(paths, path)))
		}
		time.Sleep(d)
	}
	for _, dead := range [][]int{{0}, {1, 2}, {3, 4, 5}, {6, 7, 0}} {
		keepDead(2 * time.Second)
		keepDead(failoverLimit+time.Second, dead...)
	}
	running.finish().stallsAtMost(failoverLimit)
}
