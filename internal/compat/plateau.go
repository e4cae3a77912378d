package compat

import (
	"time"

	"laneway/internal/mono"
)

const (
	// A plateau of plateauTests that lasts for plateauTime is the path's own length.
	plateauTests = 3
	plateauTime  = 2 * time.Second
	// Its round trips differ by no more than plateauJitter, or else 1/plateauShare of their rise. One in plateauOutliers may be longer.
	plateauJitter   = 2 * time.Millisecond
	plateauShare    = 8
	plateauOutliers = 4
)

// plateau is a run of tests whose round trips are alike, and longer than the path's least. A queue comes and goes,
// or else overflows. So a run with no loss shows that the route has become longer.
type plateau struct {
	level           time.Duration
	began           mono.Time
	tests, outliers int
}

// followRoute takes the reply to a test of the path in use.
func (w *Monitor) followRoute(lossy bool, now mono.Time) {
	p, rtt := &w.plateau, &w.current.RTT
	band := max(plateauJitter, (p.level-rtt.Min)/plateauShare)
	if p.tests++; rtt.Latest > p.level+band {
		p.outliers++
	}
	switch {
	case lossy || w.load.filling || rtt.Latest-rtt.Min < standingQueue:
		*p = plateau{}
	case p.began == 0 || rtt.Latest < p.level-band || p.outliers*plateauOutliers > p.tests:
		*p = plateau{level: rtt.Latest, began: now, tests: 1}
	case p.tests >= plateauTests && now.Sub(p.began) >= plateauTime:
		rtt.Min, *p, w.gaps.deep = min(p.level, rtt.Latest), plateau{}, 0
	default:
		p.level = min(p.level, rtt.Latest)
	}
}
