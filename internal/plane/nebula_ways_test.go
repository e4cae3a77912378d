package plane_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/firewall"
	"laneway/internal/knownbug"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// arriveBy is arrive for datagrams that have come to another port.
func (w *world) arriveBy(port int, all ...datagram) {
	for _, d := range all {
		d.to.in.Open(plane.GSOBatch{Data: slices.Clone(d.data)}, d.from.via(port), w.now, w.now)
		d.to.in.Commit(w.now)
	}
	w.pass(2 * ms) // for the wait at a gap
}

// onTwoWays has a Nebula change to a tunnel that arrives by port 1, while port 0 holds the old one's last data.
func onTwoWays(t *testing.T, delivered int) (w *world, old *pair, flow *stream, stalled []datagram) {
	w, old = newPair(t, false)
	flow = newStream(old.a, old.b)
	flow.sendPaced(delivered)
	w.flow()
	stalled = flow.fiveDelayed()
	w.pass(time.Second)
	w.connect(old.a, old.b, false, 1)
	w.arriveBy(1, flow.fiveDelayed()...)
	return w, old, flow, stalled
}

func TestAStalledWaysBacklogIsNotTakenForAReturn(t *testing.T) {
	for name, delivered := range map[string]int{"its tunnel has a rank": 5, "it is its tunnel's first data": 0} {
		t.Run(name, func(t *testing.T) {
			w, _, flow, stalled := onTwoWays(t, delivered)
			w.pass(3 * time.Second)
			w.arriveBy(0, stalled...)
			w.arriveBy(1, flow.fiveDelayed()...)
			flow.expectLost(5)
		})
	}
}

func TestAReturnByAnotherWayIsBelievedOnlyWhileItIsProved(t *testing.T) {
	w, old, flow, _ := onTwoWays(t, 5)
	old.promote()
	w.pass(2 * time.Second)
	unproved := flow.fiveDelayed()
	w.arriveBy(0, unproved...)
	if !slices.ContainsFunc(old.b.events, func(e plane.Event) bool { return e.Kind == plane.EventReturned }) {
		t.Fatal("no proof was asked for")
	}
	old.ba.Nebula().ProveReturn(must(wire.ParseHeader(unproved[4].data)).Counter)
	flow.five()
	flow.expectLost(10)

	stalled := flow.fiveDelayed()
	w.pass(time.Second)
	w.connect(old.a, old.b, false, 1)
	w.arriveBy(1, flow.fiveDelayed()...)
	w.pass(2 * time.Second)
	w.arriveBy(0, stalled...)
	flow.expectLost(15)
}

func TestANewTunnelOnAQuickerWayWaitsForTheOldOnesData(t *testing.T) {
	w, old := newPair(t, false)
	old.ba.Nebula().SetDrain(80 * ms)
	flow := newStream(old.a, old.b)
	flow.five()
	w.pass(time.Second)
	slow := flow.fiveDelayed()
	w.connect(old.a, old.b, false, 1)
	w.arriveBy(1, flow.fiveDelayed()...)
	w.pass(40 * ms)
	w.arrive(slow...)
	w.pass(100 * ms)
	flow.expectLost(0)
}

func TestDataThatOvertakesItsHandshakeByAQuickerWayFollowsTheOldTunnels(t *testing.T) {
	w, old := newPair(t, false)
	old.ba.Nebula().SetDrain(80 * ms)
	flow := newStream(old.a, old.b)
	flow.five()
	w.pass(time.Second)
	slow := flow.fiveDelayed()
	next := w.connect(old.a, old.b, false, 1)
	old.b.SetPrimary(old.ba, w.now)
	old.b.RemoveTunnel(next.ba)
	old.b.Expect(next.ba.LocalIndex(), old.a.v4)
	w.arriveBy(1, flow.fiveDelayed()...)
	w.arrive(slow...)
	must(old.b.AddTunnel(plane.TunnelSpec{
		LocalIndex: next.ba.LocalIndex(), Recv: next.abKey, Addrs: old.a.peer.Addrs, Peer: firewall.PeerOf(old.a.peer), Path: old.a.via(1),
	}, w.now))
	w.pass(100 * ms)
	flow.expectLost(0)
}

func TestANewTunnelWaitsForTheOldOnesDataAtAGap(t *testing.T) {
	w, old := newPair(t, false)
	flow := newStream(old.a, old.b)
	flow.five()
	old.ba.Nebula().Drained(w.now)
	old.ab.Send(wire.TypeTest, wire.SubtypeTestRequest, nil, w.now)
	w.take()
	flow.five()
	w.connect(old.a, old.b, false, 0)
	flow.five()
	w.pass(200 * ms)
	flow.expectLost(0)
}

func TestAHandshakeFollowsTheDataThatHasPassedTheGate(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	s.send(200)
	slow, q := p.a.NewOutbound(p.a), queue{offloadtest.Super(s.packet(100), 0)}
	if _, _, err := slow.Take(p.a.ingress, &q, w.now); err != nil {
		t.Fatal(err)
	}
	p.ab.Nebula().SendRawBehind(p.b.via(0), wire.Header{Counter: 1}.Append(nil), w.now)
	slow.Flush(w.now)
	w.pass(100 * ms)
	if at := slices.IndexFunc(w.wire, func(d datagram) bool { return len(d.data) == wire.HeaderLen }); at != 201 {
		t.Errorf("the handshake followed %d of 201 datagrams", at)
	}
}

func TestALateFailoverSkipsOnlyPastUnprovedData(t *testing.T) {
	for _, unproved := range []bool{false, true} {
		w, p := newPair(t, false)
		s := newStream(p.a, p.b)
		s.send(1)
		p.ab.Nebula().SetUnproved(unproved)
		w.pass(time.Minute)
		p.ab.FailOver(p.b.via(1), false, 0, w.now)
		s.send(1)
		if counter := must(wire.ParseHeader(w.take(1)[0].data)).Counter; counter > 65536 != unproved {
			t.Errorf("unproved: %t, and the next counter is %d", unproved, counter)
		}
	}
}

// We answer Nebula's call before it answers ours, but that answer reaches it last. So it sends on our tunnel, and then on its own.
func TestCrossedHandshakesLoseNothing(t *testing.T) {
	cross := func(t *testing.T, port int) (lost int) {
		w, old := newPair(t, false)
		nebula, ours := old.a, old.b
		flow := newStream(nebula, ours)
		flow.five()
		w.pass(time.Second)
		theirs := w.handshake(nebula, ours, false, ours.via(0), nebula.via(0))
		w.pass(600 * ms)
		w.connect(ours, nebula, false, port)
		w.arriveBy(port, flow.fiveDelayed()...)
		w.pass(120 * ms)
		theirs.promote()
		flow.keepSending()
		return int(flow.sent) - flow.received()
	}
	t.Run("by one way", func(t *testing.T) {
		if lost := cross(t, 0); lost != 0 {
			t.Errorf("%d packets were lost", lost)
		}
	})
	t.Run("by two ways", func(t *testing.T) {
		var symptom error
		if lost := cross(t, 1); lost != 0 {
			symptom = fmt.Errorf("%d packets were lost", lost)
		}
		knownbug.Always(t, "crossed-handshakes-on-two-ways-lose", symptom)
	})
}
