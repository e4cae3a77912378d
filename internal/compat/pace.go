package compat

import (
	"math"

	"laneway/internal/mono"
	"laneway/internal/shape"
)

// pace finds how fast the peer reads. An untuned Nebula's socket holds about a millisecond of data, and it
// reports no loss. But tests wait in that socket too, so at high rates one each millisecond samples its overflow.
type pace struct {
	// fast says that data is leaving so fast that the pace may be wrong.
	fast bool
	last shape.Pacing
	// reviewed is when last was read, and fell is when the rate was last lowered.
	reviewed, fell mono.Time
}

// review sets a new rate, if it is time.
func (w *Monitor) review(s shape.Pacing, now mono.Time) {
	p := &w.pace
	span := now.Sub(p.reviewed)
	if span < paceReview || !p.fast && span < Interval/2 {
		return
	}
	rate, sent := s.Rate, (s.Sent-p.last.Sent)/span.Seconds()
	switch {
	case !p.fast:
	case w.prober.lastLost > max(p.fell, p.reviewed.Add(-w.timeout())) && s.Dropped == p.last.Dropped: // or to drop here is no better than there
		rate, p.fell = min(rate, sent*headroom)*(1-fall), now
	case s.Waited == p.last.Waited:
	case p.fell != 0:
		rate *= math.Exp(laterRise * min(span, Interval).Seconds())
	default:
		rate *= math.Exp(firstRise * min(span, Interval).Seconds())
	}
	if rate != s.Rate {
		w.do(Action{Kind: Pace, Rate: min(max(rate, minRate), maxRate)})
	}
	p.fast, p.last, p.reviewed = sent > minRate/2, s, now
}
