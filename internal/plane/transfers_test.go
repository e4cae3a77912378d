package plane_test

import (
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// burst is a TCP super-packet of 30 segments from a to b.
func (p *pair) burst(flags uint8) []byte {
	segment := packettest.Segment{Flags: packet.ACK | flags, Payload: noise(30000)}
	return offloadtest.Super(packettest.TCP(portOf(p.a.v4, 1), portOf(p.b.v4, openPort), segment), 1000)
}

func TestFinFreesATransfersPlace(t *testing.T) {
	w, p := newPair(t, true)
	p.openLane()
	p.use(1)
	for _, step := range []struct {
		flags uint8
		bulk  int
	}{{0, 1}, {packet.FIN, 0}} {
		p.a.read(p.burst(0), p.burst(0), p.burst(step.flags))
		if got := p.ab.Lanes().Placer().Loads(nil, w.now)[1].Bulk; got != step.bulk {
			t.Errorf("after flags %#x the lane has %d transfers, want %d", step.flags, got, step.bulk)
		}
	}
}
