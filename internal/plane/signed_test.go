package plane_test

import (
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// TCP-MD5 and TCP-AO sign each segment, so a part of one is refused. Linux never joins them, but leaves their checksum to the device.
func TestSignedSegmentCrossesANarrowPathWhole(t *testing.T) {
	for _, options := range [][]byte{append([]byte{1, 1, 19, 18}, noise(16)...), append([]byte{29, 16}, noise(14)...)} {
		w, p := newPair(t, true)
		p.ab.Lanes().SetMTU(900)
		sent := packettest.TCP(portOf(p.a.v4, 179), portOf(p.b.v4, openPort), packettest.Segment{Seq: 1, Flags: packet.ACK, Options: options, Payload: noise(1200)})
		p.a.read(offloadtest.Super(sent, 0))
		for _, d := range w.take() {
			w.arrive(d)
		}
		expectPackets(t, p.b, [][]byte{sent})
	}
}
