package plane_test

import "testing"

func TestAQuickAnswerDoesNotPassForThatOfLaterData(t *testing.T) {
	w, p := newPair(t, false)
	there, back := newStream(p.a, p.b), newStream(p.b, p.a)
	w.pass(10 * ms)
	for _, s := range []*stream{there, back, there} {
		w.pass(ms / 10)
		s.send(1)
		w.flow()
	}
	if a := p.ab.Activity(); a.DataHeard == 0 || a.DataSpoke <= a.DataHeard {
		t.Errorf("our data came last, yet the times are %+v", a)
	}
}
