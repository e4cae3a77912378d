package tcp

import (
	"math"
	"time"

	"laneway/internal/mono"
)

// RFC 9438, and the parameters of Linux's HyStart.
const (
	cubicC    = 0.4
	cubicBeta = 0.7

	hystartWindow   = 16
	hystartSamples  = 8
	hystartTrainGap = 2 * time.Millisecond
	hystartMinRise  = 4 * time.Millisecond
	hystartMaxRise  = 16 * time.Millisecond
)

// cubic is CUBIC with HyStart, and proportional rate reduction (RFC 6937) in recovery.
type cubic struct {
	s        *Sender
	ssthresh int
	// credit is the part of a segment by which the window has grown beyond cwnd.
	credit float64

	// epoch is when the curve began, or 0. It reaches origin after k seconds.
	epoch              mono.Time
	lastMax, origin, k float64
	// reno is the window that Reno would have.
	reno float64

	// The window and the threshold before recovery, and the deliveries and the count of transmissions in it.
	priorCwnd, priorSsthresh int
	delivered, sentBefore    int

	round hystartRound
}

type hystartRound struct {
	end             int
	start, trainEnd mono.Time
	samples         int
	least           time.Duration
}

func newCubic(s *Sender) *cubic { return &cubic{s: s, ssthresh: math.MaxInt} }

func (c *cubic) acked(a *ack, now mono.Time) {
	s := c.s
	switch {
	case s.state == recovery:
		c.reduce(a)
	case a.delivered == 0:
	case s.cwnd < c.ssthresh:
		if s.cwndLimited || s.cwnd < 2*a.inFlight {
			s.cwnd = min(s.cwnd+a.delivered, c.ssthresh)
		}
		c.hystart(a, now)
	case s.cwndLimited:
		c.grow(a.delivered, now)
	}
	gain := 1.2
	if s.cwnd < c.ssthresh/2 {
		gain = 2
	}
	s.pacingRate = gain * float64(s.mss*max(s.cwnd, s.board.next-s.board.first)) / s.rtt.smoothed.Seconds()
}

func (c *cubic) grow(delivered int, now mono.Time) {
	cwnd := float64(c.s.cwnd)
	if c.epoch == 0 {
		c.epoch, c.reno, c.origin = now, cwnd, max(c.lastMax, cwnd)
		c.k = math.Cbrt((c.origin - cwnd) / cubicC)
	}
	t := (now.Sub(c.epoch) + c.s.rtt.least).Seconds() - c.k
	c.reno += 3 * (1 - cubicBeta) / (1 + cubicBeta) * float64(delivered) / cwnd
	// step is the growth for each segment delivered.
	step := max(max(c.origin+cubicC*t*t*t, c.reno)-cwnd, 0.01) / cwnd
	if c.lastMax == 0 {
		step = max(step, 0.05) // until the first loss, Linux adds 5% a round trip or more
	}
	c.credit += min(step, 0.5) * float64(delivered)
	c.s.cwnd += int(c.credit)
	c.credit -= math.Floor(c.credit)
}

// hystart ends slow start when a train of acknowledgements lasts half a round trip, or the delay rises.
func (c *cubic) hystart(a *ack, now mono.Time) {
	s, r := c.s, &c.round
	if s.board.first > r.end {
		*r = hystartRound{end: s.board.next, start: now, trainEnd: now, least: math.MaxInt64}
	}
	if s.cwnd < hystartWindow || a.rtt == 0 {
		return
	}
	if now.Sub(r.trainEnd) <= hystartTrainGap {
		r.trainEnd = now
	}
	cushion := min(time.Millisecond, time.Duration(4*MaxPayload/s.pacingRate*float64(time.Second)))
	r.samples, r.least = r.samples+1, min(r.least, a.rtt)
	rise := min(max(s.rtt.least/8, hystartMinRise), hystartMaxRise)
	if r.trainEnd.Sub(r.start) > (s.rtt.least+cushion)/2 || r.samples > hystartSamples && r.least > s.rtt.least+rise {
		c.ssthresh = s.cwnd
	}
}

func (c *cubic) reduce(a *ack) {
	if a.delivered+a.lost == 0 {
		return
	}
	c.delivered += a.delivered
	inFlight, sent := c.s.board.inFlight(), c.s.Sent-c.sentBefore
	allowed := (c.ssthresh*c.delivered+c.priorCwnd-1)/c.priorCwnd - sent
	if inFlight <= c.ssthresh {
		allowed = max(c.delivered-sent, a.delivered)
		if a.advanced && a.lost == 0 {
			allowed++
		}
		allowed = min(allowed, c.ssthresh-inFlight)
	}
	if sent == 0 {
		allowed = max(allowed, 1)
	}
	c.s.cwnd = max(inFlight+max(allowed, 0), 1)
}

func (c *cubic) lost(timeout bool) {
	// A timeout in recovery does not lower the threshold a second time.
	if c.s.state == open {
		cwnd := float64(c.s.cwnd)
		c.priorCwnd, c.priorSsthresh, c.delivered, c.sentBefore = c.s.cwnd, c.ssthresh, 0, c.s.Sent
		c.ssthresh = max(int(cwnd*cubicBeta), 2)
		if cwnd < c.lastMax {
			cwnd *= (1 + cubicBeta) / 2 // fast convergence
		}
		c.lastMax = cwnd
	}
	c.epoch, c.credit = 0, 0
	if timeout {
		c.lastMax, c.round = 0, hystartRound{}
	}
}

func (c *cubic) recovered(spurious bool) {
	if spurious {
		c.s.cwnd, c.ssthresh = max(c.s.cwnd, c.priorCwnd), max(c.ssthresh, c.priorSsthresh)
	} else if c.s.state == recovery {
		c.s.cwnd = c.ssthresh
	}
}
