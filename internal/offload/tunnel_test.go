package offload_test

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// tunnelRead returns the read of an inner super-packet behind a tunnel's own header, as a queue has folded it.
func tunnelRead(src, dst netip.AddrPort, own, innerRead []byte, summed bool) []byte {
	const inUDPOverIPv4, outerChecksum = 0x20, 8
	inner := innerRead[offload.HeaderLen:]
	outer := packettest.UDP(src, dst, slices.Concat(own, inner))
	read, at := slices.Concat(innerRead[:offload.HeaderLen], outer), uint16(len(outer)-len(inner))
	if read[1] |= inUDPOverIPv4; summed {
		read[0] |= outerChecksum
	}
	binary.NativeEndian.PutUint16(read[6:], at+binary.NativeEndian.Uint16(read[6:]))
	var e offload.Extension
	binary.LittleEndian.PutUint16(e[12:], at)
	e.Fold(read)
	return read
}

func TestATunnelsSuperPacketIsCutAsTheKernelWould(t *testing.T) {
	payload := bytes.Repeat([]byte("laneway"), 700)
	for _, outer := range [][2]netip.AddrPort{v4, v6} {
		for _, inner := range [][]byte{
			packettest.TCP(v4[0], v4[1], packettest.Segment{Seq: 7, Flags: packet.ACK | packet.PSH, Payload: payload}),
			packettest.TCP(v6[0], v6[1], packettest.Segment{Seq: 7, Flags: packet.ACK | packet.FIN, Payload: payload}),
			packettest.UDP(v4[0], v4[1], payload),
		} {
			for _, own := range [][]byte{payload[:22], payload[:5], nil} {
				for _, summed := range []bool{true, false} {
					innerRead := offloadtest.Super(inner, 1200)
					checkCuts(t, tunnelRead(outer[0], outer[1], own, innerRead, summed), own, offloadtest.Packets(innerRead), summed)
				}
			}
		}
	}
}

func checkCuts(t *testing.T, read, own []byte, want [][]byte, summed bool) {
	t.Helper()
	var (
		s offload.Super
		c offload.Cutter
	)
	if err := s.Parse(read); err != nil || s.Segments() != len(want) || s.CanGoBare() {
		t.Fatalf("%d segments, want %d with their checksums: %v", s.Segments(), len(want), err)
	}
	c.Reset(&s, false)
	for i, inner := range want {
		got := c.Next()
		udp := got[s.Info.L4:]
		sound := summed && packettest.Valid(got) || !summed && binary.BigEndian.Uint16(udp[6:]) == 0
		if !sound || offload.Length(got, s.Info.V6) != len(got) || !bytes.Equal(udp[packet.UDPHeaderLen:], slices.Concat(own, inner)) {
			t.Fatalf("packet %d is %x", i, got[:120])
		}
	}
}

func TestATunnelsInnerHeadersMustBeWhereTheyAreSaidToBe(t *testing.T) {
	read := tunnelRead(v4[0], v4[1], nil, offloadtest.Super(packettest.UDP(v4[0], v4[1], make([]byte, 3000)), 1200), true)
	for _, at := range []uint16{0, 20, 100, 3056, 65535} {
		binary.NativeEndian.PutUint16(read[2:], at)
		if new(offload.Super).Parse(read) == nil {
			t.Errorf("they were found at %d", at)
		}
	}
}
