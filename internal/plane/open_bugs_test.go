package plane_test

import (
	"testing"
	"time"

	"laneway/internal/plane"
)

func TestRefusedPacketsAreCountedAsSuchUnderAFullCap(t *testing.T) {
	w, p, flood, refused := cappedBehindRules(t)
	for range 1000 {
		flood.send(2)
		refused.send(2)
		w.pass(ms)
	}
	w.pass(5 * time.Second)
	if d := p.a.Stats().Drops; d[plane.DropOutNoRule] != uint64(refused.sent) {
		t.Errorf("%d of %d refused packets count as out_no_rule", d[plane.DropOutNoRule], refused.sent)
	}
}

func TestAPathsFirstReorderingLosesNothing(t *testing.T) {
	for _, laneway := range []bool{true, false} {
		w, p := newPair(t, laneway)
		s := newStream(p.a, p.b)
		s.five()
		w.pass(2 * time.Second)
		swap := func(by time.Duration) {
			overtaken := s.fiveDelayed()
			s.five()
			w.pass(by)
			w.arrive(overtaken...)
			w.pass(200 * ms)
		}
		swap(ms)
		s.expectLost(0)
		swap(5 * ms) // only the first batch that comes too late is lost
		swap(5 * ms)
		s.expectLost(5)
	}
}
