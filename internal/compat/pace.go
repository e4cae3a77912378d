package compat

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Rates are in full datagrams a second, and rises and falls are logarithms.
const (
	// Loss on the path looks like the receiver's, so minRate limits the harm that it can do.
	minRate = 40e3
	maxRate = 4e6
	// The rate rises by firstRise a second until a test is lost, and then by laterRise. It falls by fall for a train that loses any.
	firstRise = 5
	laterRise = 0.5
	fall      = 0.05
)

// pace finds how fast the peer reads. An untuned Nebula's socket holds about a millisecond of data, and it reports no
// loss. But tests wait in that socket too, so while the pacer holds data back, dense trains of them sample its overflow.
type pace struct {
	fallen   bool
	last     plane.Pacing
	reviewed mono.Time
}

// binds reports whether data has waited for a good part of the time since the last review.
func (p *pace) binds(s plane.Pacing, now mono.Time) bool {
	span := now.Sub(p.reviewed)
	if s.Waited-p.last.Waited > max(span/8, time.Millisecond) {
		return true
	}
	if span > 2*Interval {
		p.last, p.reviewed = s, now
	}
	return false
}

// review takes a dense train that is over, and returns the new rate.
func (p *pace) review(s plane.Pacing, lost int, now mono.Time) float64 {
	step := min(now.Sub(p.reviewed), Interval).Seconds()
	switch {
	case !p.fallen && lost == 0:
		step *= firstRise
	case lost == 0 || s.Dropped != p.last.Dropped: // to drop here is no better than there
		step *= laterRise
	default:
		step, p.fallen = -fall, true
	}
	p.last, p.reviewed = s, now
	return min(max(s.Rate*math.Exp(step), minRate), maxRate)
}
