package fabric

import (
	"cmp"
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
)

const (
	// A full frame on an underlay of 1,500 bytes. Buckets, queues and other hosts' bursts are counted in these.
	fullFrame = 1514
	// bucketFrames may leave at once after a pause, and a queue holds at least leastFrames.
	bucketFrames, leastFrames = 2, 8
	// Other hosts send bursts of 1 to crossBurst frames.
	crossBurst = 16
)

// A class is one of a path's queues.
type class int

const (
	bestEffort class = iota
	priority
	classes
)

// bottleneck is the rate and queue of a plain link. It holds no packets: told
// when one arrived, it works out when it leaves, so the rate is exact however
// late this process gets to run.
type bottleneck struct {
	busy      [classes]mono.Time // when all that each class has accepted will have been sent
	random    *rand.Rand         // for other hosts alone, so that a seed gives them the same bursts whatever we send
	nextCross mono.Time
}

// accept returns when a frame that arrived at now has been sent, or false if it is dropped.
func (b *bottleneck) accept(p *Path, now mono.Time, size int, c class) (sent mono.Time, ok bool) {
	if p.Rate == 0 {
		return now, true
	}
	b.crossUntil(p, now)
	return b.enqueue(p, now, size, c)
}

func (b *bottleneck) enqueue(p *Path, now mono.Time, size int, c class) (sent mono.Time, ok bool) {
	frame, cost := p.Rate.timeFor(max(size, fullFrame)), p.Rate.timeFor(size)
	bucket, queue := bucketFrames*frame, max(cmp.Or(p.Queue, defaultQueue), leastFrames*frame)
	if p.Policer {
		bucket, queue = queue, 0
	}
	full := now.Add(-bucket)
	sent = max(b.busy[c], full).Add(cost)
	if sent.Sub(now) > queue {
		return 0, false
	}
	b.busy[c] = sent
	if c == priority {
		b.busy[bestEffort] = max(b.busy[bestEffort], full).Add(cost)
	}
	return max(sent, now), true
}

// crossUntil queues other hosts' bursts up to now. They come as a Poisson process.
func (b *bottleneck) crossUntil(p *Path, now mono.Time) {
	if p.Cross == 0 {
		return
	}
	meanGap := float64(p.Cross.timeFor(fullFrame)) * (1 + crossBurst) / 2
	// Bursts from over a second ago have left no trace in the queue.
	b.nextCross = max(b.nextCross, now.Add(-time.Second))
	for b.nextCross <= now {
		for range 1 + b.random.IntN(crossBurst) {
			b.enqueue(p, b.nextCross, fullFrame, bestEffort)
		}
		b.nextCross = b.nextCross.Add(time.Duration(b.random.ExpFloat64() * meanGap))
	}
}
