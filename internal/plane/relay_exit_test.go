package plane_test

import "testing"

// A paused Nebula empties its device onto the relay, and then answers the direct call that waited in its socket.
func TestNebulasNewDirectTunnelWaitsForItsDataOnTheRelay(t *testing.T) {
	w := newWorld(t)
	flow := newStar(w, false, 1).streams[0]
	flow.five()
	w.pass(2000 * ms)
	onTheRelay := flow.fiveDelayed()
	w.connect(flow.to, flow.from, false, 0)
	flow.five()
	w.pass(60 * ms)
	w.arrive(onTheRelay...)
	w.settle()
	flow.expectLost(0)
}

// A host that renews its certificate also replaces its tunnel to the relay, and so its entry there.
func TestRelayedNebulaGoesBackAsOurEntryMoves(t *testing.T) {
	w := newWorld(t)
	a, r, b := w.start(1), w.start(2), w.start(3)
	ar, ra := w.connect(a, r, false, 0).entries(1000)
	br, rb := w.connect(b, r, false, 0).entries(1001)
	ra.ForwardTo(rb)
	old, flow := w.handshake(a, b, false, ar.Path(), br.Path()).promote(), newStream(a, b)
	flow.five()
	w.handshake(a, b, false, ar.Path(), br.Path()).promote()
	flow.five()
	_, rb = w.connect(b, r, false, 0).entries(1002)
	ra.ForwardTo(rb)
	old.promote()
	flow.keepSending()
	flow.expectLost(0)
}
