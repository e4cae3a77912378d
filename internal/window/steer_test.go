package window

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

// onLongPath returns a leg that fills 100 Mbit/s at 40 ms, and has just met a standing queue.
func onLongPath(s state, standing time.Duration) *Controller {
	c := &Controller{state: s, size: 360 * Datagram, fair: newCubic(360 * Datagram), rate: 12e6}
	c.delays.bare, c.delays.smoothed = 40*time.Millisecond, 40*time.Millisecond+standing
	c.meet(0)
	c.meet(standing)
	return c
}

// meet has the leg's judge see a round in which every datagram met one queue.
func (c *Controller) meet(queue time.Duration) {
	for range 64 {
		c.queue.Add(queue, 0)
	}
	c.queue.EndRound(0)
}

func TestASlightDelayInARoundWithLittleToSendKeepsTheWindow(t *testing.T) {
	c := onLongPath(steady, time.Millisecond)
	before := c.size
	if c.followDelay(c.rate/4, c.size*0.6); c.size < before*0.95 || c.size >= before {
		t.Errorf("the window went from %.0f to %.0f", before, c.size)
	}
}

func TestTCPIsNotSlowedBeforeOthersHaveFilledTheQueue(t *testing.T) {
	for _, overflowed := range []bool{false, true} {
		c := onLongPath(steady, 10*time.Millisecond)
		if overflowed {
			c.policer.overflowed(mono.Start)
		}
		var q Queue
		signalled := false
		for i := range 1000 {
			signalled = signalled || q.Signals(c, 80*time.Millisecond, superPacket, 10*superPacket, mono.Start.Add(time.Duration(i)*time.Millisecond))
		}
		if signalled != overflowed {
			t.Errorf("overflowed is %t, and signalled %t", overflowed, signalled)
		}
	}
}

func TestAnUnusedWindowKeepsUpWithOthersOnlySoFar(t *testing.T) {
	c := onLongPath(competing, 10*time.Millisecond)
	used := c.size * 2 / 3
	for range 100 {
		c.keepUp(used, c.delays.smoothed)
	}
	if c.size < 2*used || c.size > 4*used {
		t.Errorf("the window is %.0f, with %.0f in use", c.size, used)
	}
}
