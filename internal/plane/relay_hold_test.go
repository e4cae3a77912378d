package plane_test

import (
	"net/netip"
	"testing"
	"time"
)

func TestEntryTakesItsFramesBackWhenItsSuccessorIsRemoved(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, false, 1)
	flow, old, next := s.streams[0], s.ways[0], must(s.hop.a.AddRelay(s.hop.ab, netip.Addr{}, 77))
	next.SetRemote(old.Path().Relay.Index)
	old.Hold(w.now)
	if held := flow.fiveDelayed(); len(held) > 0 {
		t.Fatalf("%d frames left during the hold", len(held))
	}
	old.HandOff(next, w.now)
	flow.five()
	s.hop.a.RemoveRelay(next)
	flow.five()
	flow.expectLost(0)
}

func TestHeldFramesLeaveInOrderAndAFewAtATime(t *testing.T) {
	const held = 3000
	w := newWorld(t)
	s := newStar(w, false, 1)
	flow, way := s.streams[0], s.ways[0]
	for range held / burst {
		way.Hold(w.now)
		flow.sendPaced(burst)
	}
	way.HandOff(way, w.now)
	for range 600 {
		flow.send(2)
		w.pass(ms)
		if len(w.wire) > 40 {
			t.Fatalf("%d frames left within a millisecond", len(w.wire))
		}
		w.flow()
	}
	flow.expectLost(0)
}

func TestHoldThatRunsOutSendsItsFrames(t *testing.T) {
	for _, wait := range []time.Duration{1100 * ms, 2100 * ms} {
		w := newWorld(t)
		s := newStar(w, false, 1)
		flow := s.streams[0]
		s.ways[0].Hold(w.now)
		flow.five()
		w.pass(wait)
		flow.five()
		flow.expectLost(0)
	}
}
