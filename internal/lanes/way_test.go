package lanes

import (
	"testing"
	"time"
)

// waiting is a lane as a survey saw it, at a steady delay.
func waiting(delay time.Duration, mbit float64) *target {
	p := &pair{timed: true, delay: delay, queue: delay}
	t := &target{pair: p, lane: &lane{pair: p, txRate: mbit * 1e6}}
	for w := range wayWaves {
		t.delays[w], t.timed[w] = delay, true
	}
	return t
}

func TestOnlyALaneThatCanAffordItGivesWay(t *testing.T) {
	const here, there = 4 * time.Millisecond, 2 * time.Millisecond
	for name, c := range map[string]struct {
		loaded []*target
		want   int // its place in loaded, or -1
	}{
		"the fastest in the queue":     {[]*target{waiting(here, 500), waiting(here, 950), waiting(there, 1000)}, 1},
		"the queue is one burst":       {[]*target{waiting(here, 100), waiting(there, 100)}, -1},
		"none is in the queue":         {[]*target{waiting(there, 1000), waiting(there, 1000)}, -1},
		"it is already slow":           {[]*target{waiting(here, 800), waiting(there, 1000)}, -1},
		"no other path to judge it by": {[]*target{waiting(here, 1000), waiting(here, 1000)}, -1},
	} {
		var want *lane
		if c.want >= 0 {
			want = c.loaded[c.want].lane
		}
		if got := inTheWay(waiting(here, 0), c.loaded); got != want {
			t.Errorf("%s: the wrong lane gave way", name)
		}
	}
}

func TestQueueIsLongOnlyBesideTheEmptyRoundTrip(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		queue, empty time.Duration
		want         bool
	}{{ms / 2, 0, false}, {3 * ms, ms, true}, {10 * ms, 40 * ms, false}} {
		if p := (pair{floor: time.Hour, delay: time.Hour + c.queue, rtt: c.queue + c.empty}); p.longQueue() != c.want {
			t.Errorf("a queue of %v on a round trip of %v: long is %v", c.queue, c.empty, !c.want)
		}
	}
}
