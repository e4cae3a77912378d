package repair

import "testing"

// TCP times the packets that are delivered late, and its next timeout is then longer still.
func TestNoPacketOutlivesTheLifetimeOnAPathThatOnlyTrickles(t *testing.T) {
	l := newLink()
	s, start := l.stream(1, 1, 60000), l.now
	for !s.Empty() && l.now.Sub(start) < 2*Lifetime {
		first := l.seq
		l.send(200 * ms)
		if l.now = l.now.Add(40 * ms); l.seq > first {
			l.arrive(l.seq-1, l.seq)
		}
	}
	if !s.Empty() {
		t.Errorf("a packet is still being repaired after %v", l.now.Sub(start))
	}
}
