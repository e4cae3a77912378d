package plane_test

import (
	"testing"
	"time"
)

func TestTunnelThatWeClosedTakesNoNewRank(t *testing.T) {
	t.Run("its stragglers come seconds late", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.sendPaced(5)
		w.flow()
		flow.sendPaced(5)
		stragglers := w.take()
		w.pass(time.Second)
		w.connect(old.a, old.b, false, 0)
		old.ba.Closed(w.now)
		flow.sendPaced(5)
		w.flow()
		w.pass(4 * time.Second)
		w.arrive(stragglers...)
		flow.sendPaced(5)
		w.flow()
		flow.expectLost(5)
	})
	t.Run("Nebula left it before any of its data came", func(t *testing.T) {
		w, kept := newPair(t, false)
		flow := newStream(kept.a, kept.b)
		flow.sendPaced(5)
		w.flow()
		brief := w.connect(kept.a, kept.b, false, 0)
		flow.sendPaced(5)
		stragglers := w.take()
		kept.promote()
		brief.ba.Closed(w.now)
		w.pass(200 * ms)
		flow.sendPaced(5)
		w.flow()
		w.arrive(stragglers...)
		flow.sendPaced(5)
		w.flow()
		flow.expectLost(5)
	})
	t.Run("but first data that crosses the close is delivered", func(t *testing.T) {
		w, old := newPair(t, false)
		flow := newStream(old.a, old.b)
		flow.sendPaced(5)
		crossing := w.take()
		w.connect(old.a, old.b, false, 0)
		old.ba.Closed(w.now)
		w.arrive(crossing...)
		flow.sendPaced(5)
		w.flow()
		flow.expectLost(0)
	})
}
