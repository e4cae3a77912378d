package window

import (
	"math"
	"slices"
	"time"
)

const (
	forever = time.Duration(math.MaxInt64)
	// initialRTT stands in until there is a sample.
	initialRTT = 100 * time.Millisecond
	// noise is the shortest queue that can be told from a host's scheduling.
	noise = 250 * time.Microsecond
)

// least is the minimum of a delay in each of the last epochs, newest first. It forgets, since routes change and clocks drift.
type least [3]time.Duration

var unknown = least{forever, forever, forever}

// above records d, and returns by how much it exceeds the minimum.
func (l *least) above(d time.Duration) time.Duration {
	return max(0, d-l.record(d)) // a lying peer can make it wrap
}

// record returns the minimum, which may now be d.
func (l *least) record(d time.Duration) time.Duration {
	l[0] = min(l[0], d)
	return l.value()
}

func (l *least) value() time.Duration { return slices.Min(l[:]) }

// raise makes the minimum longer by d.
func (l *least) raise(d time.Duration) { *l = least{l.value() + d, forever, forever} }

func (l *least) age() { *l = least{forever, l[0], l[1]} }

// delays estimates the round trip, and the queue on the way out.
type delays struct {
	smoothed, variation time.Duration
	oneWay, roundTrip   least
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
		d.oneWay, d.roundTrip = least{oneWay, forever, forever}, unknown
	}
	fell = min(max(0, d.oneWay.value()-oneWay), s.RTT)
	d.variation += ((d.smoothed - s.RTT).Abs() - d.variation) / 4
	d.smoothed += (s.RTT - d.smoothed) / 8
	// Each can only overstate the queue: the first by the clocks' drift, and the second by a queue on the way back.
	queue := min(d.oneWay.above(oneWay), d.roundTrip.above(roundTrip))
	d.usual += (queue - d.usual) / 64
	d.bare += (roundTrip - queue - d.bare) / 8
	d.queue = queue
	return fell
}

func (d *delays) age() {
	d.oneWay.age()
	d.roundTrip.age()
}

// pathQueue splits the queue that samples meet into what stands, and what comes and goes with jitter, bursts and pauses.
type pathQueue struct {
	latest, standing, ripple time.Duration
	// depth is how long it was when it last overflowed.
	depth time.Duration
	// draining says that the standing queue has just become much shorter.
	draining bool
	// scatter is how far one sample usually is from the last.
	scatter time.Duration
	// fell is the most that the standing queue has been below opening, its length as the epoch began.
	opening, fell time.Duration
	// floor is of each round's mean. Where jitter keeps the order, a busy path holds every datagram longer than an idle one does.
	floor least
}

// add takes a sample's queue, above a least delay that has just fallen by so much.
func (q *pathQueue) add(queue, fell time.Duration) {
	q.scatter += ((queue - q.latest).Abs() - q.scatter) / 8
	q.latest += (queue - q.latest) / 2
	for i := range q.floor {
		q.floor[i] += min(fell, forever-q.floor[i])
	}
}

func (q *pathQueue) endRound(r *round) {
	mean := r.mean()
	margin := 2 * q.scatter / time.Duration(r.samples) // the mean of a few samples may be low by luck
	standing := max(0, r.shortest-q.floor.record(mean+margin))
	q.standing, q.draining = standing, standing < q.standing*7/8
	q.fell = max(q.fell, q.opening-q.standing)
	q.ripple += (mean - q.standing - q.ripple) / 4
}
