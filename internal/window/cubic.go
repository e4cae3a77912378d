package window

import (
	"math"
	"time"
)

// CUBIC keeps 0.7 of its window at a loss, which leaves a path with a short queue idle. This keeps more, and grows
// more slowly to match: the mean window at a given loss rate is the same (RFC 9438, 4.3 and 5.1).
const (
	beta = 0.85
	// leastKept bounds the cut that growth makes up for, where heavy loss has deepened it.
	leastKept  = 0.7
	cubicScale = 0.4 * (3.7 / 0.3) * (1 - beta) / (3 + beta) * Datagram // in a second cubed
)

// cubic is the window that one TCP connection would have, if it lost only what congestion drops.
type cubic struct {
	size float64
	// The curve is level at plateau, which it reaches when elapsed, in seconds, has risen to 0.
	plateau, elapsed float64
	// reno is what Reno would have, which adds step in each round trip.
	reno, step float64
}

// renoStep returns the growth that makes up for a cut to some share.
func renoStep(kept float64) float64 {
	kept = min(max(kept, leastKept), beta)
	return 3 * (1 - kept) / (1 + kept) * Datagram
}

func newCubic(size, plateau float64) cubic {
	return cubic{step: renoStep(beta), size: size, reno: size, plateau: plateau, elapsed: math.Cbrt((size - plateau) / cubicScale)}
}

// grow adds a share of some time's growth.
func (c *cubic) grow(took, rtt time.Duration, share float64) {
	c.elapsed += share * took.Seconds()
	c.reno += share * c.step * float64(took) / float64(rtt)
	c.size = min(1.5*c.size, max(c.reno, c.plateau+cubicScale*c.elapsed*c.elapsed*c.elapsed))
}

// cut answers congestion that was met with a window of at most limit.
func (c *cubic) cut(limit float64) {
	from := min(c.size, limit)
	*c = newCubic(max(beta*from, minWindow), from)
}
