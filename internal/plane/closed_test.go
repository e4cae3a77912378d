package plane_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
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
