package compat_test

import (
	"testing"
	"time"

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
