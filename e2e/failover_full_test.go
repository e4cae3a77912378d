package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// The flows of a dead path join queues that others keep full, where TCP's retries are easily lost.
func TestTransfersOnFullPathsOutliveThreeDeadOnes(t *testing.T) {
	t.Parallel()
	l, a, b := newPair(t, lab.Options{Plain: true, Path: lab.Path{Rate: 10 * lab.Mbit, Delay: time.Millisecond, Queue: 30 * time.Millisecond}}, ours, ours)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 32, Congestion: "bbr", Grace: 90 * time.Second}, traffic.UDPOptions{})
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
	const drainLimit = 10 * time.Second
	stopped := time.Now()
	tcp := running.finish().stallsAtMost(failoverLimit).tcp
	var crawled error
	for i, s := range tcp.Streams {
		if took := tcp.Start.Add(s.Elapsed).Sub(stopped); took > drainLimit {
			check(t, crawled) // the bug takes only one stream
			crawled = fmt.Errorf("stream %d took %v to deliver what it had buffered", i, took)
		}
	}
	knownbug.Sometimes(t, "unexplained-hangs", crawled)
}
