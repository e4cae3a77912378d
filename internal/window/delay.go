package window

import (
	"math"
	"time"

	"laneway/internal/judge"
)

const (
	forever = time.Duration(math.MaxInt64)
	// initialRTT stands in until there is a sample.
	initialRTT = 100 * time.Millisecond
	// noise is the shortest queue that can be told from a host's scheduling.
	noise = 250 * time.Microsecond
)

// delays estimates the round trip, and the queue on the way out.
type delays struct {
	smoothed, variation time.Duration
	oneWay, roundTrip   judge.Least
	// queue is the latest sample's, and bare the smoothed round trip without it.
	queue, bare time.Duration
	// usual is the smoothed queue.
	usual time.Duration
}

// add returns by how much the least delay has fallen.
func (d *delays) add(s Sample) (fell time.Duration) {
	oneWay, roundTrip := s.Arrived.Sub(s.Sent), s.RTT-s.Held
	if d.smoothed == 0 {
		d.smoothed, d.variation, d.bare = s.RTT, s.RTT/2, roundTrip
	}
	if d.oneWay.Known() {
		fell = min(max(0, d.oneWay.Value()-oneWay), s.RTT)
	}
	d.variation += ((d.smoothed - s.RTT).Abs() - d.variation) / 4
	d.smoothed += (s.RTT - d.smoothed) / 8
	// Each can only overstate the queue: the first by the clocks' drift, and the second by a queue on the way back.
	queue := max(0, min(oneWay-d.oneWay.Record(oneWay), roundTrip-d.roundTrip.Record(roundTrip))) // a lying peer can make it wrap
	d.usual += (queue - d.usual) / 64
	d.bare += (roundTrip - queue - d.bare) / 8
	d.queue = queue
	return fell
}

func (d *delays) age() {
	d.oneWay.Age()
	d.roundTrip.Age()
}

// pathQueue is the queue on the way out, and what the leg has learnt by filling it and yielding to it.
type pathQueue struct {
	judge.Queue
	// ripple is the part of the mean delay that does not stand: what comes and goes with jitter, bursts and pauses.
	ripple time.Duration
	// depth is how long it was when it last overflowed.
	depth time.Duration
	// deepest is the longest mean delay of a round, so the queue has room for that much.
	deepest time.Duration
	// draining says that the standing queue has just become much shorter.
	draining bool
	// fell is the most that the standing queue has been below opening, its length as the epoch began.
	opening, fell time.Duration
}

func (q *pathQueue) endRound(r *round, rate float64) {
	before := q.Length()
	q.EndRound(rate)
	q.deepest = max(q.deepest, r.mean())
	q.ripple += (r.mean() - q.Length() - q.ripple) / 4
	q.draining, q.fell = q.Length() < before*7/8, max(q.fell, q.opening-q.Length())
}
