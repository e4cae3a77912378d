package compat_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/mono"
)

// wander gives the rig a random load and random faults, for a random time.
func (r *rig) wander(rng *rand.Rand) {
	faults := []way{{loss: 1}, {loss: 1}, {loss: 0.3}, {maxSize: 1000}, {queue: 40 * ms}, {queue: 900 * ms}}
	for _, ways := range []map[int]way{r.out, r.back} {
		fault, share := faults[rng.IntN(len(faults))], []float64{0, 0, 0.2, 0.5, 0.9, 1}[rng.IntN(6)]
		clear(ways)
		for port := range ports {
			if rng.Float64() < share {
				ways[port] = fault
			}
		}
	}
	r.view.Crowded, r.view.DeadPaths = rng.IntN(4) == 0, rng.IntN(2) == 0
	switch rng.IntN(8) {
	case 0:
		r.watch.Need()
	case 1:
		r.watch.Resume()
	case 2:
		r.now = r.now.Add(time.Duration(rng.IntN(8000)) * ms) // this host is paused
	}
	r.act()
	size, gap, kind := []int{100, 1200}[rng.IntN(2)], []time.Duration{10 * ms, 100 * ms, time.Second}[rng.IntN(3)], rng.IntN(4)
	for range 1 + (100*ms<<rng.IntN(8))/gap {
		if kind == 1 {
			r.receive(size)
		} else if kind > 1 {
			r.send(size, kind == 3)
		}
		r.run(gap)
	}
}

func TestAnyFaultsLeaveAMonitorThatWorks(t *testing.T) {
	for seed := range uint64(600) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r := newRig([]time.Duration{2 * ms, 30 * ms, 150 * ms}[rng.IntN(3)])
		r.deaf, r.view.AcceptsRecvErrors = rng.IntN(4) == 0, rng.IntN(8) != 0
		last, steps := r.now, 0
		r.step = r.timers.New(func(mono.Time) {
			if steps++; r.now != last {
				last, steps = r.now, 0
			} else if steps > 200 {
				t.Errorf("seed %d: a busy loop", seed)
				return
			}
			r.act()
		})
		for range 8 {
			r.wander(rng)
		}
		clear(r.out)
		clear(r.back)
		r.view.Crowded = false
		if seed%2 == 0 {
			if r.run(3 * time.Minute); r.timers.Deadline() != mono.Never || !r.asleep || r.port != 0 {
				t.Errorf("seed %d: after 3 idle minutes we send from port %d, or are not at rest", seed, r.port)
			}
		}
		r.talk(10*time.Second, 100)
		r.lines = nil
		r.out[r.port] = way{loss: 1}
		since := r.now
		if outage := r.talk(4*time.Second, 100); outage > 3*time.Second {
			t.Errorf("seed %d: one dead path caused an outage of %v\n%.1500s", seed, outage, r.transcript(since, ""))
		}
	}
}
