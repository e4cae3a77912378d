package plane_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// FuzzChase has the chase read back whatever a's device yields, after whatever b's did.
// Copies must deliver nothing, and only a stock peer may be sent keep-alives.
func FuzzChase(f *testing.F) {
	for _, ends := range [][2]string{{"10.0.0.1:2000", "10.0.0.2:2000"}, {"[fd00::1]:2000", "[fd00::2]:2000"}} {
		a, b := netip.MustParseAddrPort(ends[0]), netip.MustParseAddrPort(ends[1])
		said := packettest.TCP(a, b, packettest.Segment{Flags: packet.ACK, Options: []byte{1, 1, 8, 10, 11: 1}, Payload: noise(50)})
		heard := packettest.TCP(b, a, packettest.Segment{Flags: packet.ACK, Payload: noise(50)})
		for _, laneway := range []bool{false, true} {
			f.Add(offloadtest.Super(said, 0), []byte{}, laneway)
			f.Add(offloadtest.Super(said, 20), offloadtest.Super(heard, 20), laneway)
		}
	}
	f.Fuzz(func(t *testing.T, said, heard []byte, laneway bool) {
		w, p := newPair(t, laneway)
		c := talk{p}
		c.b.read(heard)
		w.flow()
		c.a.read(said)
		for len(w.wire) > 0 { // the pacer may hold some of it, which is no copy
			w.flow()
			w.pass(10 * ms)
		}
		c.b.writes = nil
		w.arrive(c.wait(time.Second)...)
		for _, b := range c.b.packets() {
			var info packet.Info
			if laneway || packet.Parse(b, &info) != nil || info.Proto != packet.TCP || !packettest.Valid(b) {
				t.Fatalf("delivered %x", b)
			}
			if s, _ := packet.ParseSegment(b[info.L4:]); s.Flags != packet.ACK || s.Length != 0 {
				t.Errorf("%+v is not a keep-alive", s)
			}
		}
	})
}
