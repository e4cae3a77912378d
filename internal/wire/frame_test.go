package wire

import (
	"net/netip"
	"testing"

	"laneway/internal/packet"
)

func TestFrameVector(t *testing.T) {
	if f := NewFrameHeader(0x01020304, 5, 1, 2); f != 0x0102030405010200 {
		t.Errorf("the frame header is %016x", f)
	}
}

func FuzzFrameHeader(f *testing.F) {
	f.Add(uint64(0x01020304050102ff))
	f.Fuzz(func(t *testing.T, bits uint64) {
		h := FrameHeader(bits)
		piece, last := h.Piece()
		if got := NewFrameHeader(h.Entry(), h.Channel(), piece, last); got != h&^0xff {
			t.Fatalf("%016x was read as %016x", h, got)
		}
	})
}

func FuzzNoPacketHasAFrameFlow(f *testing.F) {
	f.Add(append([]byte{0x45, 0, 0, 20}, make([]byte, 16)...))
	f.Add(append([]byte{0x60, 0, 0, 0, 0, 0, 59}, make([]byte, 33)...))
	if flow := FrameFlow(netip.MustParseAddr("fd00::1"), 3); !IsFrameFlow(&flow) {
		f.Errorf("%+v passes for a packet's flow", flow)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var info packet.Info
		if packet.Parse(b, &info) == nil && IsFrameFlow(&info.Flow) {
			t.Fatalf("%x has the flow of a frame", b)
		}
	})
}
