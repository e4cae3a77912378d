package window

// Capacity returns the bytes a second that the leg would send if it had enough. Rate is only what it has had.
func (c *Controller) Capacity() float64 { return c.pace() }

// Merge adds the window of a leg that has the same bottleneck, and is to send no more.
func (c *Controller) Merge(from *Controller) {
	if c.state == unmeasured || c.rate == 0 {
		return
	}
	c.size = min(c.size+from.rate*c.span(0), maxWindow)
	c.rate, c.last, c.best = c.rate+from.rate, c.last+from.rate, c.best+from.rate
	// What the legs lost to each other is not the path's own loss. To go on ignoring as much would starve other hosts.
	c.fair, c.background = newCubic(c.size), background{}
	c.policer.queues = c.policer.queues && from.policer.queues
	if from.unwarned() { // or else it would be cut twice as it found that out
		c.state = policed
	}
}

// Queueing reports whether the latest datagram to be timed had to wait on the path, if only behind its own burst.
func (c *Controller) Queueing() bool { return c.delays.queue > target/2 }

// UsuallyQueueing is Queueing for the mean of many datagrams, which one pause of a host does not sway.
func (c *Controller) UsuallyQueueing() bool { return c.delays.usual > target/2 }
