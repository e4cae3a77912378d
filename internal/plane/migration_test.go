package plane_test

import (
	"slices"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/wire"
)

// One thread has read a packet and is slow to seal it, while another sends the flow's next on a new tunnel.
func TestTwoTunnelsToANebulaPeerAreNotInterleaved(t *testing.T) {
	for name, late := range map[string]bool{"the slow thread is waited for": false, "however long it takes": true} {
		w, p := newPair(t, false)
		s := newStream(p.a, p.b)
		s.send(1)
		slow, q := p.a.NewOutbound(p.a), queue{offloadtest.Super(s.packet(100), 0)}
		if _, _, err := slow.Take(p.a.ingress, &q, w.now); err != nil {
			t.Fatal(err)
		}
		next := w.handshake(p.a, p.b, false, p.b.via(0), p.a.via(0)).promote()
		s.send(1)
		want := []wire.Index{p.ab.RemoteIndex(), p.ab.RemoteIndex(), next.ab.RemoteIndex()}
		if late {
			w.pass(10 * ms)
		}
		slow.Flush(w.now)
		w.pass(10 * ms)
		var got []wire.Index
		for _, d := range w.take() {
			got = append(got, must(wire.ParseHeader(d.data)).Index)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: the indexes on the wire were %v, want %v", name, got, want)
		}
	}
}

func TestMoveByChoiceWaitsForTheOldPathAndSkipsNothing(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	p.ab.Nebula().SetDrain(20 * ms)
	s.send(1)
	p.ab.SetPath(p.b.via(1))
	s.send(5)
	if w.pass(19 * ms); len(w.wire) != 1 {
		t.Fatalf("%d datagrams left before the old path had drained", len(w.wire)-1)
	}
	w.pass(2 * ms)
	if last := w.wire[len(w.wire)-1]; last.port != 1 || must(wire.ParseHeader(last.data)).Counter != wire.FirstCounter+5 {
		t.Errorf("the last datagram took port %d, with the header %x", last.port, last.data[:wire.HeaderLen])
	}
	w.flow()
	s.expectLost(0)
}

func TestForcedMovePutsStragglersOutsideTheNebulaWindow(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(1)
	p.ab.FailOver(p.b.via(1), false, 0, w.now)
	s.send(1)
	old, moved := must(wire.ParseHeader(w.take(0)[0].data)), must(wire.ParseHeader(w.take(1)[0].data))
	if moved.Counter <= old.Counter+65536 {
		t.Errorf("counter %d followed %d", moved.Counter, old.Counter)
	}
}

func TestDrainHoldsUntilItIsEndedAndTestsAheadOfWhatItHolds(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(1)
	p.ab.Nebula().Drain(wire.MaxLabel, w.now)
	p.ab.SetPath(p.b.via(1))
	s.send(5)
	w.pass(time.Second)
	var last wire.Header
	for _, d := range w.wire[1:] {
		if last = must(wire.ParseHeader(d.data)); d.port != 0 || last.Type != wire.TypeTest || len(d.data) != wire.Overhead+8 {
			t.Fatalf("%x left on port %d during the drain", d.data, d.port)
		}
	}
	sent := len(w.wire)
	p.ab.Nebula().Drained(w.now)
	if w.pass(4 * ms); len(w.wire) != sent {
		t.Fatal("data left while Nebula 1.12 could still be delivering what came before the test")
	}
	w.pass(2 * ms)
	if first := w.wire[sent]; sent < 3 || first.port != 1 || must(wire.ParseHeader(first.data)).Counter != last.Counter+1 {
		t.Errorf("after %d tests up to counter %d, port %d took %x", sent-1, last.Counter, first.port, first.data[:wire.HeaderLen])
	}
	w.flow()
	s.expectLost(0)
}

// The thread has taken the old path and a counter behind the drain's tests, and seals only after they are answered.
func TestSlowThreadDoesNotUseAPathThatHasDrained(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(1)
	p.ab.Nebula().Drain(wire.MaxLabel, w.now)
	slow, q := p.a.NewOutbound(p.a), queue{offloadtest.Super(s.packet(100), 0)}
	if _, _, err := slow.Take(p.a.ingress, &q, w.now); err != nil {
		t.Fatal(err)
	}
	p.ab.SetPath(p.b.via(1))
	w.flow()
	p.ab.Nebula().Drained(w.now)
	slow.Flush(w.now)
	if w.pass(6 * ms); len(w.wire) != 1 || w.wire[0].port != 1 {
		t.Errorf("its datagram did not take the new path: %+v", w.wire)
	}
}

func TestNewTunnelWaitsForWhatASlowThreadHasBegunOnTheOld(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.five()
	slow, q := p.a.NewOutbound(p.a), queue{offloadtest.Super(s.packet(100), 0)}
	if _, _, err := slow.Take(p.a.ingress, &q, w.now); err != nil {
		t.Fatal(err)
	}
	w.connect(p.a, p.b, false, 0)
	s.five()
	w.settle()
	slow.Flush(w.now)
	w.settle()
	s.expectLost(0)
}

func TestForcedMoveDropsWhatADrainHolds(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(1)
	p.ab.Nebula().Drain(wire.MaxLabel, w.now)
	s.send(5)
	p.ab.FailOver(p.b.via(1), false, w.now, w.now)
	s.send(1)
	w.pass(time.Second)
	w.flow()
	s.expectLost(5)
}

func TestNoTestRequestIsLongerThanALabel(t *testing.T) {
	w, p := newPair(t, false)
	p.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, make([]byte, 17), w.now)
	p.ab.SendOn(p.b.via(0), wire.TypeTest, wire.SubtypeTestRequest, wire.Label(17).Body(), w.now)
	for _, d := range w.take() {
		if len(d.data) != wire.Overhead+8 {
			t.Errorf("a request has %d bytes", len(d.data)-wire.Overhead)
		}
	}
}
