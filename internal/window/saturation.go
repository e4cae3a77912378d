package window

// A window that is new, or has yielded to a pause or a longer route, is below its path's rate for some rounds. What waits
// for it meanwhile has met no congestion. See journal/bugs/window-drops-on-paths-with-room.md.

const (
	// A round adds strongSign to the evidence if the window held a queue near its target. A delay that stays
	// long whatever is sent may be distance, or a busy host's, and adds weakSign. Any other round takes strongSign off.
	strongSign, weakSign = 8, 1
	// proof is the evidence of a full path.
	proof = 8 * strongSign
)

// Saturated reports whether the path has shown that it can carry no more: it has overflowed, or keeps queueing what the window allows.
func (c *Controller) Saturated() bool { return c.overflowing > 0 || c.evidence >= proof }

// weighQueue follows each round.
func (c *Controller) weighQueue() {
	sign := strongSign
	if !c.Queued() {
		sign = -strongSign
	} else if c.queue.standing >= 2*(target+c.timeFor(int(c.extra()))) {
		sign = weakSign
	}
	c.evidence = min(max(c.evidence+sign, 0), 3*proof)
}
