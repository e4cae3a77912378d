package window

import (
	"cmp"
	"math"
	"time"
)

// longSpan is a round trip from which shares are slow to even out.
const longSpan = 40 * time.Millisecond

// steer sets the window after a round in which it was the limit, and nothing overflowed.
func (c *Controller) steer(carried, used float64, took time.Duration) {
	queue := c.queue.Length()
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
		if c.givesWay() {
			c.giveWay(carried)
			break
		}
		c.matchTCP(took, rtt)
		c.followDelay(carried, used)
		// To yield further would tell no more, and the wait at the sender would cost TCP its own window.
		c.size = max(c.size, min(used, c.fair.size, c.best/2*c.span(queue)))
		if c.squeezed++; !c.contested() || c.queue.draining || carried > max(squeezedShare*c.best, c.peak/3) && c.size > 4*minWindow {
			c.squeezed = 0
		}
		if c.squeezed >= squeezedRounds {
			c.state, c.size = competing, max(c.size, c.fair.size)
		}
	case competing:
		c.followDelay(carried, used)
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
	return c.queue.Length() >= 2*target || c.queue.Length() >= noise && c.overflowing > 0
}

// matchTCP grows the window that the leg may compete with.
func (c *Controller) matchTCP(took, rtt time.Duration) {
	switch {
	case c.size > 2*c.fair.size:
	case c.queue.Length() < 2*target && (c.overflowing == 0 || c.state == steady): // only legs like this one hold so short a queue
	case !c.policer.everOverflowed():
		size := c.fair.size * (1 + firstGrowth*float64(took)/float64(max(rtt, minSpan/4)))
		c.fair = newCubic(size)
	default:
		c.fair.grow(took, rtt, 1, c.weight())
	}
}

// target returns the queue to hold. One that has lately overflowed must keep room for bursts, and for a round trip's growth.
// A long path needs less to outlast the hosts' delays, and there a queue would end new connections' slow start too soon.
func (c *Controller) target() time.Duration {
	most := target * minSpan / max(c.delays.bare, minSpan)
	if c.overflowing > 0 {
		most = min(most, c.queue.depth/5)
	}
	return max(most, 2*noise)
}

// filling reports whether others are filling a queue that has yet to overflow. In a deep one, the shares at the first overflow last for minutes.
func (c *Controller) filling() bool { return c.contested() && !c.policer.everOverflowed() }

// keepUp follows a round in which the window was not the limit. The connections inside fell behind the others while the leg
// yielded, and can catch up only if the window has grown as the others' have.
func (c *Controller) keepUp(used float64, took time.Duration) {
	if rtt := max(c.delays.smoothed, noise); c.state == competing && c.filling() && used > c.size/3 {
		c.matchTCP(min(took, 2*rtt), rtt)
		c.size = max(c.size, c.fair.size)
	}
}

// leastGrowth returns the share by which a window that may be at its path's rate grows in a round. The queue shows it only
// two rounds later, so it must add little to that, however long the path.
func (c *Controller) leastGrowth() float64 { return min(minGrowth, noise.Seconds()/c.span(0)) }

// extra returns what the leg queues beyond its share of the target. For a small one it is relatively more, so that shares even out.
// On a long path that takes many seconds, so there a small one has more still, unless TCP may be sharing a queue that overflows.
func (c *Controller) extra() float64 {
	extra := math.Sqrt(cmp.Or(c.connections, 1)*c.size*Datagram) / 4
	if c.overflowing == 0 {
		extra = max(extra, 2.5*Datagram*min(1, 2*c.span(0)/longSpan.Seconds()-1))
	}
	return extra
}

// followDelay moves the window toward the one that holds the queue at the target, after a round that used so much of it.
func (c *Controller) followDelay(carried, used float64) {
	extra := c.extra()
	q, target, least, most := &c.queue, c.target(), c.leastGrowth(), c.growthLimit(used)
	step, unhindered := extra*least/minGrowth, c.size*(1+c.growth)
	if c.shortQueue() { // growthLimit bounds it
		step = extra
	}
	switch fits := carried*c.span(target) + extra; {
	case q.Length() < target && q.Latest() > max(target+q.ripple, q.Ceiling()): // it may have begun to stand
		c.size = max(c.size+step, min(fits, c.size*(1+least)))
	case q.Length() < noise:
		c.size = max(unhindered+step, min(fits, c.size*(1+maxGrowth)))
		c.growth = min(c.growth*1.5, maxGrowth)
	case q.Length() < target:
		c.size, c.growth = max(c.size+step, (c.size+fits)/2), least
	default:
		c.size, c.growth = max(c.size*c.leastKept(), min(c.size+4*extra, fits)), least // with less, a noisy rate would wear a small window down
	}
	if c.size = min(c.size, most); most < unhindered {
		c.growth = least
	}
}

// leastKept returns the share of the window that a standing queue leaves, however little the round carried.
// A delay under the target may be a busy host's, and the round's rate only what TCP had to send.
func (c *Controller) leastKept() float64 {
	if c.shortQueue() || max(c.queue.Length(), c.queue.Latest()) >= target {
		return 0.5
	}
	return c.span(c.target()) / c.span(c.queue.Length())
}

// growthLimit returns the most that the window may be in the next round. Growth shows in the delay two rounds
// later, which is too late for a short queue.
func (c *Controller) growthLimit(used float64) float64 {
	if !c.shortQueue() {
		return maxWindow
	}
	if c.held > 0 { // others' TCP has been cut too, and must be able to come back
		return c.size + c.weight()*Datagram/2
	}
	step := c.size * (c.growth + 2*c.leastGrowth())
	most := min(c.size, used*17/16) + step // a pace that is far above what is used would only make bursts
	if cliff := c.cliff * c.span(0); c.size*(1+minGrowth) < cliff {
		most = min(most, cliff)
	}
	return max(c.size, most)
}

// shortQueue reports whether the path has lately overflowed with little room beyond the target.
func (c *Controller) shortQueue() bool { return c.overflowing > 0 && c.queue.depth < 4*target }
