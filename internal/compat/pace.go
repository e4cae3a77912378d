package compat

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// pace finds how fast the peer reads. An untuned Nebula's socket holds about a millisecond of data, and it
// reports no loss. But tests wait in that socket too, so at high rates dense trains of them sample its overflow.
type pace struct {
	// fast says that data is leaving so fast that the pace may be wrong.
	fast, fallen bool
	last         plane.Pacing
	reviewed     mono.Time
}

// sent returns the rate since the last review.
func (p *pace) sent(s plane.Pacing, now mono.Time) float64 {
	return (s.Sent - p.last.Sent) / max(now.Sub(p.reviewed), time.Millisecond).Seconds()
}

// observe is called between trains.
func (p *pace) observe(s plane.Pacing, now mono.Time) {
	if now > p.reviewed {
		p.fast = p.sent(s, now) > minRate/2
		p.last, p.reviewed = s, now
	}
}

// review takes a dense train that is over, and returns the new rate.
func (p *pace) review(s plane.Pacing, lost int, now mono.Time) float64 {
	rate, span := s.Rate, min(now.Sub(p.reviewed), Interval).Seconds()
	switch {
	case lost > 0 && s.Dropped == p.last.Dropped: // or to drop here is no better than there
		rate, p.fallen = min(rate, p.sent(s, now)*headroom)*(1-fall), true
	case s.Waited == p.last.Waited:
	case p.fallen:
		rate *= math.Exp(laterRise * span)
	default:
		rate *= math.Exp(firstRise * span)
	}
	p.observe(s, now)
	return min(max(rate, minRate), maxRate)
}
