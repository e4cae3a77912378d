package window

import (
	"time"

	"laneway/internal/mono"
)

// queueTarget is how long a flow's packets may keep waiting for the window, beside a round trip.
const queueTarget = 10 * time.Millisecond

// Queue decides when one flow's queue at the sender tells TCP to slow down. Its zero value is ready for use.
type Queue struct {
	above mono.Time // since when every packet has waited too long, or 0
}

// Signals lets a queue stand that keeps the leg full through TCP's cut, even if the leg has yielded for a moment.
// It is asked as each packet of a size leaves the queue, with so many bytes behind it, for a leg that c controls.
// If it says so the packet, which may be a super-packet, is marked with CE, or else dropped.
func (q *Queue) Signals(c *Controller, waited time.Duration, size, behind int, now mono.Time) bool {
	rtt, _ := c.RTT()
	switch {
	case waited < queueTarget+rtt || float64(behind) < max(c.fair.size/2, Datagram):
		q.above = 0
	case q.above == 0:
		q.above = now
	case now.Sub(q.above) > 2*(rtt+waited):
		q.above = now
		return true
	}
	return false
}
