package compat_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/plane"
)

// every does something at each gap for a time, or until the tunnel has left port 0, and reports whether it has.
func (r *rig) every(gap, d time.Duration, do func()) (left bool) {
	for end := r.now.Add(d); r.now < end && r.port == 0; r.run(gap) {
		do()
	}
	return r.port != 0
}

// lengthened returns a rig with light traffic, whose round trip grew from 20 ms some seconds ago.
func lengthened(rtt time.Duration) *rig {
	r := newRig(20 * ms)
	chat := func() { r.send(64, false); r.receive(64) }
	r.every(200*ms, 2*time.Second, chat)
	r.rtt = rtt
	r.every(200*ms, 6*time.Second, chat)
	return r
}

func (r *rig) receiveFull() {
	r.answer(1300, func(plane.Path) {
		r.view.DataHeard, r.view.LongCame, r.view.FullCame, r.view.LongestCame = r.now, r.view.LongCame+1, r.view.FullCame+1, 1300
		r.stir()
	})
}

func TestLongerRouteDoesNotHideANarrowWayBack(t *testing.T) {
	r := lengthened(80 * ms)
	r.back[0] = way{maxSize: 1000}
	if !r.every(200*ms, 3*time.Second, func() {
		for range 10 {
			r.receiveFull()
		}
		r.receive(64)
	}) {
		t.Error("the tunnel has stayed")
	}
}

func TestLongerRouteIsNoExcuseForLoss(t *testing.T) {
	r := lengthened(30 * ms)
	stream := func() { r.send(1000, false) }
	r.every(5*ms, 5*time.Second, stream)
	if r.out[0] = (way{loss: 0.3}); !r.every(5*ms, 3*time.Second, stream) {
		t.Error("the tunnel has stayed")
	}
}

func TestNarrowPathIsLeftThoughAllHaveBecomeLongerAndLossy(t *testing.T) {
	r := newRig(20 * ms)
	stream := func() { r.send(1240, false) }
	r.every(20*ms, 2*time.Second, stream)
	r.rtt = 50 * ms
	for port := range ports {
		r.out[port], r.back[port] = way{loss: 0.1}, way{loss: 0.1}
	}
	if r.every(20*ms, 6*time.Second, stream) {
		t.Fatal("the tunnel has moved for loss that all paths have")
	}
	if r.out[0] = (way{loss: 0.1, maxSize: 1000}); !r.every(20*ms, 6*time.Second, stream) {
		t.Error("the tunnel has stayed")
	}
}

func TestPathThatComesBackNarrowFromAnOutageIsLeftAtTheNextRetry(t *testing.T) {
	r := newRig(60 * ms)
	transfer := func() { r.receiveFull(); r.send(64, false) }
	r.every(4*ms, 3*time.Second, transfer)
	for port := range ports {
		r.out[port], r.back[port] = way{loss: 1}, way{loss: 1}
	}
	r.every(4*ms, 60*ms, r.receiveFull) // the flight
	r.run(400 * ms)
	r.out, r.back = map[int]way{}, map[int]way{0: {maxSize: 1000}}
	if r.run(400 * ms); r.port != 0 {
		t.Fatal("the outage alone has moved the tunnel")
	}
	r.receiveFull()
	if r.run(time.Second); r.port == 0 {
		t.Error("the tunnel has stayed")
	}
}

// jittery is like lengthened, but each way's delay wanders by up to 8 ms, as on Wi-Fi.
func jittery(seed uint64, before, after time.Duration) *rig {
	r, dice := newRig(before), rand.New(rand.NewPCG(seed, 3))
	base := before
	var wander func()
	wander = func() {
		r.rtt = base + 2*time.Duration(dice.Int64N(int64(8*ms)))
		r.after(100*ms, wander)
	}
	wander()
	chat := func() { r.send(64, false); r.receive(64) }
	r.every(200*ms, 2*time.Second, chat)
	base = after
	r.every(200*ms, 6*time.Second, chat)
	return r
}

// stays returns an error if the tunnel stays on its path after a reroute, for any of ten seeds.
func stays(before, after time.Duration, leaves func(*rig) bool) error {
	var seeds []uint64
	for seed := range uint64(10) {
		if !leaves(jittery(seed, before, after)) {
			seeds = append(seeds, seed)
		}
	}
	if seeds != nil {
		return fmt.Errorf("from %v to %v, the tunnel has stayed with seeds %v", before, after, seeds)
	}
	return nil
}

func TestLongerRouteWithJitterHidesNoFault(t *testing.T) {
	for name, c := range map[string]struct {
		rtt    time.Duration
		leaves func(*rig) bool
	}{
		"narrow": {80 * ms, func(r *rig) bool {
			r.back[0] = way{maxSize: 1000}
			return r.every(200*ms, 10*time.Second, func() {
				for range 10 {
					r.receiveFull()
				}
				r.receive(64)
			})
		}},
		"lossy": {30 * ms, func(r *rig) bool {
			stream := func() { r.send(1000, false) }
			r.every(5*ms, 5*time.Second, stream)
			r.out[0] = way{loss: 0.3}
			return r.every(5*ms, 30*time.Second, stream)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Always(t, "jitter-keeps-a-longer-route-a-queue", stays(20*ms, c.rtt, c.leaves))
		})
	}
}
