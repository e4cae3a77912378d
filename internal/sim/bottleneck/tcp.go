package bottleneck

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

const segment = window.Datagram

// tcp is a window, with a pace if that is set.
type tcp struct {
	window, pace float64
	paced        mono.Time
	minRTT       time.Duration
}

func newTCP() tcp { return tcp{window: 10 * segment, minRTT: time.Hour} }

func (t *tcp) AckEvery() int { return max(2*segment, int(t.window/64)) }

func (t *tcp) Room(inFlight int, now mono.Time) (int, mono.Time) {
	if t.paced > now {
		return 0, t.paced
	}
	return min(int(t.window)-inFlight, 2*segment), mono.Never
}

func (t *tcp) Sent(bytes, _ int, now mono.Time) {
	if t.pace > 0 {
		t.paced = max(t.paced, now.Add(-ms)).Add(time.Duration(float64(bytes) / t.pace * float64(time.Second)))
	}
}

type cubic struct {
	tcp
	plateau, from, reno float64
	cut                 mono.Time
	lost                bool
}

// CUBIC returns the controller of RFC 9438, as Linux has it: it leaves slow start at a rise in delay, and then grows
// by at least 5% a round trip until its first loss.
func CUBIC() Controller { return &cubic{tcp: newTCP()} }

func (c *cubic) Update(f window.Feedback, now mono.Time) {
	c.minRTT = min(c.minRTT, f.RTT)
	keep := func(share float64) {
		early := c.window < c.plateau
		if c.plateau, c.window = c.window, max(share*c.window, 2*segment); early {
			c.plateau = (c.plateau + c.window) / 2
		}
		c.from, c.reno, c.cut = c.window, c.window, now
	}
	switch acked := float64(f.Acked); {
	case f.Sent <= c.cut:
	case f.Lost+f.Marked > 0:
		keep(0.7)
		c.lost = true
	case c.cut != 0:
		t := now.Sub(c.cut).Seconds() - math.Cbrt((c.plateau-c.from)/segment/0.4)
		c.reno += 0.53 * segment * acked / c.window
		least := c.reno
		if !c.lost {
			least = max(least, c.window+acked/20)
		}
		c.window = min(c.window+acked/2, max(least, c.plateau+0.4*segment*t*t*t))
	case f.RTT > c.minRTT+max(4*ms, c.minRTT/8):
		keep(1)
	default:
		c.window += acked
	}
	c.pace = 2 * c.window / f.RTT.Seconds()
}

// innerTCP is a connection that heeds the overflows which its tunnel passes on. While there are none it is no limit, and its window is 0.
type innerTCP struct {
	tunnel *window.Controller
	window float64
	heeded mono.Time
}

func (t *innerTCP) update(f window.Feedback) {
	switch overflow := t.tunnel.PassedOn(); {
	case overflow == 0:
		t.window = 0
	case overflow > t.heeded || t.window == 0:
		t.window, t.heeded = max(0.7*cmp.Or(t.window, float64(f.InFlight+f.Acked)), 2*segment), overflow
	default:
		t.window += 0.53 * segment * float64(f.Acked) / t.window
	}
}

type bbr struct {
	tcp
	rates               [10]float64
	rounds, flat, acked int
	full                float64
	round, renewed      mono.Time
}

// BBR returns an outline of its first version, which ignores loss.
func BBR() Controller { return &bbr{tcp: newTCP()} }

func (b *bbr) Update(f window.Feedback, now mono.Time) {
	const memory, probe = 10 * time.Second, 200 * ms
	if f.RTT < b.minRTT || now.Sub(b.renewed) > memory+probe+f.RTT {
		b.minRTT, b.renewed = f.RTT, now
	}
	rate := max(slices.Max(b.rates[:]), 10*segment/f.RTT.Seconds())
	if b.acked += f.Acked; f.Sent >= b.round {
		b.rates[b.rounds%len(b.rates)] = float64(b.acked) / now.Sub(b.round).Seconds()
		b.round, b.rounds, b.flat, b.acked = now, b.rounds+1, b.flat+1, 0
		if b.flat <= 3 && rate > 1.25*b.full {
			b.full, b.flat = rate, 0
		}
	}
	gain := [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}[b.rounds%8]
	if b.flat < 3 {
		gain = 2.89
	} else if b.flat == 3 {
		gain = 1 / 2.89
	}
	b.pace, b.window = gain*rate, max(2, gain)*rate*(b.minRTT+ms).Seconds()+4*segment
	if now.Sub(b.renewed) > memory {
		b.window = 4 * segment
	}
}
