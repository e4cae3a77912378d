package window

import (
	"time"

	"laneway/internal/mono"
)

// round gathers the feedback of one round trip, or of minSpan if that is longer.
type round struct {
	began mono.Time
	// total is all of it, and calm the part that met no queue.
	total, calm tally
	marked      bool
	// shortest and longest are of the queue. A pause or a burst delays some datagrams, but only a full path delays all.
	shortest, longest time.Duration
	sum               time.Duration
	// quickest is the shortest, with no allowance for a burst.
	quickest time.Duration
	samples  int
	// The bytes acked arrived between these times on the peer's clock.
	acked    int
	from, to mono.Time
	// peak is the most that was in flight.
	peak       int
	backlogged bool
}

// add takes feedback whose sample met a queue, which is given without and with its own burst.
func (r *round) add(f Feedback, queue, withBurst time.Duration, calm bool) {
	r.total.add(f)
	if calm {
		r.calm.add(f)
	}
	r.marked = r.marked || f.Marked > 0
	r.acked += f.Acked + f.Spurious
	if f.Sent != 0 {
		r.shortest, r.longest = min(r.shortest, queue), max(r.longest, withBurst)
		r.quickest, r.sum, r.samples = min(r.quickest, withBurst), r.sum+queue, r.samples+1
		r.to, r.backlogged = f.Arrived, r.backlogged || f.Backlogged
	}
}

func (r *round) mean() time.Duration { return r.sum / time.Duration(r.samples) }

// rate returns the bytes that arrived in a second. The peer's clock leaves out the way back, but is believed only so far.
func (r *round) rate(now mono.Time) float64 {
	took := now.Sub(r.began)
	return float64(r.acked) / min(max(r.to.Sub(r.from), took/2), 2*took).Seconds()
}
