package window

// A window that is new, or has yielded to a pause or a longer route, is below its path's rate for some rounds. What waits
// for it meanwhile has met no congestion. See journal/bugs/window-drops-on-paths-with-room.md.

const (
	// A round in which the window was the limit adds to the evidence of a full path: most if it held a queue near its target, and least
	// if the delay was far longer, which may be distance or a busy host's. One in which it was not, or grew to a new height, takes some off.
	queuedSign, levelSign, distantSign, roomSign = 8, 4, 2, -4
	// proof is enough evidence.
	proof = 64
	// The highest window fades by a share each round, and a new height is twice that share above it.
	heightFade = 0.01
)

// saturation is what the last rounds have shown of a full path.
type saturation struct {
	evidence int
	height   float64
}

// Saturated reports whether the path has shown that it can carry no more: it has overflowed, or the window has long been the limit without growing.
func (c *Controller) Saturated() bool {
	return (c.overflowing > 0 || c.saturation.evidence >= proof) && !c.suspectsOwnLoss()
}

// weighRound follows each round.
func (c *Controller) weighRound() {
	s, sign := &c.saturation, levelSign
	switch {
	case !c.full || c.size > s.height*(1+2*heightFade):
		sign = roomSign
	case c.queue.Length() >= 2*(target+c.timeFor(int(c.extra()))):
		sign = distantSign
	case c.Queued():
		sign = queuedSign
	}
	s.evidence, s.height = min(max(s.evidence+sign, 0), 3*proof), max(c.size, s.height*(1-heightFade))
}
