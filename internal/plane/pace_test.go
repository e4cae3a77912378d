package plane_test

import (
	"testing"
	"time"

	"laneway/internal/plane"
)

// socketRoom is how many full datagrams fit in a socket with Linux's default buffer.
const socketRoom = 92

func TestBurstForNebulaPeerFitsItsSocketAndHoldsUpNoOther(t *testing.T) {
	w, p := newPair(t, false)
	old, ours := w.start(3), w.start(4)
	w.connect(p.a, old, false, 3)
	w.connect(p.a, ours, true, 4)
	flood, toOld, toOurs := newStream(p.a, p.b), newStream(p.a, old), newStream(p.a, ours)
	flood.send(1000)
	toOld.send(10)
	toOurs.send(1000)
	w.arrive(w.take(3, 4)...)
	toOld.expectLost(0)
	toOurs.expectLost(0)
	for range 50 {
		if len(w.wire) > socketRoom {
			t.Fatalf("%d datagrams left within half a millisecond", len(w.wire))
		}
		w.flow()
		w.pass(ms / 2)
	}
	flood.expectLost(0)
}

func TestPacingKeepsOrderAcrossARekey(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(200)
	w.connect(p.a, p.b, false, 1)
	s.send(10)
	w.pass(100 * ms)
	w.flow()
	s.expectLost(0)
}

func TestPacingQueueIsBounded(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(10_000)
	w.pass(time.Second)
	w.flow()
	dropped := p.a.Stats().Drops[plane.DropPacing]
	if dropped == 0 {
		t.Error("the queue took everything")
	}
	s.expectLost(int(dropped))
}

func TestAMoveHoldsMoreThanThePacingQueueAndLosesNothing(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	p.ab.Nebula().SetDrain(300 * ms)
	s.send(1)
	p.ab.SetPath(p.b.via(1))
	for range 600 { // a third of the pace
		s.send(20)
		w.pass(ms)
		w.flow()
	}
	w.pass(time.Second)
	w.flow()
	s.expectLost(0)
}

func TestAPausedSendersBacklogIsPacedAndLosesNothing(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(1)
	w.pass(2500 * ms)
	s.send(7000)
	w.pass(time.Second)
	w.flow()
	s.expectLost(0)
}
