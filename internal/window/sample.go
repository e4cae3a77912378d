package window

import "time"

// LatestQueue returns how much longer than the quickest datagram the last one to be timed took.
func (c *Controller) LatestQueue() time.Duration { return c.delays.queue }
