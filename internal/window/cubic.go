package window

import (
	"math"
	"time"
)

const (
	// beta is the share of its window that CUBIC keeps at a loss. That would leave a path with no queue idle, so there it is gentleBeta.
	beta, gentleBeta = 0.7, 0.85
	// Until its first loss Linux's CUBIC grows by 5% a round trip. A paced sender meets that loss later, so this takes less.
	firstGrowth = 0.045
	// policedGrowth is the share of TCP's growth that is taken where there is hardly a queue. TCP's bursts meet more of the overflows there.
	policedGrowth = 0.6
)

// cubic is the window that one TCP connection would have, if it lost only what congestion drops.
type cubic struct {
	size float64
	// The curve is level at plateau, which it reaches when elapsed, in seconds, has risen to 0.
	plateau, elapsed, scale float64
	// reno is what Reno would have, which adds step in each round trip.
	reno, step float64
}

// newCubic returns a window that has not been cut.
func newCubic(size float64) cubic {
	c := cutCubic(size, beta)
	c.size, c.reno, c.elapsed = size, size, 0
	return c
}

// cutCubic returns a window that has kept a share of its plateau. One that keeps more grows more slowly,
// so that its mean at a given loss rate is the same (RFC 9438, 4.3 and 5.1).
func cutCubic(plateau, kept float64) cubic {
	size, scale := max(kept*plateau, minWindow), 0.4*Datagram*(3+beta)/(1-beta)*(1-kept)/(3+kept)
	return cubic{size: size, plateau: plateau, elapsed: math.Cbrt((size - plateau) / scale), scale: scale, reno: size, step: renoStep(kept)}
}

// makeRoom lowers the plateau of a window that was cut before it regained the last, since another is growing (RFC 9438, 4.7).
func (c *cubic) makeRoom() {
	c.plateau = (c.plateau + c.size) / 2
	c.elapsed = math.Cbrt((c.size - c.plateau) / c.scale)
}

func renoStep(kept float64) float64 {
	kept = min(max(kept, beta), gentleBeta)
	return 3 * (1 - kept) / (1 + kept) * Datagram
}

// grow adds a share of some time's growth. At a given loss rate the mean window goes with the square root of Reno's step, and
// with the power 3/4 of the curve's speed, so both are scaled for the window to be that of so many connections.
func (c *cubic) grow(took, rtt time.Duration, share, connections float64) {
	c.elapsed += share * connections * math.Cbrt(connections) * took.Seconds()
	// A window lasts minSpan at least. In that time a TCP with a shorter round trip takes several steps, and each adds more to its rate.
	steps := connections * float64(max(rtt, minSpan)) / float64(rtt)
	c.reno += share * min(steps*steps*c.step, c.size/32) * float64(took) / float64(max(rtt, minSpan)) // or a crowd of tiny windows would lose a tenth
	c.size = min(1.5*c.size, max(c.reno, c.plateau+c.scale*c.elapsed*c.elapsed*c.elapsed))
}
