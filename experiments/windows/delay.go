package main

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

const (
	initialWindow, minWindow = 32 * window.Datagram, 4 * window.Datagram
	// target is the queue that a full path is held at.
	target = 4 * time.Millisecond
	// burst is how far sending may be ahead of its pace. The caller's timer is up to half a millisecond late.
	burst = time.Millisecond
	// maxAckEvery bounds the bytes that one acknowledgement releases.
	maxAckEvery = 256 << 10
)

// delayOnly cuts whenever the queue passes a fixed target, and otherwise grows by a fixed share.
type delayOnly struct {
	grown      int // the window, less initialWindow
	steady     bool
	rtt        time.Duration
	leastDelay time.Duration
	paced, cut mono.Time
}

// Window returns how much may be in flight.
func (c *delayOnly) Window() int { return initialWindow + c.grown }

// AckEvery returns after how many bytes to ask for an acknowledgement. It is at most half the window.
// Unasked, the peer sends one at a gap, or wire.MaxAckDelay after a datagram.
func (c *delayOnly) AckEvery() int { return min(c.Window()/4, maxAckEvery) }

// Room returns how much may leave now, which the caller rounds up to whole datagrams. If that is
// nothing, next is when to ask again, or mono.Never if only Feedback can make room.
func (c *delayOnly) Room(inFlight int, now mono.Time) (room int, next mono.Time) {
	if room = c.Window() - inFlight; room <= 0 || c.rtt == 0 {
		return max(room, 0), mono.Never
	}
	if c.paced > now {
		return 0, c.paced
	}
	return min(room, 1+int(c.pace()*burst.Seconds())), mono.Never
}

func (c *delayOnly) pace() float64 { return 2 * float64(c.Window()) / c.rtt.Seconds() }

// Sent charges what has left, which inFlight includes.
func (c *delayOnly) Sent(bytes, inFlight int, now mono.Time) {
	if c.rtt != 0 {
		c.paced = max(c.paced, now.Add(-burst)).Add(time.Duration(float64(bytes) / c.pace() * float64(time.Second)))
	}
}

// Update takes what the peer has reported.
func (c *delayOnly) Update(f window.Feedback, now mono.Time) {
	if f.Sent == 0 {
		return
	}
	delay := f.Arrived.Sub(f.Sent)
	if c.rtt == 0 {
		c.rtt, c.leastDelay = f.RTT, delay
	}
	c.rtt += (f.RTT - c.rtt) / 8
	c.leastDelay = min(c.leastDelay, delay)
	switch congested := delay-c.leastDelay > target || f.Lost > 3*window.Datagram; {
	case congested && f.Sent > c.cut:
		c.grown, c.cut, c.steady = max(c.Window()*9/10, minWindow)-initialWindow, now, true
	case congested || !f.Backlogged:
	case c.steady:
		c.grown += f.Acked / 32
	default:
		c.grown += f.Acked
	}
}
