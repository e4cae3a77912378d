package trunk

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

// To a budget another looks like TCP, so two that share a trunk could compete for ever. So bouts end at round times of day.
// All then drain the queues together, and their floors add up to less than the trunk carries. Hosts whose clocks are
// more than a landing apart miss each other's truce, and go on sharing as TCP does.

const (
	// Each win doubles the time between truces. Others' traffic is taken to have gone after so long a peace.
	firstPeriod, longestPeriod, peace = time.Second, 4 * time.Second, 5 * time.Second
	// A bout that still gains goes on past its truce, but not past every second one once it has lasted longLags.
	longLags = 12
	// A landing takes landingTime seconds, or longer if it would hold back more than mostDrain of the rate.
	landingTime, mostDrain = 0.13, 0.5
	// If fewer than seldomIdle of trains meet no queue, one follows every drainGap seconds, and drains leastDrain seconds at least.
	seldomIdle, drainGap, leastDrain = 0.05, 6, 0.026
)

// wallClock knows how far the time of day is ahead of the monotonic clock.
type wallClock struct{ ahead atomic.Int64 }

// SetWall says what the time of day is. It needs no lock.
func (t *Table[T]) SetWall(wall time.Time, now mono.Time) {
	t.clock.ahead.Store(wall.UnixNano() - int64(now))
}

// next returns the first time after another at which the time of day is a multiple of period.
func (w *wallClock) next(period time.Duration, after mono.Time) mono.Time {
	return after.Add(period - time.Duration(uint64(int64(after)+w.ahead.Load())%uint64(period)))
}

// owesTruce reports whether a bout must end at the truce that has come. Budgets that gain from each other's landings would never land together.
func (b *budget) owesTruce(now mono.Time) bool {
	even := b.clock.next(2*firstPeriod, b.truce.Add(-firstPeriod/2)).Sub(b.truce) < firstPeriod/2
	return even && b.lags(b.entered, now) > longLags
}

// beginLanding starts to drain a queue of so many seconds.
func (b *budget) beginLanding(queue float64, now mono.Time) {
	b.enter(landing, now)
	b.draining = queue
}

// land returns the correction for the moment. It waits a lag for the drained queue to show, or delay would cut the rate again.
func (b *budget) land(now mono.Time) float64 {
	span, since := max(landingTime, b.draining/mostDrain), now.Sub(b.entered).Seconds()
	if since <= span {
		return 1 - b.draining/span
	}
	if since > span+b.lag {
		b.enter(steady, now)
		b.overflow, b.loss = min(b.overflow, overflowing/2), min(b.loss, 2*overflowing) // the bout's own have been answered
	}
	return 1
}
