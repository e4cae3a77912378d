package window

import (
	"time"

	"laneway/internal/mono"
)

// policer is what overflows have shown of a limit that delay gives no warning of.
type policer struct {
	// depth is the queue at which the limit was last found.
	depth time.Duration
	// queues says that the limit, however short, is a queue's. What is lost while that is empty has another cause.
	queues bool
	// acked counts bytes, and overflows has that count at the last two, oldest first.
	acked     int
	overflows [2]reading
}

type reading struct {
	acked int
	at    mono.Time
}

func (p *policer) overflowed(now mono.Time) {
	p.overflows = [2]reading{p.overflows[1], {p.acked, now}}
}

func (p *policer) everOverflowed() bool { return p.overflows[1].at != 0 }

// unwarned reports whether the leg keeps overflowing a limit that delay does not show. The small windows of a striped
// connection mostly meet a policer while they compete. Other legs only pass through that state, and would be moved in vain.
func (c *Controller) unwarned() bool {
	return c.state >= policed || c.state == competing && c.weight() < 1 && c.overflowing > 0 && c.queue.depth < leastDepth
}

// Policed returns the bytes a second that a policer or a very short queue lets through, or 0 if that is not what holds the leg back.
// A token bucket is empty at each overflow, so the mean since then is free of its bursts.
func (c *Controller) Policed(now mono.Time) float64 {
	from := c.policer.overflows[0]
	if !c.unwarned() || c.policer.queues && c.policer.depth > 2*target || now <= from.at {
		return 0
	}
	return float64(c.policer.acked-from.acked) / now.Sub(from.at).Seconds()
}

// Relieve says that other traffic may have left the leg's bottleneck. With no queue to show that, TCP's growth could take a minute to.
func (c *Controller) Relieve() {
	if c.state == policed {
		c.state, c.wary, c.best = steady, 2*policedRounds, c.rate
		c.fair = newCubic(c.size / 2) // so that it keeps what it finds
	}
}

func (c *Controller) becomePoliced() {
	c.state, c.policer.depth, c.held = policed, c.round.longest, 0
	plateau := c.size
	// With no queue at all, an epoch's test has taken what others gave up at their last cut. To keep it all would crowd them out.
	if c.policer.depth-c.queue.Floor() < target/2 && plateau < 2*c.fair.size && !c.background.hides(plateau) {
		plateau = min(plateau, max(c.fair.size, c.fair.plateau))
	}
	c.fair = cutCubic(plateau, gentleBeta)
	c.fair.step = renoStep(beta) // the overflow has cut it too
	c.size = c.fair.size
}
