package plane_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// A packet with a source route has its next hop in the IP header, and its last in the checksum.
func TestPacketsWithOptionsCrossAsTheKernelWouldCutThem(t *testing.T) {
	for name, c := range map[string]struct {
		v6           bool
		kind         uint8
		size         int
		sourceRouted bool
	}{
		"source route":        {false, 0, 8, true},
		"routing header":      {true, 43, 40, true},
		"destination options": {true, 60, 8, false},
		"long options":        {true, 60, 256, false},
	} {
		for _, laneway := range []bool{true, false} {
			for _, shape := range []struct{ payload, segment, mtu int }{{800, 0, 0}, {3000, 800, 0}, {40000, 800, 0}, {40000, 800, 600}} {
				w, p := newPair(t, laneway)
				p.ab.Lanes().SetMTU(shape.mtu)
				src, hop := p.a.v4, p.b.v4
				if c.v6 {
					src, hop = p.a.v6, p.b.v6
				}
				last := hop
				if c.sourceRouted {
					last = hop.Next()
				}
				// route adds the options to a packet that is summed for the last hop.
				route := func(b []byte) []byte {
					if b = slices.Clone(b); c.v6 {
						copy(b[24:], hop.AsSlice())
						return packettest.WithExtension(b, c.kind, c.size)
					}
					copy(b[16:], hop.AsSlice())
					return packettest.WithOptions(b, c.size)
				}
				from, to, payload := netip.AddrPortFrom(src, 1000), netip.AddrPortFrom(last, openPort), noise(shape.payload)
				for _, plain := range [][]byte{packettest.TCP(from, to, packettest.Segment{Flags: packet.ACK, Payload: payload}), packettest.UDP(from, to, payload)} {
					read := offloadtest.Super(plain, shape.segment)
					var want [][]byte
					for _, b := range offloadtest.Packets(read) {
						want = append(want, route(b))
					}
					read = append(read[:10:10], route(read[10:])...)
					binary.NativeEndian.PutUint16(read[6:], binary.NativeEndian.Uint16(read[6:])+uint16(c.size))
					p.a.read(read)
					w.pass(time.Second) // data to Nebula is paced
					w.flow()
					var got [][]byte
					for _, write := range p.b.writes {
						if write[0] != 0 {
							t.Fatalf("%s, %+v: a write leaves its checksum to the kernel", name, shape)
						}
						got = append(got, write[10:])
					}
					if p.b.writes = nil; !slices.EqualFunc(got, want, slices.Equal) {
						t.Errorf("%s, %+v, Laneway %v: the %d packets that came out are not the %d that were sent", name, shape, laneway, len(got), len(want))
					}
				}
			}
		}
	}
}
