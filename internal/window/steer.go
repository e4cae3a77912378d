package window

import (
	"math"
	"time"
)

// overflowed reports whether the round's losses or marks are congestion's. It takes the least where congestion is
// likely, or where a wrong guess costs little.
func (c *Controller) overflowed() bool {
	r, b := &c.round, &c.background
	queued, many := r.total.lost > r.calm.lost, r.total.lost > b.chance(b.lost, r.total.all)
	switch {
	case r.marked || b.exceededBy(r.total):
		return true
	case c.state >= competing && queued && !b.hides(c.size):
		return true
	case c.size < 2*crowded:
		return many
	case c.state == starting:
		return many && r.total.share() > 1-gentleBeta
	}
	return many && (c.state >= competing || c.wary > 0) && (queued || !c.policer.queues)
}

// backOff answers an overflow in a round that used so much of the window.
func (c *Controller) backOff(carried, used float64) {
	r := &c.round
	arrived := c.size * max(1-r.total.share()*(1-1/max(r.total.runs, 1)), 0.25) // one run says nothing of the overload
	c.growth, c.overflowing = minGrowth, overflowEpochs
	proved := c.background.exceededBy(r.total)
	if proved {
		c.policer.queues = r.mean()-c.queue.floor.value() > 2*noise
	}
	if c.state == transparent {
		c.background.discount()
		c.fair = cutCubic(c.fair.size, beta)
		return
	}
	if c.state == policed || c.state == competing && c.size <= c.fair.size {
		c.background.discount()
		early := c.size < c.fair.plateau
		c.fair = cutCubic(arrived, beta)
		if c.state == policed {
			c.fair = cutCubic(arrived, gentleBeta)
			c.fair.step = renoStep(c.fair.size / c.size)
		}
		if early {
			c.fair.makeRoom()
		}
		c.size = c.fair.size
		return
	}
	c.background.learn(r.total, r.calm)
	c.size = min(c.size, max(min(c.size, used)/4, carried*c.span(0)))
	unwarned := r.marked || r.longest-c.queue.floor.value() < 2*target
	switch {
	case unwarned && c.wary > 0:
		c.becomePoliced()
	case c.state == competing:
		c.fair = cutCubic(min(c.fair.size, arrived), beta)
		c.size = max(c.size, c.fair.size)
	case c.state == starting:
		c.state, c.fair = steady, newCubic(c.size)
		if c.queue.standing < noise && r.longest > target/2 { // a burst may have overflowed a path that is far from full
			c.growth = maxGrowth / 2
		}
	case r.total.share() > 1-gentleBeta:
		c.size *= gentleBeta
	}
	if unwarned && (proved || r.marked || c.wary > 0 || used < 2*crowded) {
		c.wary = policedRounds
	}
}

// steer sets the window after a round in which it was the limit, and nothing overflowed.
func (c *Controller) steer(carried, used float64, took time.Duration) {
	queue := c.queue.standing
	rtt := max(c.delays.smoothed, noise)
	took = min(took, 2*max(c.delays.smoothed, minSpan)) // a pause earns nothing
	switch c.state {
	case unmeasured, draining, transparent:
	case starting:
		// The eighth is HyStart++'s (RFC 9406). It gives a latecomer a foothold in a long queue, which it takes for distance.
		if queue < max(target/2, c.delays.bare/8) {
			c.size = max(c.size, 2*carried*c.span(0))
			break
		}
		c.state, c.growth, c.fair = steady, maxGrowth/2, newCubic(used)
		c.size = max(c.size/2, min(c.size, carried*c.span(target)))
	case steady:
		c.matchTCP(took, rtt)
		c.followDelay(carried)
		// To yield further would tell no more, and the wait at the sender would cost TCP its own window.
		c.size = max(c.size, min(used, c.fair.size, c.best/2*c.span(queue)))
		if c.squeezed++; !c.contested() || c.queue.draining || carried > max(squeezedShare*c.best, c.peak/3) && c.size > 4*minWindow {
			c.squeezed = 0
		}
		if c.squeezed >= squeezedRounds {
			c.state, c.size = competing, max(c.size, c.fair.size)
		}
	case competing:
		c.followDelay(carried)
		c.matchTCP(took, rtt)
		c.size = max(c.size, c.fair.size)
	case policed:
		share := policedGrowth
		if c.background.hides(c.size) {
			share = 1
		}
		c.fair.grow(took, rtt, share, c.weight())
		if c.size = c.fair.size; c.size*gentleBeta > c.fair.plateau+superPacket { // the limit has risen
			c.state = steady
		}
	}
}

// contested reports whether the queue is one that legs like this one would not keep by themselves.
func (c *Controller) contested() bool {
	return c.queue.standing >= 2*target || c.queue.standing >= noise && c.overflowing > 0
}

// matchTCP grows the window that the leg may compete with.
func (c *Controller) matchTCP(took, rtt time.Duration) {
	switch {
	case c.size > 2*c.fair.size:
	case c.queue.standing < 2*target && (c.overflowing == 0 || c.state == steady): // only legs like this one hold so short a queue
	case !c.policer.everOverflowed():
		size := c.fair.size * (1 + firstGrowth*float64(took)/float64(max(rtt, minSpan/4)))
		c.fair = newCubic(size)
	default:
		c.fair.grow(took, rtt, 1, c.weight())
	}
}

// followDelay moves the window toward the one that holds the queue at the target.
func (c *Controller) followDelay(carried float64) {
	// Each leg queues a little beyond its share of the target, and a small one relatively more, so that shares even out.
	extra := math.Sqrt(c.weight()*c.size*Datagram) / 4
	switch fits := carried*c.span(target) + extra; {
	case c.queue.standing < target && c.queue.latest > target+c.queue.ripple: // it may have begun to stand
		c.size = max(c.size+extra, min(fits, c.size*(1+minGrowth)))
	case c.queue.standing < noise:
		c.size = max(c.size*(1+c.growth)+extra, min(fits, c.size*(1+maxGrowth)))
		c.growth = min(c.growth*1.5, maxGrowth)
	case c.queue.standing < target:
		c.size, c.growth = max(c.size+extra, (c.size+fits)/2), minGrowth
	default:
		c.size, c.growth = max(c.size/2, min(c.size+extra, fits)), minGrowth
	}
}
