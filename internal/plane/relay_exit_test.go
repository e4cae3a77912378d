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
