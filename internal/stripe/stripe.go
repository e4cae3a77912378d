// Package stripe decides over which of a tunnel's lanes each transfer is spread, under lanes.stripe.
// How much each of those lanes then takes is up to its window: see repair.Subflow. It has no clock or lock.
//
// Transfers are striped while they are fewer than the lanes that add goodput. Probes show which lanes wait in one queue, but that
// does not prove them redundant: a cloud may also cap each 5-tuple. So such lanes are left out by halves, for as long as goodput holds.
// journal/striping.md has the options that lost.
package stripe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// maxLag is the most by which a lane may be longer than the quickest. TCP's round trip grows by as much, and must stay clear of its least timeout.
	maxLag = 120 * time.Millisecond
	// Rates show a change of lanes within settleRTTs, and at least minSettle.
	settleRTTs, minSettle = 16, 400 * time.Millisecond
	// After a trial that cost goodput, the next waits for a back-off between these.
	minBackoff, maxBackoff = 4 * time.Second, 2 * time.Minute
)

// Lane is one that transfers may take.
type Lane struct {
	Number int
	// Lag is its path's delay, less some that all lanes have.
	Lag time.Duration
	// Transfers counts those that would take it if none were striped.
	Transfers int
	Goodput   float64
}

// Set is some lanes, by number.
type Set [1 + wire.MaxLanes]bool

// Policy serves one direction of one tunnel. Its zero value is ready for use.
type Policy struct {
	// redundant lanes are left out, as another has their bottleneck.
	redundant Set
	// due is when the trial ends, or else when the next may begin.
	due mono.Time
	// needed is the goodput that the trial must keep, or 0 if there is none.
	needed  float64
	backoff time.Duration
	// doubled is when two lanes last seemed to share, or their count last changed.
	doubled mono.Time
	count   int
}

// Choose returns the lanes to stripe over, which are none if transfers should each keep to one. The paths have
// about some round trip, and shares tells whether two lanes wait in one queue. It reorders lanes.
func (p *Policy) Choose(lanes []Lane, shares func(a, b int) bool, rtt time.Duration, now mono.Time) (chosen Set) {
	var transfers int
	var goodput float64
	var distinct, doubles []Lane
	var redundant Set
	// Of lanes that share, the one that stays should be one that a transfer need not move to.
	slices.SortStableFunc(lanes, func(a, b Lane) int { return cmp.Compare(p.rank(b), p.rank(a)) })
	quickest := time.Duration(math.MaxInt64)
	for _, l := range lanes {
		quickest = min(quickest, l.Lag)
	}
	for _, l := range lanes {
		transfers, goodput = transfers+l.Transfers, goodput+l.Goodput
		switch {
		case l.Lag-quickest > maxLag:
		case !slices.ContainsFunc(distinct, func(other Lane) bool { return shares(l.Number, other.Number) }):
			distinct = append(distinct, l)
		case p.redundant[l.Number]:
			redundant[l.Number] = true
		default:
			doubles = append(doubles, l)
		}
	}
	if len(distinct) != len(lanes) || len(lanes) != p.count {
		p.doubled, p.count = now, len(lanes)
	}
	if p.needed > 0 && redundant != p.redundant { // with its own queue gone, one has proved to be apart
		p.fail(now)
	} else {
		p.redundant = redundant
	}
	p.try(doubles, goodput, max(minSettle, settleRTTs*rtt), now)
	if len(distinct)+len(doubles) > max(transfers, 1) {
		for _, l := range slices.Concat(distinct, doubles) {
			chosen[l.Number] = true
		}
	}
	return chosen
}

func (p *Policy) rank(l Lane) int {
	if l.Transfers == 0 && p.redundant[l.Number] {
		return -1
	}
	return min(l.Transfers, 1)
}

// try judges the last trial, and begins the next by leaving out half of the lanes that double another.
func (p *Policy) try(doubles []Lane, goodput float64, settle time.Duration, now mono.Time) {
	switch {
	case p.needed == 0 && len(doubles) == 0 || p.due == 0: // the scheduler is given as long to part them
		p.due = max(p.due, now.Add(settle))
	case now < p.due:
	case goodput < p.needed:
		p.fail(now)
	case len(doubles) == 0:
		p.needed = 0
	default:
		p.needed, p.due = goodput, now.Add(settle)
		for _, l := range doubles[len(doubles)/2:] {
			p.redundant[l.Number] = true
			p.needed -= l.Goodput / 2
		}
	}
}

func (p *Policy) fail(now mono.Time) {
	p.backoff = min(max(2*p.backoff, minBackoff), maxBackoff)
	p.redundant, p.needed, p.due = Set{}, 0, now.Add(p.backoff)
}

// Parted reports whether each lane has had a queue of its own for a while, so that only more lanes could use more paths.
func (p *Policy) Parted(now mono.Time) bool { return now.Sub(p.doubled) > minSettle/2 }

// Pause says that there is nothing to stripe, so that goodput tells nothing.
func (p *Policy) Pause() { p.due, p.needed = 0, 0 }
