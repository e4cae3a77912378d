package window

import "time"

// dispersion times a path's bottleneck by the bursts of a slow start, long before the window is large enough to fill it.
// A datagram that has waited since before the last sample arrived shows that the bottleneck was busy between the two.
type dispersion struct {
	last Sample
	// So many bytes have passed while it was busy. They took sending to leave, and arriving to arrive.
	bytes             int
	sending, arriving time.Duration
}

// add takes feedback whose sample has waited so long, beyond any jitter.
func (d *dispersion) add(f Feedback, waited time.Duration) {
	if gap := f.Arrived.Sub(d.last.Arrived); d.last.Sent != 0 && gap > 0 && gap <= waited {
		d.bytes, d.sending, d.arriving = d.bytes+f.Acked, d.sending+f.Sent.Sub(d.last.Sent), d.arriving+gap
	}
	d.last = f.Sample
}

// rate returns bytes a second, or 0 unless the path has clearly slowed the bursts down.
func (d *dispersion) rate() float64 {
	if d.arriving < minSpan+d.sending*5/4 {
		return 0
	}
	return float64(d.bytes) / d.arriving.Seconds()
}

// start takes feedback in the starting state, whose sample met a queue. The window doubles each round trip, up to what fills the bottleneck.
func (c *Controller) start(f Feedback, queue time.Duration) {
	if f.Sent != 0 {
		c.bursts.add(f, c.delays.queue-2*c.queue.Scatter())
	}
	if timed := c.bursts.rate(); timed > 0 && timed < c.rate { // the path has carried more, so that was a pause
		c.bursts = dispersion{}
	}
	if queue < 2*target && !c.overflowed() {
		c.size = max(c.size, min(c.size+float64(f.Acked), 3*float64(c.round.peak), maxWindow))
	}
	if fills := c.bursts.rate() * c.span(0); fills > 0 && c.allowed() >= fills {
		c.size = max(fills, minWindow)
		c.state, c.growth, c.fair = steady, minGrowth, newCubic(max(c.size, float64(c.round.peak)))
	}
}

// checkDispersion takes the rate of a round. If the bursts ended the start in it, and it carried far more than they said, they timed a pause and not a bottleneck.
func (c *Controller) checkDispersion(rate float64) {
	if c.state == starting {
		return
	}
	if timed := c.bursts.rate(); timed > 0 && rate > 2*timed && c.overflowing == 0 {
		c.state, c.size = starting, max(c.size, rate*c.span(0))
	}
	c.bursts = dispersion{}
}
