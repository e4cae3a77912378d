package window

import (
	"time"

	"laneway/internal/mono"
)

// Beside a sender that ignores loss, as BBR does, any window that heeds it starves. The window then stands aside, and passes each
// overflow on to the connections inside. Each gets what its own congestion control would with no tunnel.

// crowded is the window of a TCP that loses about 1%.
const crowded = 12 * Datagram

// starved reports whether overflows have taken most of a sizeable rate, and would leave a TCP next to nothing.
// A striped connection must not be slowed on all its legs for one leg's overflows.
func (c *Controller) starved() bool {
	return c.state >= competing && c.fair.size < crowded && c.rate < c.peak/3 && c.peak*c.span(0) > 3*crowded && c.weight() >= 1
}

// standAside follows a round in the transparent state. The window only smooths the connections' bursts.
func (c *Controller) standAside(carried float64, took time.Duration) {
	c.size = max(c.fair.size, (1+maxGrowth)*max(carried, c.rate)*c.span(target+c.queue.Length()))
	if c.fair.grow(took, c.delays.smoothed, policedGrowth, 1); c.fair.size > 2*crowded {
		c.state, c.best, c.wary = steady, c.rate, policedRounds
	}
}

// PassedOn returns when the path last overflowed, if that is for the connections inside to answer, or else 0.
func (c *Controller) PassedOn() mono.Time {
	if c.state != transparent {
		return 0
	}
	return c.policer.overflows[1].at
}
