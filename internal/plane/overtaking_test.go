package plane_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A Laneway that returns to a better link sends a test there first, which takes a counter among its frames'.
func TestRelayWaitsForTheFramesThatATestOvertakes(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, true, 1)
	flow := s.streams[0]
	flow.sendPaced(10)
	w.flow()
	flow.sendPaced(10)
	slow := w.take()
	s.hop.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
	flow.sendPaced(10)
	s.hop.atPoolPort(w.take()...)
	w.pass(30 * ms)
	w.flow()
	w.pass(10 * ms)
	w.arrive(slow...)
	w.pass(10 * ms)
	w.flow()
	flow.expectLost(0)
}

// A Nebula's frames take a new hop at once. Its counters there say nothing of what the old one still has on its way.
func TestNebulasFramesOnANewHopWaitForThoseOnTheOld(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	ar, ra := w.entries(a, r, 9)
	br, rb := w.entries(b, r, 9)
	ra.ForwardTo(rb)
	p := w.handshake(a, b, false, ar.Path(), br.Path()).promote()
	flow := newStream(a, b)
	flow.sendPaced(10)
	w.flow()
	w.pass(2 * time.Second)
	flow.sendPaced(10)
	slow := w.take()

	atA, atRelay := w.entries(a, r, 8)
	atRelay.ForwardTo(rb)
	p.ab.SetPath(atA.Path())
	flow.sendPaced(10)
	w.flow()
	w.pass(15 * ms)
	w.flow()
	w.arrive(slow...)
	w.flow()
	w.pass(time.Second)
	w.flow()
	var symptom error
	if late := b.Stats().Drops[plane.DropLate]; late > 0 {
		symptom = fmt.Errorf("%d packets were dropped as late", late)
	}
	flow.expectLost(int(b.Stats().Drops[plane.DropLate]))
	knownbug.Always(t, "new-hop-overtakes-the-old", symptom)
}

// Nebula goes direct as soon as it hears us that way, with or without a test to answer.
func TestNebulaThatLeavesItsRelayLosesNothing(t *testing.T) {
	for _, tests := range []bool{false, true} {
		w := newWorld(t)
		a, r, b := w.start(1), w.start(2), w.start(3)
		toB, toA := w.relay(a, r, b)
		p := w.handshake(a, b, false, toB, toA).promote()
		p.ba.SetDrain(50 * ms)
		flow := newStream(a, b)
		flow.sendPaced(10)
		w.flow()
		flow.sendPaced(10)
		slow := w.take()
		if tests {
			p.ab.SendOn(b.via(0), wire.TypeTest, wire.SubtypeTestReply, nil, w.now)
		}
		p.ab.SetPath(b.via(0))
		flow.sendPaced(10)
		w.flow()
		w.pass(40 * ms)
		w.arrive(slow...)
		w.flow()
		flow.send(1)
		w.flow()
		flow.expectLost(0)

		// From then on, a first loss delays only as on any path, and the next not at all.
		for lost, wait := range []time.Duration{2 * ms, 0} {
			w.pass(200 * ms)
			flow.send(1)
			w.take()
			flow.send(5)
			w.flow()
			w.pass(wait)
			flow.expectLost(1 + lost)
		}
	}
}
