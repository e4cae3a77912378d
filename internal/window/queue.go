package window

import (
	"time"

	"laneway/internal/mono"
)

const (
	// queueTarget is how long a flow's packets may keep waiting for the window on a long path, beside a round trip.
	queueTarget = 10 * time.Millisecond
	// shortTarget is the same on a short path. With less, TCP's cut leaves it too small a window to outlast the hosts' own
	// delays, and the path idles. See journal/clean-lan.md.
	shortTarget = 3 * time.Millisecond
	// turnTarget is for a flow with less than a super-packet queued, which mostly waits for other flows' turns.
	// To slow it would make its packets small, and so costly.
	turnTarget = 100 * time.Millisecond
	// minRTO is Linux's.
	minRTO = 200 * time.Millisecond
	// A window catches up with its flows within growthTime and growthRounds. A much longer wait would teach TCP a timeout of over 3 s.
	growthTime, growthRounds = time.Second, 4
)

// MaxWait returns the longest that a packet is worth keeping for a path that is saturated, or silent. When a path dies or slows, one signal in a round trip
// is too few: TCP times out, and its retransmission must not wait behind the packets that it replaces.
func (c *Controller) MaxWait() time.Duration {
	rtt, _ := c.RTT()
	return minRTO + 2*rtt
}

// Patience returns the longest that a packet may wait for a window that has yet to saturate its path, and so has to grow.
func (c *Controller) Patience() time.Duration {
	rtt, _ := c.RTT()
	return growthTime + growthRounds*rtt
}

// MaxBacklog returns how much may wait for a saturated path: what can leave within MaxWait. Later packets are dropped, since TCP puts the retransmission that it needs most first.
func (c *Controller) MaxBacklog() int { return int(c.pace() * c.MaxWait().Seconds()) }

// needsSlack reports whether TCP needs the whole queueTarget to keep the leg full, however short its path. That is so if
// repairs keep holding its acknowledgements up, or if the path has no room for a queue, as behind a policer.
func (c *Controller) needsSlack() bool {
	return c.background.hides(c.size) || c.overflowing > 0 && c.queue.depth < leastDepth
}

// Queue decides when one flow's queue at the sender tells TCP to slow down. Its zero value is ready for use.
type Queue struct {
	above mono.Time // since when every packet has waited too long, or 0
	// passed is the last overflow that the flow has been told of.
	passed mono.Time
}

// Signals lets a queue stand that keeps the leg full through TCP's cut, even if the leg has yielded for a moment.
// It is asked as each packet of a size leaves the queue, with so many bytes behind it, for a leg that c controls.
// If it says so the packet, which may be a super-packet, is marked with CE, or else dropped if the path is saturated.
func (q *Queue) Signals(c *Controller, waited time.Duration, size, behind int, now mono.Time) bool {
	rtt, _ := c.RTT()
	allowed := queueTarget + rtt
	if behind < superPacket {
		allowed = turnTarget + rtt
	} else if c.OwnLoss() > 0 { // TCP's window must also cover the wait for a repair, and for the repair of that
		allowed += 2 * rtt
	} else if !c.needsSlack() {
		// A short path's own queue is nearly enough, and a packet that waits little is sealed from the cache.
		allowed = min(allowed, shortTarget+3*max(0, rtt-minSpan))
	}
	switch {
	case c.PassedOn() > q.passed:
		q.passed = c.PassedOn()
		return true
	case c.filling(): // a cut would end CUBIC's quick first growth, while the others' goes on
		q.above = 0
	case waited < allowed || behind == 0 || (waited+minSpan).Seconds()*c.rate < c.fair.size/2:
		q.above = 0
	case q.above == 0:
		q.above = now
	case now.Sub(q.above) > 2*(rtt+waited):
		q.above = now
		return true
	}
	return false
}
