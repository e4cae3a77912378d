package plane_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/plane"
)

// raised counts and forgets h's events of one kind.
func (h *host) raised(kind plane.EventKind) int {
	before := len(h.events)
	h.events = slices.DeleteFunc(h.events, func(e plane.Event) bool { return e.Kind == kind })
	return before - len(h.events)
}

// settle lets a release run to its end.
func (w *world) settle() {
	for range 60 {
		w.pass(10 * ms)
		w.flow()
	}
}

func TestPacketsAfterAPauseWaitUntilTheTunnelIsValidated(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	p.a.WatchPauses(w.now)
	for range 5 {
		p.a.Sweep(w.now)
		w.pass(2 * time.Second)
	}
	s.five()
	s.expectLost(0)

	w.pass(13 * time.Second)
	s.send(300)
	paused := p.ab.Paused()
	w.now = w.now.Add(5 * time.Second) // a second pause, which the first validation knows nothing of
	s.send(1)
	for _, paused := range []time.Duration{paused, 5 * time.Second} {
		w.settle()
		s.expectLost(301)
		if n := p.a.raised(plane.EventUnvalidated); n != 1 {
			t.Fatalf("%d validations were asked for", n)
		}
		p.ab.Validated(paused, w.now)
	}
	w.settle()
	s.expectLost(0)
}

func TestPacketsAtAGateOutliveTheirTunnel(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	s.five()
	p.ab.Invalidate()
	s.send(300)
	p.a.Abandon(p.b.v4, w.now, w.now) // a renewal has timed out
	p.a.RemoveTunnel(p.ab)
	w.settle()
	if p.a.raised(plane.EventWanted) != 1 {
		t.Fatal("no new tunnel was asked for")
	}
	w.connect(p.a, p.b, true, 0)
	w.settle()
	s.expectLost(0)
}

func TestGateHoldsNoMoreThanItsShareOfBytes(t *testing.T) {
	w, p := newPair(t, true)
	s, other := newStream(p.a, p.b), newStream(p.a, w.start(3))
	p.ab.Invalidate()
	s.send(30_000)
	held := p.a.Stats().WaitingPackets
	if held*1200 > 32<<20 || held < 25_000 {
		t.Errorf("%d packets wait", held)
	}
	other.send(100)
	p.a.expectDrops(drops{plane.DropNoTunnel: uint64(30_000 - held)})
}

// One thread releases, so a gate that stayed in use would bound the peer's throughput.
func TestReleaseEndsThoughPacketsKeepComing(t *testing.T) {
	w, p := newPair(t, true)
	s := newStream(p.a, p.b)
	p.ab.Invalidate()
	s.send(1000)
	p.ab.Validated(0, w.now)
	for range 50 {
		s.send(200)
		w.pass(ms)
		w.flow()
	}
	s.send(1)
	w.flow()
	s.expectLost(0)
}
