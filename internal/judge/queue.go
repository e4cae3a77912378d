// Package judge tells a queue on a path from the path's own delay and jitter. It has no clock, lock or allocation.
//
// Delays come in rounds. A burst or a pause delays some datagrams of a round, but only a queue that stands delays all.
// The path's own delay lies between a floor, which is the mean of its calmest round, and a ceiling, which its jitter could
// reach. The two differ because jitter that keeps the order holds each datagram the longer, the more there are.
// Between them only a trial can tell. A full path delivers no more, so a delay that a higher rate has followed was the
// path's own. journal/one-judge-of-queues.md has what else was tried.
package judge

import "time"

// Verdict is what the delays have shown.
type Verdict uint8

const (
	// Unknown has no round to go by, or a delay that may be jitter's. To send more will tell.
	Unknown Verdict = iota
	// Empty is a delay that the path has by itself.
	Empty
	// Standing is a queue that a whole round has met, whoever fills it.
	Standing
)

// A rate that is clearGain times another is higher by more than chance.
const clearGain = 1.125

// Queue judges one path. Its delays count from the least that has been seen. Its zero value has no sample.
type Queue struct {
	// latest follows the last few samples, and scatter is how far the next one usually is from it.
	latest, scatter time.Duration
	jitter          jitter
	// open is being gathered, and last is the round before it. best has the last rate of the epoch that was clearly
	// above all before it, and the latest delay at no higher a rate.
	open, last, best round
	// floor is known from the end of the first round.
	floor Least
	// tried says that the delay has passed the ceiling in this epoch. What is left of it above the floor is then a queue too.
	tried bool
}

// round sums up some samples, and what the path delivered meanwhile.
type round struct {
	shortest, sum time.Duration
	samples       int
	rate          float64
}

func (r *round) add(delay time.Duration) {
	if r.samples == 0 || delay < r.shortest {
		r.shortest = delay
	}
	r.sum, r.samples = r.sum+delay, r.samples+1
}

func (r *round) mean() time.Duration { return r.sum / time.Duration(max(r.samples, 1)) }

func (r *round) shift(d time.Duration) {
	r.shortest, r.sum = r.shortest+d, r.sum+d*time.Duration(r.samples)
}

// Add takes one datagram's delay, of which the burst that it left in may have caused a part.
func (q *Queue) Add(delay, burst time.Duration) {
	net := delay - burst
	q.scatter += ((net - q.latest).Abs() - q.scatter) / 8
	q.latest += (net - q.latest) / 2
	q.jitter.add(delay)
	q.open.add(net)
}

// EndRound judges the samples since the last call, of which there must be one. The path delivered them
// at some rate, in any unit. That is 0 if the caller does not know it.
func (q *Queue) EndRound(rate float64) {
	q.last, q.open = q.open, round{}
	q.last.rate = rate
	usual := q.last.mean() + 2*q.scatter/time.Duration(q.last.samples) // the mean of a few samples may be low by luck
	floor := q.floor.Record(usual)
	q.tried = q.tried && q.jitter.settled() || q.last.shortest > q.Ceiling()
	switch {
	case rate > clearGain*q.best.rate:
		if own := min(q.best.mean(), q.Ceiling()); q.best.samples > 0 && own > floor && !q.tried {
			q.floor.Set(own)
		}
		q.best = q.last
	case rate <= q.best.rate:
		q.best.sum, q.best.samples = q.last.sum, q.last.samples
	}
}

// Age begins an epoch. What the path's own delay was three epochs ago is forgotten, and a new trial begins.
func (q *Queue) Age() {
	q.floor.Age()
	q.tried, q.best = q.last.shortest > q.Ceiling(), round{}
}

// Shift says that the same path will give delays that are longer by d, as the least has fallen by that much.
func (q *Queue) Shift(d time.Duration) {
	q.floor.shift(d)
	q.best.shift(d)
	q.jitter.previous += d
}

// Excuse says that the caller has shown the present delay to be distance, and will leave it out of later samples.
func (q *Queue) Excuse() { q.latest, q.last = 0, round{} }

// Verdict judges the last round. A queue that is shorter than the resolution counts as none.
func (q *Queue) Verdict(resolution time.Duration) Verdict {
	switch {
	case !q.floor.Known():
		return Unknown
	case q.last.shortest-q.floor.Value() < resolution:
		return Empty
	case q.tried:
		return Standing
	}
	return Unknown
}

// Length returns the queue that stood through the last round, or 0 if none is known to have.
func (q *Queue) Length() time.Duration {
	if !q.tried {
		return 0
	}
	return max(0, q.last.shortest-q.floor.Value())
}

// Latest returns the delay of the last few samples.
func (q *Queue) Latest() time.Duration { return q.latest }

// Scatter returns how far one sample usually is from those before it.
func (q *Queue) Scatter() time.Duration { return q.scatter }

// Floor returns the delay that is known to be the path's own.
func (q *Queue) Floor() time.Duration { return q.floor.Value() }

// Ceiling returns the most delay that may be the path's own.
func (q *Queue) Ceiling() time.Duration { return q.floor.Value() + q.jitter.reach() }
