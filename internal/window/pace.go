package window

import (
	"cmp"
	"time"

	"laneway/internal/mono"
)

const (
	// superPacket is the most that one system call sends. Smaller sends cost more CPU for each byte.
	superPacket = 64 << 10
	// lateness is how much of a late timer's delay is made up for.
	lateness = 1500 * time.Microsecond
	// minAckEvery spares a slow leg's CPU, and maxAckEvery bounds the burst that one acknowledgement releases.
	minAckEvery, maxAckEvery = 16 * Datagram, 16 * superPacket
)

// AckEvery returns after how many bytes to ask for an acknowledgement. It is at most half the window.
// Unasked, the peer sends one at a gap, or wire.MaxAckDelay after a datagram.
func (c *Controller) AckEvery() int {
	w := c.Window()
	return min(max(w/16, minAckEvery, int(c.rate*lateness.Seconds())), w/4, maxAckEvery)
}

// Room returns how much may leave now, which the caller rounds up to whole datagrams. If that is
// nothing, next is when to ask again, or mono.Never if only Feedback can make room.
func (c *Controller) Room(inFlight int, now mono.Time) (room int, next mono.Time) {
	if room = c.Window() - inFlight; room <= 0 {
		return 0, mono.Never
	}
	if c.paced > now {
		return 0, c.paced
	}
	return min(room, 1+int(c.pace()*(min(now.Sub(c.paced), c.burst())+c.lead()).Seconds())), mono.Never
}

// Sent charges what has left, which inFlight includes.
func (c *Controller) Sent(bytes, inFlight int, now mono.Time) {
	c.round.peak = max(c.round.peak, inFlight)
	c.paced = max(c.paced, now.Add(-c.burst())).Add(c.timeFor(bytes))
}

// pace returns bytes a second. It follows the queue from sample to sample, as a window's clocking would, but without its bursts.
func (c *Controller) pace() float64 {
	if c.state == starting && c.bursts.rate() > 0 { // a burst may as well wait here as in the bottleneck's queue
		return c.bursts.rate() * 9 / 8
	}
	return c.allowed() / c.span(c.queue.Latest()-c.queue.ripple)
}

// Window returns how much may be in flight. It has slack for late acknowledgements, so that the pace is usually the limit.
func (c *Controller) Window() int { return int(c.allowed()*9/8 + c.pace()*(minSpan/2).Seconds()) }

// allowed returns what may be sent in a span.
func (c *Controller) allowed() float64 {
	switch c.state {
	case unmeasured:
		return cmp.Or(c.size, initialWindow)
	case starting:
		return c.size * 5 / 4
	case draining:
		return max(c.size/2, min(c.size, c.rate*c.span(0))*4/5, minWindow)
	default:
		return c.size
	}
}

// lead returns how far sending may be ahead of its pace. More means fewer wake-ups, but a short queue has no room for it.
func (c *Controller) lead() time.Duration {
	if c.trial.phase == growing {
		return max(lateness, c.timeFor(trialBurst))
	}
	if c.overflowing > 0 && (c.state != policed || c.policer.depth > target/2) {
		return lateness / 4
	}
	return lateness
}

// burst returns how far sending may fall behind its pace, and catch up at once. Super-packets stay whole on a path with room to spare.
func (c *Controller) burst() time.Duration {
	if c.state == starting && c.bursts.rate() == 0 { // TCP leaves slow start if its acknowledgements are spread over half a round trip
		return c.timeFor(c.Window())
	}
	if c.shortQueue() && c.policer.queues {
		return min(lateness, max(c.queue.depth/2, lateness/2))
	}
	if c.full || c.overflowing > 0 {
		return lateness
	}
	return max(lateness, c.timeFor(superPacket))
}

func (c *Controller) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / c.pace() * float64(time.Second))
}
