package window

import (
	"time"

	"laneway/internal/handover"
)

// Save returns what the leg has lately carried, and in what round trip.
func (c *Controller) Save() handover.Pace { return handover.Pace{Rate: c.rate, RTT: c.delays.bare} }

// Resume starts a new Controller at the pace that one in another process had. It measures the rest anew, as the pause has emptied the path.
func (c *Controller) Resume(saved handover.Pace) {
	c.delays.bare = min(max(saved.RTT, 0), time.Minute)
	c.size = min(max(saved.Rate*c.span(0), initialWindow/8), maxWindow)
}
