package packet_test

import (
	"testing"

	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

func TestKeepAliveKeepsAllButTheNumberAndThePayload(t *testing.T) {
	in := packettest.Segment{Seq: 100, Ack: 7, Flags: packet.ACK | packet.PSH | packet.FIN, Window: 9, Options: []byte{1, 1, 1, 1}, Payload: []byte("abc")}
	want := packettest.Segment{Seq: 1<<32 - 1, Ack: 7, Flags: packet.ACK, Window: 9, Options: in.Options}
	keepAlive := func(dst, b []byte, info *packet.Info) []byte { return packet.AppendKeepAlive(dst, b, info, 0) }
	for _, ends := range families {
		checkReply(t, "keep-alive", keepAlive, packettest.TCP(ends[0], ends[1], in), packettest.TCP(ends[0], ends[1], want))
	}
}
