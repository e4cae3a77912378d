package lanes

import (
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	// A swap must promise swapGain of the far lane's rate, and leave the lane that gives up the short one swapKeep of its rate.
	swapGain = 0.1
	swapKeep = 0.75
	// swapSettle is how long after a move a lane's rate can be believed.
	swapSettle = 3 * rateMemory
	// hostDelay is roughly what the two hosts add to a transfer's round trip, and not to a probe's.
	hostDelay = 2 * time.Millisecond
	// Swaps thin out, in case the rates are not set by windows at all.
	firstSwapRest = 10 * time.Millisecond
	maxSwapRest   = time.Minute
)

// swaps gives the long paths to the lanes whose windows can fill them. TCP that has
// lost packets with a small window takes many seconds to grow into a long path,
// but fills a short one as it is; and a window that stands in a queue has enough to spare.
type swaps struct {
	*common
	rest backoff
}

func (w *swaps) swap(s *survey, loaded []*target, now mono.Time) (moved bool) {
	if now < w.rest.at {
		return false
	}
	trip := s.trips()
	settled := slices.DeleteFunc(slices.Clone(loaded), func(t *target) bool {
		return t.got == 0 || t.lane.trial.from != nil || now.Sub(t.lane.movedAt) < swapSettle
	})
	for _, far := range slices.Backward(settled) { // slowest first
		if far.lane.full() || !far.current() {
			continue
		}
		var chosen *target
		best := swapGain * far.lane.txRate
		for _, near := range settled {
			if near.current() && near.pair.queued() && near.pair.floor < far.pair.floor-4*delayMargin {
				if gain := swapWorth(far.lane, near.lane, trip); gain > best {
					chosen, best = near, gain
				}
			}
		}
		if chosen != nil {
			w.mover.steer(far.lane, chosen.pair, reasonSwapped, now)
			w.mover.steer(chosen.lane, far.pair, reasonSwapped, now)
			moved = true
		}
	}
	if moved {
		w.rest.fail(w.host.Rand, firstSwapRest, maxSwapRest, now)
	}
	return moved
}

// trips returns what turns a one-way delay into the round trip, in seconds, of a flow that is acknowledged by the quickest way.
func (s *survey) trips() func(time.Duration) float64 {
	back := time.Duration(math.MaxInt64) // less the offset between the clocks, which each delay adds again
	for _, t := range s.targets {
		if t.got > 0 {
			back = min(back, t.pair.rtt-t.pair.delay)
		}
	}
	return func(delay time.Duration) float64 { return (max(0, delay+back) + hostDelay).Seconds() }
}

// swapWorth returns the gain from a swap, in bit/s, if both lanes keep their windows and far's path is as wide as near's.
func swapWorth(far, near *lane, trip func(time.Duration) float64) float64 {
	after := func(l, to *lane) float64 { return min(near.txRate, l.txRate*trip(l.pair.delay)/trip(to.pair.floor)) }
	if after(near, far) < swapKeep*near.txRate {
		return 0
	}
	return after(far, near) + after(near, far) - far.txRate - near.txRate
}
