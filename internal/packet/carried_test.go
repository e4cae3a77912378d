package packet_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"laneway/internal/packet"
)

// frame returns an Ethernet frame with the start of an IP packet of some protocol.
func frame(version, proto uint8) []byte {
	b := make([]byte, 100)
	if b[14] = version << 4; version == 4 {
		b[12], b[14+9] = 0x08, proto
	} else {
		b[12], b[13], b[14+6] = 0x86, 0xdd, proto
	}
	return b
}

func TestOnlyFlowsThatCarryATransferAreReliable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	always := func(parts ...[]byte) func(int) []byte { return func(int) []byte { return slices.Concat(parts...) } }
	first := func(of func(i int) int) func(int) []byte {
		return func(i int) []byte { return []byte{byte(of(i)), 7, 7, 7, 7, 7} }
	}
	vxlan, geneve := []byte{8, 0, 0, 0, 0, 0, 7, 0}, []byte{1, 0, 0x65, 0x58, 0, 0, 7, 0, 1, 2, 3, 0}
	for name, c := range map[string]struct {
		payload func(i int) []byte
		want    bool
	}{
		"TCP in VXLAN":         {always(vxlan, frame(4, packet.TCP)), true},
		"TCP on IPv6 in VXLAN": {always(vxlan, frame(6, packet.TCP)), true},
		"TCP in Geneve":        {always(geneve, frame(4, packet.TCP)), true},
		"QUIC's handshake":     {always([]byte{0xc3, 0, 0, 0, 1, 8}), true},
		"QUIC's short headers": {first(func(int) int { return 0x40 + random.IntN(0x40) }), true},
		"UDP in VXLAN":         {always(vxlan, frame(4, packet.UDP)), false},
		"RTP":                  {always([]byte{0x80, 96, 0, 1, 0, 0}), false},
		"MPEG-TS":              {first(func(int) int { return 0x47 }), false},
		"a counter":            {first(func(i int) int { return i }), false},
		"ciphertext":           {first(func(int) int { return random.IntN(0x100) }), false},
	} {
		var flow packet.Carried
		for i := range 10_000 {
			payload := c.payload(i)
			flow.Note(payload, len(payload))
		}
		if flow.Reliable() != c.want {
			t.Errorf("%s: reliable is %t", name, !c.want)
		}
	}
}

func FuzzCarried(f *testing.F) {
	f.Add(slices.Concat([]byte{8, 0, 0, 0, 0, 0, 7, 0}, frame(4, packet.TCP)), uint8(200))
	f.Add([]byte{0x3f, 0, 0x65, 0x58, 0, 0, 7, 0}, uint8(0))
	f.Fuzz(func(t *testing.T, payloads []byte, length uint8) {
		var flow packet.Carried
		flow.Note(payloads, 1+int(length))
		before := flow.Reliable()
		if flow.Note([]byte{0xff}, 1); flow.Reliable() != before {
			t.Errorf("one stray datagram has made reliable %t", !before)
		}
	})
}
