package window

// overflowed reports whether the round's losses or marks are congestion's. It takes the least where congestion is
// likely, or where a wrong guess costs little.
func (c *Controller) overflowed() bool {
	r, b := &c.round, &c.background
	queued, many := r.total.lost > r.calm.lost, r.total.lost > b.chance(b.lost, r.total.all)
	switch {
	case r.marked || b.exceededBy(r.total):
		return true
	case c.state == policed && c.policer.queues && r.longest > 2*c.policer.depth: // no queue here is so long: a host has paused, and made a burst
		return false
	case c.state >= competing && queued && !b.hides(c.size):
		return true
	case c.size < 2*crowded:
		return many
	case c.state == starting:
		return many && r.total.share() > 1-gentleBeta
	}
	return many && (c.state >= competing || c.wary > 0) && (queued || !c.policer.queues)
}

// backOff answers an overflow in a round that carried some rate, and used so much of the window.
func (c *Controller) backOff(carried, used float64) {
	r := &c.round
	c.queue.depth, c.overflowing = r.longest-c.queue.Floor(), overflowEpochs
	c.growth, c.cliff = c.leastGrowth(), max(carried, c.rate)
	proved := c.background.exceededBy(r.total)
	if proved {
		c.policer.queues = r.mean()-c.queue.Floor() > 2*noise
	}
	if c.state > competing || c.state == competing && c.size <= c.fair.size {
		c.cutAsTCP()
		return
	}
	c.background.learn(r.total, r.calm)
	kept := 1 - r.total.share()
	c.size = min(c.size, max(min(c.size, used)*max(beta*kept, 0.25), carried*c.span(0))) // a pause on the way may have lowered the rate too
	unwarned := r.marked || c.queue.depth < 3*target
	if unwarned && c.wary > 0 {
		c.becomePoliced()
		return
	}
	if unwarned && (proved || r.marked || used < 2*crowded) {
		c.wary = policedRounds
	}
	if c.state == starting {
		c.state, c.fair = steady, newCubic(c.size)
		if c.queue.Length() < noise && r.longest > target/2 { // a burst may have overflowed a path that is far from full
			c.growth, c.cliff = maxGrowth/2, 0
		}
		return
	}
	if c.held > 0 || kept < gentleBeta {
		c.size *= gentleBeta
	}
	if c.shortQueue() && c.queue.depth >= leastDepth && kept > gentleBeta {
		c.held = 2 * policedRounds
	}
	if c.state == competing {
		c.fair = cutCubic(min(c.fair.size, c.size), beta)
		c.size = max(c.size, c.fair.size)
	}
}

// cutAsTCP answers an overflow of a window that is TCP's.
func (c *Controller) cutAsTCP() {
	lost := c.round.total
	arrived := c.fair.size * max(1-lost.share()*(1-1/max(lost.runs, 1)), 0.25) // one run says nothing of the overload
	before := c.fair
	c.background.discount()
	if c.fair = cutCubic(arrived, beta); c.state == policed {
		c.fair = cutCubic(arrived, gentleBeta)
		c.fair.step = renoStep(c.fair.size / before.size)
	}
	if before.size < before.plateau {
		c.fair.makeRoom()
	}
	c.size = c.fair.size
}
