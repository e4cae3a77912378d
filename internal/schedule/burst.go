package schedule

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

const (
	// A burst lasts burstTime at the rate that it must beat, after the bucketProbes that a shaper lets through at once.
	burstTime    = 3 * time.Millisecond
	bucketProbes = 3
	maxBurst     = 20
	// untimed is the length of a burst on a path too fast to time, which only a move can measure.
	untimed = 2
	// burstMargin is how much faster than a transfer a burst may seem to pass, through jitter and with its headers.
	burstMargin = 1.25
)

// burst is the arrivals of the last full-size probes that left back to back on one path. They arrive no faster than its
// narrowest link (Keshav's packet pair, 1991), unless a token bucket passes them at once. So they bound its capacity from above.
type burst struct {
	sent mono.Time
	// length is how many were sent, and count how many have come.
	length, count, size int
	// It is timed from first to last.
	first, last timing
}

type timing struct{ left, arrived mono.Time }

// burstLength returns how many probes of a size tell whether a path is faster than a rate.
func burstLength(rate float64, size int) int {
	n := bucketProbes + int(math.Ceil(rate*burstTime.Seconds()/8/float64(size)))
	if n > 3*maxBurst {
		return untimed
	}
	return min(max(n, bucketProbes+2), maxBurst)
}

func (b *burst) add(probe *path.Probe, arrived mono.Time) {
	if !probe.Long || probe.Sent != b.sent {
		return
	}
	b.count, b.size, b.last = b.count+1, probe.Size, timing{probe.Left, arrived}
	if b.count <= bucketProbes {
		b.first = b.last
	}
}

func (b *burst) recent(now mono.Time) bool { return b.length > 0 && now.Sub(b.sent) < capacityMemory }

// most returns a rate that the path cannot exceed, in bit/s. That is infinite if it kept up with the sender, and 0 unless the burst has all come.
func (b *burst) most(now mono.Time) float64 {
	span := b.last.arrived.Sub(b.first.arrived)
	switch {
	case !b.recent(now) || b.count < b.length:
		return 0
	case span < b.last.left.Sub(b.first.left)+2*path.Resolution:
		return math.Inf(1)
	}
	return 8 * float64((b.count-bucketProbes)*b.size) / span.Seconds()
}
