// Package dispersion finds the paths from a peer that are much slower than its others. A train leaves back to back, and
// arrives no faster than the narrowest link on its path, whoever else uses that (Keshav's packet pair, 1991).
// It only observes, and has no clock. Rates are in bytes a second. journal/night-report.md has the figures.
package dispersion

import (
	"math"
	"sync"
	"time"

	"laneway/internal/mono"
)

const (
	// A train that took less than resolution was too quick to time, as network cards deliver in batches.
	resolution = 200 * time.Microsecond
	// A shaper may let the first bucket datagrams through at once.
	bucket = 3
	// A path is slow if the usual one is slowFactor times as fast, by knownAfter timings or more. Within fastFactor it is fast.
	slowFactor, fastFactor, knownAfter = 3, 1.5, 6
	// A leg that stays on its path is counted again after recount.
	recount = 10 * time.Second
	// leastStep is the part of an octave by which a settled estimate follows each timing.
	leastStep = 1.0 / 32
)

// train is one as it arrives.
type train struct {
	// next is the counter that would continue the train in hand, or 0 if there is none.
	next uint64
	last mono.Time
	// came counts its datagrams.
	came int
	// gaps are the times between its arrivals, and longest the greatest of them. count is their number.
	gaps, longest gap
	count         int
}

// gap is a time that ended with the arrival of some bytes.
type gap struct {
	time  time.Duration
	bytes int
}

// Arrive takes some of the leg's datagrams, which came at one time. It returns the rate of a train that has ended, or else 0.
// One whose end is lost, as in a slow path's short queue, ends with the next datagram.
func (l *Leg) Arrive(inTrain bool, counter uint64, datagrams, bytes int, ends bool, at mono.Time) (rate float64) {
	if !inTrain {
		return 0
	}
	t := &l.train
	if counter != t.next {
		rate = t.end()
	}
	if g := (gap{at.Sub(t.last), bytes}); t.came >= bucket && g.time >= 0 {
		t.gaps, t.count = gap{t.gaps.time + g.time, t.gaps.bytes + g.bytes}, t.count+1
		if g.time >= t.longest.time {
			t.longest = g
		}
	}
	t.next, t.last, t.came = counter+uint64(datagrams), at, t.came+datagrams
	if ends {
		return max(rate, t.end())
	}
	return rate
}

// end leaves out the longest gap, since a pause makes one long and a slow link all.
func (t *train) end() (rate float64) {
	if t.count >= 2 {
		rate = float64(t.gaps.bytes-t.longest.bytes) / max(t.gaps.time-t.longest.time, resolution).Seconds()
	}
	*t = train{}
	return rate
}

// Leg is what has been made of one path's timings. Its zero value has had none.
type Leg struct {
	train   train
	counted mono.Time
	// slow is how many of the latest in a row were.
	slow    int
	verdict verdict
}

// verdict is how a leg stands in the Tally, since it was last counted.
type verdict uint8

const (
	unblamed verdict = iota
	blamed
	recovered
)

// Tally is running totals. P names a path.
type Tally[P any] struct {
	// Timed counts the paths, once for every recount that each was used, and Slow those of them that were.
	Timed, Slow uint64
	// Recovered counts those of Slow that were soon fast again. If that is most, all paths are alike, and a shaper's bucket is now full and now empty.
	Recovered uint64
	// Usual is the rate of the peer's typical path. SlowRate and Path are those of the latest slow one.
	Usual, SlowRate float64
	Path            P
}

// Judge compares the paths from one peer. Any goroutine may use it. Its zero value is ready.
type Judge[P any] struct {
	mu      sync.Mutex
	tally   Tally[P]
	timings int
}

// Add takes a timing of a leg's path. The caller owns the leg.
func (j *Judge[P]) Add(l *Leg, path P, rate float64, now mono.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.follow(rate)
	if j.timings < knownAfter {
		return
	}
	if l.counted == 0 || now.Sub(l.counted) >= recount {
		l.counted, l.verdict = now, unblamed
		j.tally.Timed++
	}
	l.slow++
	if slowFactor*rate > j.tally.Usual {
		l.slow = 0
	}
	switch {
	case l.verdict == unblamed && l.slow >= 2:
		l.verdict, j.tally.SlowRate, j.tally.Path = blamed, rate, path
		j.tally.Slow++
	case l.verdict == blamed && fastFactor*rate > j.tally.Usual:
		l.verdict = recovered
		j.tally.Recovered++
	}
}

// follow keeps Usual above two timings in three, so that half of the paths may be slow. Its steps shrink.
func (j *Judge[P]) follow(rate float64) {
	if j.timings++; j.timings == 1 {
		j.tally.Usual = rate
	}
	step := math.Exp2(max(2/float64(j.timings), leastStep))
	j.tally.Usual = min(max(rate, j.tally.Usual/step), j.tally.Usual*step*step)
}

// Tally returns a copy.
func (j *Judge[P]) Tally() Tally[P] {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.tally
}
