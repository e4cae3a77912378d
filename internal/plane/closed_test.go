package plane_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/wire"
)

// five sends so many packets, and lets them arrive.
func (s *stream) five() {
	s.sendPaced(5)
	s.from.w.flow()
}

// fiveDelayed sends so many packets, and returns them.
func (s *stream) fiveDelayed() []datagram {
	s.sendPaced(5)
	return s.from.w.take()
}

// thereAndBack has a Nebula send on its tunnel, then on a brief one whose data is delayed, and return to the first.
func thereAndBack(t *testing.T) (w *world, flow *stream, brief *pair, stragglers []datagram) {
	w, kept := newPair(t, false)
	flow = newStream(kept.a, kept.b)
	flow.five()
	brief = w.connect(kept.a, kept.b, false, 0)
	stragglers = flow.fiveDelayed()
	kept.promote()
	w.pass(200 * ms)
	return w, flow, brief, stragglers
}

func TestTunnelThatWeClosedTakesNoNewRank(t *testing.T) {
	t.Run("its stragglers come seconds late", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.five()
		stragglers := flow.fiveDelayed()
		w.pass(time.Second)
		w.connect(old.a, old.b, false, 0)
		old.ba.Closed(w.now)
		flow.five()
		w.pass(4 * time.Second)
		w.arrive(stragglers...)
		flow.five()
		flow.expectLost(5)
	})
	t.Run("Nebula left it before any of its data came", func(t *testing.T) {
		w, flow, brief, stragglers := thereAndBack(t)
		brief.ba.Closed(w.now)
		flow.five()
		w.arrive(stragglers...)
		flow.five()
		flow.expectLost(5)
	})
	t.Run("but first data that crosses the close is delivered", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		crossing := flow.fiveDelayed()
		w.connect(old.a, old.b, false, 0)
		old.ba.Closed(w.now)
		w.arrive(crossing...)
		flow.five()
		flow.expectLost(0)
	})
}

// fence has old carry a test reply, which next had preceded.
func (old *pair) fence(next *pair) {
	old.ab.Send(wire.TypeTest, wire.SubtypeTestReply, nil, old.w.now)
	reply := old.w.take()
	old.w.arrive(reply...)
	h, _ := wire.ParseHeader(reply[0].data)
	old.ba.Fence(h.Counter, next.ba)
}

func TestFenceTellsAReturnFromStragglers(t *testing.T) {
	t.Run("Nebula goes back", func(t *testing.T) {
		w, old := newPair(t, false)
		flow, ended := newStream(old.a, old.b), newStream(old.a, old.b)
		flow.five()
		flow.expectLost(0)
		stragglers := ended.fiveDelayed()
		old.fence(w.connect(old.a, old.b, false, 0))
		ended.five()
		ended.expectLost(5)
		flow.five()
		old.promote()
		flow.five()
		flow.expectLost(0)
		w.arrive(stragglers...)
		ended.expectLost(5)
	})
	t.Run("it leaves only after the fence", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.five()
		next := w.connect(old.a, old.b, false, 0)
		old.fence(next)
		old.promote()
		flow.five()
		stragglers := flow.fiveDelayed()
		next.promote()
		flow.five()
		w.arrive(stragglers...)
		flow.five()
		flow.expectLost(5)
	})
	t.Run("it has gone on to a third", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.five()
		old.fence(w.connect(old.a, old.b, false, 0))
		old.promote()
		stragglers := flow.fiveDelayed()
		w.connect(old.a, old.b, false, 0)
		flow.five()
		w.arrive(stragglers...)
		flow.five()
		flow.expectLost(5)
	})
}

func TestFirstDataOnATunnelThatNebulaHasLeftIsNotDelivered(t *testing.T) {
	w, flow, _, stragglers := thereAndBack(t)
	flow.five()
	flow.expectLost(5)
	w.arrive(stragglers...)
	var symptom error
	if n := len(flow.to.packets()); n > 0 {
		symptom = fmt.Errorf("%d packets were delivered after later ones", n)
	}
	knownbug.Always(t, "closed-tunnel-takes-the-top-rank", symptom)
}

func TestNebulaThatGoesBackToItsTunnelAtOnceLosesNothing(t *testing.T) {
	w, flow, _, onBrief := thereAndBack(t)
	w.arrive(onBrief...)
	flow.five()
	var symptom error
	if lost := int(flow.sent) - flow.received(); lost > 0 {
		symptom = fmt.Errorf("%d packets were taken for stragglers", lost)
	}
	knownbug.Always(t, "closed-tunnel-takes-the-top-rank", symptom)
}
