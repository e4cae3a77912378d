package plane_test

import "testing"

// The packet that confirms a responder's tunnel need not be the one that declares the peer's epoch, and is reported before it is read.
func TestMoveToATunnelWhosePeerHasYetToDeclareItsEpochLosesNothing(t *testing.T) {
	w, p, _, s := onLane(t)
	overtake(w, s, 7, func() {
		next := w.handshake(p.b, p.a, true, p.a.via(7), p.b.via(7)).promote()
		w.take(7)
		newStream(p.b, p.a).send(1)
		if w.arrive(w.take(7)...); !next.ba.Laneway() || next.ba.PeerEpoch() != 0 {
			t.Fatal("the tunnel must be confirmed, and lack the peer's epoch")
		}
	})
	w.flow()
	s.expectLost(0)
	p.b.expectDrops(nil)
}
