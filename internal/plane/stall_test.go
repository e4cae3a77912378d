package plane_test

import (
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// fallBehind makes h a host that leaves unread whatever arrives from now on.
func (h *host) fallBehind() {
	since := h.w.now
	h.SetUnread(func(mono.Time) mono.Time { return since })
}

func TestFailedLegIsAwaitedUntilATimeAndNoLonger(t *testing.T) {
	for stall, lost := range map[time.Duration]int{120 * ms: 0, 200 * ms: 10} {
		w, p, l, s := onLane(t)
		overtake(w, s, 5, func() {
			l.AwaitUntil(w.now.Add(200 * ms))
			l.Steer(p.b.via(5), 0)
		})
		w.pass(stall - 40*ms)
		w.flow()
		s.expectLost(lost)
	}
}

// TCP that fills a slow receiver's socket is silent until that has been read.
func TestFlowThatMovesWhileItsWindowLiesInASocketLosesNothing(t *testing.T) {
	w, p, l, s := onLane(t)
	p.b.fallBehind()
	s.send(10)
	w.pass(3 * time.Second)
	l.Steer(p.b.via(5), drain)
	old := w.take()
	s.send(10)
	if len(w.take(1)) > 0 {
		t.Error("the old path, which the routes may now forbid, was sent more")
	}
	w.flow()
	w.pass(500 * ms)
	w.arrive(old...)
	p.b.SetUnread(nil)
	w.pass(time.Second)
	w.flow()
	s.expectLost(0)
}

func TestResentTailWaitsForWhatItHasPassed(t *testing.T) {
	for name, c := range map[string]struct {
		// The datagrams before the tail come so far apart, or with 0 never.
		gap    time.Duration
		behind bool
	}{"a slow path": {gap: 150 * ms}, "a slow receiver": {gap: 250 * ms, behind: true}, "a dead path": {}} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true)
			(&connection{pair: p, port: 1}).send(5000)
			if c.behind {
				p.b.fallBehind()
			}
			(&connection{pair: p, port: 2}).send(5000)
			slow := w.take()
			p.ab.Lanes().Base().Resend(p.b.via(1), 0, w.now)
			tail, from := w.take()[1], p.a.via(1)
			p.b.in.Open(plane.GSOBatch{Data: tail.data}, from, w.now, w.now)
			p.b.in.Commit(w.now)
			if c.gap == 0 {
				if w.pass(200 * ms); len(p.b.packets()) == 0 {
					t.Error("the tail is still held")
				}
				return
			}
			for _, d := range slow {
				w.pass(c.gap)
				w.arrive(d)
			}
			p.b.expectDrops(drops{plane.DropRepeated: 1})
		})
	}
}
