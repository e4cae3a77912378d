package window_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/sim/bottleneck"
	"laneway/internal/window"
)

func controller() bottleneck.Controller { return new(window.Controller) }

// mean is over some seeds, since who meets each loss is chance. The clock is virtual, so it does not depend on the machine.
func mean(c *bottleneck.Case) (m bottleneck.Outcome) {
	const seeds = 5
	for seed := range uint64(seeds) {
		o := c.Run(controller, 1+seed)
		m.Used, m.Dropped = m.Used+o.Used/seeds, m.Dropped+o.Dropped/seeds
		m.Ours, m.Least, m.Others = m.Ours+o.Ours/seeds, m.Least+o.Least/seeds, m.Others+o.Others/seeds
	}
	return m
}

func TestAPathIsFilledWithoutFloodingIt(t *testing.T) {
	lower := map[string]float64{"cross": 85, "cross40": 80, "shallow-runs": 70}
	for _, c := range bottleneck.Alone {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			if o, want := mean(&c), cmp.Or(lower[c.Name], 90); o.Used < want || o.Least < 50 || o.Dropped > 6 {
				t.Errorf("got %+v, want %.0f%% used", o, want)
			}
		})
	}
}

func TestJitterIsNoQueue(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		c := bottleneck.Case{Link: bottleneck.Link{Mbit: 100, RTT: 30 * time.Millisecond, Queue: 100 * time.Millisecond, Jitter: jitter}}
		for seed := range uint64(5) {
			if o := c.Run(controller, seed); o.Used < 90 {
				t.Errorf("with %v of jitter, seed %d got %+v", jitter, seed, o)
			}
		}
	}
}

func TestAPathsOwnLossIsIgnored(t *testing.T) {
	for _, c := range bottleneck.Rough {
		if c.Loss == 0 {
			continue
		}
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			c.Length = 12*time.Second + 80*c.RTT
			if o := c.Run(controller, 1); o.Used < 80*(1-c.Loss) || o.Dropped > 6 {
				t.Errorf("got %+v", o)
			}
		})
	}
}

func TestLegsShareALossyLinkEvenly(t *testing.T) {
	t.Parallel()
	c := bottleneck.Case{Link: bottleneck.Link{Mbit: 200, RTT: 20 * time.Millisecond, Queue: 20 * time.Millisecond, Loss: 0.05}, Ours: 8}
	var symptom error
	if o := mean(&c); o.Least < 50 {
		symptom = fmt.Errorf("the slowest leg gets %.0f%% of its share", o.Least)
	}
	knownbug.Always(t, "late-prover-starves-on-a-lossy-link", symptom)
}

// No one leg's rate changes what a crowd loses. Legs that took that loss for the path's lost up to half, and left TCP a seventh of its share.
func TestACrowdsOverflowDoesNotPassForThePathsLoss(t *testing.T) {
	for _, c := range bottleneck.Crowds {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			others := 70.0
			if c.Policer && c.Ours > c.Others { // TCP's bursts meet more of the drops there, with or without trials
				others = 33
			}
			c.Length = 16 * time.Second
			if o := c.Run(controller, 1); o.Dropped > 20 || o.Others < others { // a leg loses 10% here anyway, and more in its failed trials
				t.Errorf("got %+v", o)
			}
		})
	}
}

func TestALoneLegKeepsTheQueueShort(t *testing.T) {
	c := bottleneck.Case{Link: bottleneck.Link{Mbit: 20, RTT: 20 * time.Millisecond, Queue: time.Second, Drift: 200e-6}, Length: 2 * time.Minute}
	if o := c.Run(controller, 1); o.Wait > 5*time.Millisecond {
		t.Errorf("got %+v", o)
	}
}

// HyStart ends a new connection's slow start at a queue of 4 ms or more.
func TestAFullLongPathLeavesRoomForSlowStart(t *testing.T) {
	c := bottleneck.Case{Link: bottleneck.Link{Mbit: 100, RTT: 40 * time.Millisecond, Queue: 20 * time.Millisecond}}
	if o := c.Run(controller, 1); o.Wait > 3500*time.Microsecond || o.Used < 98 {
		t.Errorf("got %+v", o)
	}
}

func TestNeitherSideOfASharedPathStarves(t *testing.T) {
	for _, c := range bottleneck.Shared {
		t.Run(c.Name, func(t *testing.T) {
			t.Parallel()
			others, used := 80.0, 90.0
			if strings.HasPrefix(c.Name, "wan-") { // CUBIC's cycle takes seconds there, so a head start outlasts the run
				others, used = 60, 85
			}
			if o := mean(&c); o.Others < others || o.Ours < 60 || o.Used < used {
				t.Errorf("got %+v", o)
			}
		})
	}
}

func TestAnyFeedbackLeavesAUsableWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var c window.Controller
		now := mono.Start
		size := func() int { return rapid.IntRange(0, 1<<24).Draw(t, "size") }
		upTo := func(most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, "time"))
		}
		for range 100 {
			now = now.Add(upTo(3 * time.Second))
			f := window.Feedback{Acked: size(), Lost: size(), Spurious: size(), Marked: size() % 2, InFlight: size()}
			if rtt := upTo(3 * time.Second); rtt > 0 {
				f.Sample = window.Sample{
					Sent: now.Add(-rtt), Arrived: mono.Time(rapid.Int64().Draw(t, "arrived")), RTT: rtt, Held: upTo(rtt), Behind: size(), Backlogged: true,
				}
			}
			c.Update(f, now)
			room, _ := c.Room(0, now)
			if w := c.Window(); w < 2*window.Datagram || room <= 0 || c.AckEvery() > w/2 || !(c.Rate() >= 0) || math.IsInf(c.Rate(), 0) {
				t.Fatalf("window %d and room %d in %+v", w, room, c)
			}
		}
	})
}
