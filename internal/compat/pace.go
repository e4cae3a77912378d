package compat

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/shape"
)

// pace finds how fast the peer reads. An untuned Nebula's socket holds about a millisecond of data, and it
// reports no loss. But tests wait in that socket too, so at high rates one each millisecond samples its overflow.
type pace struct {
	// fast says that data is leaving so fast that the pace may be wrong.
	fast bool
	last shape.Pacing
	// reviewed is when last was read, and fell is when the rate was last lowered. It has been rising for risen since.
	reviewed, fell mono.Time
	risen          time.Duration
	// peak is the highest rate, faded with memory.
	peak       float64
	background backgroundLoss
}

// review sets a new rate, if it is time.
func (w *Monitor) review(s shape.Pacing, now mono.Time) {
	p := &w.pace
	span := now.Sub(p.reviewed)
	if span < paceReview || !p.fast && span < Interval/2 {
		return
	}
	rate, sent := s.Rate, (s.Sent-p.last.Sent)/span.Seconds()
	p.peak = max(rate, p.peak*(1-path.Gain(span, memory)))
	overflowed := p.background.exceeded(&w.prober, p.fast && rate <= max(minRate/(1-fall), nearPeak*p.peak))
	switch {
	case !p.fast:
	case overflowed && w.prober.lastLost > max(p.fell, p.reviewed.Add(-w.timeout())) && s.Dropped == p.last.Dropped: // or to drop here is no better than there
		rate, p.fell, p.risen = min(rate, sent*headroom)*(1-fall), now, 0
	case s.Waited == p.last.Waited:
	case p.fell != 0:
		p.risen += min(span, Interval)
		rate *= math.Exp(min(maxRise, riseScale*math.Pow(p.risen.Seconds(), 2)) * min(span, Interval).Seconds())
	default:
		rate *= math.Exp(maxRise * min(span, Interval).Seconds())
	}
	if rate != s.Rate {
		w.do(Action{Kind: Pace, Rate: min(max(rate, minRate), maxRate)})
	}
	p.fast, p.last, p.reviewed = sent > minRate/2, s, now
}

// backgroundLoss is the share of tests that are still lost when the rate has fallen far, or as far as it may. Those do not lower it further.
// A path loses tests one by one. A reader that has lost its core for a moment loses several in a row, and more at a higher rate.
type backgroundLoss struct {
	share float64
	// allowance is how many more losses the share accounts for.
	allowance float64
	// These are the prober's totals at the last review, and the first of them at the last review that found a loss.
	sent, lost, runs, sentAtLoss uint64
}

// exceeded is told whether the latest tests left at so low a rate. It reports whether more were lost than the share accounts for.
func (b *backgroundLoss) exceeded(pr *prober, lowRate bool) bool {
	tests, losses, runs := float64(pr.sent-b.sent), float64(pr.lost-b.lost), float64(pr.runs-b.runs)
	if b.sent, b.lost, b.runs = pr.sent, pr.lost, pr.runs; losses > 0 {
		b.sentAtLoss = b.sent
	}
	if lowRate || b.sent-b.sentAtLoss > backgroundTests {
		single := losses
		if runs > 0 {
			single = -runWeight * runs
		}
		b.share = min(max(0, b.share+(single-b.share*tests)/max(backgroundTests, tests)), maxBackground)
	}
	left := min(b.allowance+(b.share+min(b.share, maxMargin))*tests, b.share*backgroundTests) - losses
	b.allowance = max(left, 0)
	return left < 0
}
