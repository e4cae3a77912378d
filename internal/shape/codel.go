package shape

import (
	"math"
	"time"

	"laneway/internal/mono"
)

// A flow whose packets have all waited too long, for an interval, is told to slow down (RFC 8289).
const interval = 100 * time.Millisecond

// codel decides when to signal congestion to one flow.
type codel struct {
	// due is the time of the next signal, or 0 while the queue is short. last is that of the last.
	due, last mono.Time
	count     int
}

// signal is told whether the queue is long as each packet leaves, and reports whether to mark or drop that packet.
func (c *codel) signal(long bool, now mono.Time) bool {
	switch {
	case !long:
		c.due = 0
	case c.due == 0:
		c.due = now.Add(interval)
		// A queue that is soon long again resumes near the pace that last shortened it.
		if c.count /= 2; now.Sub(c.last) > 16*interval {
			c.count = 0
		}
	case now >= c.due:
		c.count++
		c.due, c.last = c.due.Add(time.Duration(float64(interval)/math.Sqrt(float64(c.count)))), now
		return true
	}
	return false
}
