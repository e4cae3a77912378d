// Package window decides how much one leg of a lane may have in flight, and how fast it may leave, so that the path
// keeps a short queue and the rest waits at the sender. It has no clock, lock or allocation. Sizes are in bytes.
package window

import (
	"time"

	"laneway/internal/mono"
)

const (
	// Datagram is about the size of a full one.
	Datagram = 1400

	initialWindow, minWindow = 32 * Datagram, 4 * Datagram
	// initialRTT stands in until there is a sample.
	initialRTT = 100 * time.Millisecond
	// target is the queue that a full path is held at.
	target = 4 * time.Millisecond
	// burst is how far sending may be ahead of its pace. The caller's timer is up to half a millisecond late.
	burst = time.Millisecond
	// maxAckEvery bounds the bytes that one acknowledgement releases.
	maxAckEvery = 256 << 10
)

// Feedback is what one acknowledgement, or the end of a wait for reordered datagrams, has shown.
type Feedback struct {
	// Acked and Lost have left the flight. Spurious were given as Lost before, and have arrived after all.
	Acked, Lost, Spurious int
	// Marked counts datagrams that a router marked with CE.
	Marked int
	// InFlight is what remains.
	InFlight int
	// Sample is zero unless the newest datagram that arrived is among Acked.
	Sample
}

// Sample times one datagram. The peer supplies Arrived, and may lie.
type Sample struct {
	// Sent is on our clock. Arrived is the kernel's stamp on the peer's, which has any offset, and drifts.
	Sent, Arrived mono.Time
	// RTT runs from Sent until the acknowledgement was read. It includes Held, which runs from Arrived until that was sent.
	RTT, Held time.Duration
	// Delivered is what was acknowledged while the datagram was in flight, and Interval how long that took to arrive, or 0.
	Delivered int
	Interval  time.Duration
	// Backlogged says that more was waiting when it was sent, so the window or the pace was the limit.
	Backlogged bool
}

// Controller is the window and pace of one leg. Its zero value is ready for use.
type Controller struct {
	grown          int // the window, less initialWindow
	steady         bool
	rtt, variation time.Duration
	leastDelay     time.Duration
	rate           float64
	paced, cut     mono.Time
}

// Window returns how much may be in flight.
func (c *Controller) Window() int { return initialWindow + c.grown }

// Rate returns the bytes a second that have lately arrived.
func (c *Controller) Rate() float64 { return c.rate }

// RTT returns the smoothed round trip and its mean deviation (RFC 9002, 5.3).
func (c *Controller) RTT() (smoothed, variation time.Duration) {
	if c.rtt == 0 {
		return initialRTT, initialRTT / 4
	}
	return c.rtt, c.variation
}

// AckEvery returns after how many bytes to ask for an acknowledgement. It is at most half the window.
// Unasked, the peer sends one at a gap, or wire.MaxAckDelay after a datagram.
func (c *Controller) AckEvery() int { return min(c.Window()/4, maxAckEvery) }

// Room returns how much may leave now, which the caller rounds up to whole datagrams. If that is
// nothing, next is when to ask again, or mono.Never if only Feedback can make room.
func (c *Controller) Room(inFlight int, now mono.Time) (room int, next mono.Time) {
	if room = c.Window() - inFlight; room <= 0 || c.rtt == 0 {
		return max(room, 0), mono.Never
	}
	if c.paced > now {
		return 0, c.paced
	}
	return min(room, 1+int(c.pace()*burst.Seconds())), mono.Never
}

func (c *Controller) pace() float64 { return 2 * float64(c.Window()) / c.rtt.Seconds() }

// Sent charges what has left, which inFlight includes.
func (c *Controller) Sent(bytes, inFlight int, now mono.Time) {
	if c.rtt != 0 {
		c.paced = max(c.paced, now.Add(-burst)).Add(time.Duration(float64(bytes) / c.pace() * float64(time.Second)))
	}
}

// Update takes what the peer has reported.
func (c *Controller) Update(f Feedback, now mono.Time) {
	if f.Sent == 0 {
		return
	}
	delay := f.Arrived.Sub(f.Sent)
	if c.rtt == 0 {
		c.rtt, c.variation, c.leastDelay = f.RTT, f.RTT/2, delay
	}
	c.variation += ((c.rtt - f.RTT).Abs() - c.variation) / 4
	c.rtt += (f.RTT - c.rtt) / 8
	c.leastDelay = min(c.leastDelay, delay)
	if f.Interval > 0 {
		c.rate += (float64(f.Delivered)/f.Interval.Seconds() - c.rate) / 4
	}
	switch congested := delay-c.leastDelay > target || f.Lost > 3*Datagram; {
	case congested && f.Sent > c.cut:
		c.grown, c.cut, c.steady = max(c.Window()*9/10, minWindow)-initialWindow, now, true
	case congested || !f.Backlogged:
	case c.steady:
		c.grown += f.Acked / 32
	default:
		c.grown += f.Acked
	}
}

// Timeout says that nothing was acknowledged for a probe timeout, for the nth time in a row.
func (c *Controller) Timeout(n int, now mono.Time) {}

// Inherit is called on a leg that has sent nothing, when a flow comes to it from another, which may be on the same path.
func (c *Controller) Inherit(from *Controller, samePath bool, now mono.Time) {
	if samePath {
		*c = *from
	}
}
