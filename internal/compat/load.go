package compat

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

// load tells whether the tunnel itself is filling a queue, as it would on any other path. Such a queue may drop a third of the tests.
type load struct {
	// latest and rate are in datagrams a second, both ways. peak is the highest rate, and calmPeak that of the times with no queue.
	latest, rate, peak, calmPeak float64
	queued                       mono.Time
	// inward and outward say that nearly all the bytes go one way.
	inward, outward bool
	// stray is a fading count of what is known to be lost in the other direction. It voids the excuse until voided.
	stray  float64
	voided mono.Time
	// limited says that the intake is dropping segments, and so stands in for the queue.
	limited bool
	// filling is the last conclusion.
	filling bool
}

// weigh takes the counters of a span, in which some of the peer's datagrams were missed.
func (l *load) weigh(s, last plane.Counters, missed float64, span time.Duration, now mono.Time) {
	l.latest = (float64(s.Datagrams-last.Datagrams) + missed) / span.Seconds()
	l.rate += path.Gain(span, lightInterval/2) * (l.latest - l.rate)
	if span > memory { // a queue may have yet to show
		l.queued = now
	}
	fade := 1 - path.Gain(span, peakMemory)
	if l.peak, l.calmPeak = max(l.rate, l.peak*fade), l.calmPeak*fade; now.Sub(l.queued) > calmTime {
		l.calmPeak = max(min(l.rate, l.latest), l.calmPeak)
	}
	in, out := s.BytesIn-last.BytesIn, s.BytesOut-last.BytesOut
	l.inward, l.outward = in > oneWay*out, out > oneWay*in
	l.stray *= 1 - path.Gain(span, 3*lightInterval)
}

// fills brings the conclusion up to date. A delay that comes with no rise in the rate is others' queue, or a longer route.
func (l *load) fills(rtt *path.RTT, now mono.Time) bool {
	if rtt.Known && rtt.Latest-rtt.Min >= standingQueue || l.limited {
		l.queued = now
	}
	if l.stray > maxStray {
		l.stray, l.voided = 0, now.Add(2*lightInterval)
	}
	l.filling = (rtt.Queued() || l.limited) && l.latest >= nearPeak*l.peak && l.rate*nearPeak > l.calmPeak && now >= l.voided
	return l.filling
}
