package plane_test

import (
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

func TestIntakeDropsOnlyNewSegmentsOfABusyTransfer(t *testing.T) {
	w, p := newPair(t, false)
	s := newStream(p.a, p.b)
	refused := func(segments ...uint32) uint64 {
		before := p.b.Stats().Drops[plane.DropWindowQueue]
		for _, n := range segments {
			p.a.read(offloadtest.Super(packettest.TCP(s.src, s.dst, packettest.Segment{Seq: 1000 * n, Flags: packet.ACK, Payload: make([]byte, 1000)}), 0))
			w.flow()
		}
		return p.b.Stats().Drops[plane.DropWindowQueue] - before
	}
	p.ba.Nebula().SetIntake(1)
	if n := refused(0, 1, 2, 3, 4, 5, 6, 7, 8, 9); n != 4 || p.ba.Nebula().Counters().Refused != 4 {
		t.Errorf("%d of 10 segments were dropped, where a burst holds 6", n)
	}
	if refused(3) != 0 {
		t.Error("a retry was dropped")
	}
	if w.pass(200 * ms); refused(10) != 0 || refused(11) != 1 {
		t.Error("after a silence, just the first segment must pass")
	}
	p.b.packets()
	s.send(10)
	w.flow()
	s.expectLost(0)
	if p.ba.Nebula().SetIntake(0); refused(12, 13) != 0 {
		t.Error("a segment was dropped with no limit")
	}
}
