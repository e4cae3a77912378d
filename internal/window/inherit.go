package window

import (
	"time"

	"laneway/internal/handover"
)

// Save returns what the leg may carry, and in what round trip. Its rate alone lags by several rounds, and says little of a path that was not filled.
func (c *Controller) Save() handover.Pace {
	if c.size == 0 {
		return handover.Pace{}
	}
	return handover.Pace{Rate: max(c.rate, min(c.size, c.allowed())/c.span(c.queue.Latest())), RTT: c.delays.bare}
}

// Resume starts a new Controller at the pace that one in another process had. It measures the rest anew, as the pause has emptied the path.
func (c *Controller) Resume(saved handover.Pace) {
	c.delays.bare = min(max(saved.RTT, 0), time.Minute)
	c.size = min(max(saved.Rate*c.span(0), initialWindow/8), maxWindow)
}
