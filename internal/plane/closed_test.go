package plane_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/plane"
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
		old.ba.Nebula().Closed(w.now)
		flow.five()
		w.pass(4 * time.Second)
		w.arrive(stragglers...)
		flow.five()
		flow.expectLost(5)
	})
	t.Run("Nebula left it before any of its data came", func(t *testing.T) {
		w, flow, brief, stragglers := thereAndBack(t)
		brief.ba.Nebula().Closed(w.now)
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
		old.ba.Nebula().Closed(w.now)
		w.arrive(crossing...)
		flow.five()
		flow.expectLost(0)
	})
}

// keepSending sends for longer than stragglers are taken to last.
func (s *stream) keepSending() {
	for range 12 {
		s.five()
	}
	s.from.w.pass(ms)
}

func TestLastingDataTellsAReturnFromStragglers(t *testing.T) {
	t.Run("Nebula goes back", func(t *testing.T) {
		w, old := newPair(t, false)
		flow, ended := newStream(old.a, old.b), newStream(old.a, old.b)
		flow.five()
		flow.expectLost(0)
		stragglers := ended.fiveDelayed()
		w.connect(old.a, old.b, false, 0)
		ended.five()
		ended.expectLost(5)
		flow.five()
		old.promote()
		flow.keepSending()
		flow.expectLost(0)
		w.arrive(stragglers...)
		ended.expectLost(5)
	})
	t.Run("it has come forward again", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.five()
		next := w.connect(old.a, old.b, false, 0)
		old.promote()
		flow.five()
		stragglers := flow.fiveDelayed()
		next.promote()
		flow.five()
		w.arrive(stragglers...)
		flow.five()
		w.pass(time.Second)
		flow.expectLost(5)
	})
	t.Run("it has gone on to a third", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.five()
		w.connect(old.a, old.b, false, 0)
		old.promote()
		stragglers := flow.fiveDelayed()
		w.connect(old.a, old.b, false, 0)
		flow.five()
		w.arrive(stragglers...)
		flow.five()
		w.pass(time.Second)
		flow.expectLost(5)
	})
}

// The new tunnel's socket is read while the old one's has a backlog.
func TestNewTunnelWaitsForTheOldOnesSocket(t *testing.T) {
	w, old := newPair(t, false, withSockets)
	flow := newStream(old.a, old.b)
	flow.five()
	backlog := flow.fiveDelayed()
	arrived := w.now
	old.b.SetUnread(func(mono.Time) mono.Time { return arrived })
	w.connect(old.a, old.b, false, 0)
	flow.five()
	w.pass(300 * ms)
	for _, d := range backlog {
		d.to.in.Open(plane.GSOBatch{Data: d.data}, d.from.via(0), arrived, w.now)
	}
	old.b.in.Commit(w.now)
	old.b.SetUnread(nil)
	flow.five()
	flow.expectLost(0)
}

// Its datagrams are those of a sender that went forward only, whose old tunnel's path is the slower.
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
	flow.keepSending()
	flow.expectLost(0)
}

func TestDataThatWaitsForItsTunnelsTurnDoesNotLookLost(t *testing.T) {
	w, old := newPair(t, false)
	flow := newStream(old.a, old.b)
	flow.five()
	w.connect(old.a, old.b, false, 0)
	flow.five()
	old.promote()
	flow.five()
	old.ab.Send(wire.TypeTest, wire.SubtypeTestReply, nil, w.now)
	w.flow()
	if came, lost := old.ba.Gaps(); lost != 0 {
		t.Errorf("%d came, and %d count as lost", came, lost)
	}
}
