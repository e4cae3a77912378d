package plane_test

import "testing"

func TestEntryTakesItsFramesBackWhenItsSuccessorIsRemoved(t *testing.T) {
	w := newWorld(t)
	s := newStar(w, false, 1)
	flow, old, next := s.streams[0], s.ways[0], must(s.hop.a.AddRelay(s.hop.ab, 77))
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
