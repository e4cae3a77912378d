package packet_test

import (
	"bytes"
	"net/netip"
	"testing"

	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// checkReply also checks that the reply is appended. A nil want means no reply.
func checkReply(t *testing.T, name string, reply func(dst, b []byte, info *packet.Info) []byte, b, want []byte) {
	t.Helper()
	got := reply([]byte("kept"), b, parse(t, b))
	if want = append([]byte("kept"), want...); !bytes.Equal(got, want) {
		t.Errorf("%s:\ngot  % x\nwant % x", name, got, want)
	}
}

var families = [][2]netip.AddrPort{{a4, b4}, {a6, b6}}

func TestRejectResetsTCP(t *testing.T) {
	type segment = packettest.Segment
	const rstAck = packet.RST | packet.ACK
	for name, c := range map[string]struct{ in, want segment }{
		"syn":          {segment{Seq: 100, Flags: packet.SYN, Options: make([]byte, 40)}, segment{Ack: 101, Flags: rstAck}},
		"ack":          {segment{Seq: 100, Ack: 7, Flags: packet.ACK, Payload: []byte("x")}, segment{Seq: 7, Flags: packet.RST}},
		"syn fin data": {segment{Seq: 100, Flags: packet.SYN | packet.FIN, Payload: []byte("abc")}, segment{Ack: 105, Flags: rstAck}},
		"wraps":        {segment{Seq: 1<<32 - 1, Payload: []byte("abc")}, segment{Ack: 2, Flags: rstAck}},
		"largest":      {segment{Payload: make([]byte, 65495)}, segment{Ack: 65495, Flags: rstAck}},
	} {
		for _, ends := range families {
			in, want := packettest.TCP(ends[0], ends[1], c.in), packettest.TCP(ends[1], ends[0], c.want)
			checkReply(t, name, packet.AppendReject, in, want)
		}
	}
	checkReply(t, "options", packet.AppendReject, packettest.WithOptions(tcp4, 40), packettest.TCP(b4, a4, segment{Ack: 1, Flags: rstAck}))
	checkReply(t, "extension", packet.AppendReject, packettest.WithExtension(tcp6, 0, 16), packettest.TCP(b6, a6, segment{Ack: 1, Flags: rstAck}))
}

func TestRejectQuotesOtherProtocols(t *testing.T) {
	for name, c := range map[string]struct {
		in    []byte
		quote int
	}{
		"udp":            {udp4, 28},
		"short":          {udp4[:25], 25},
		"options":        {packettest.WithOptions(udp4, 40), 68},
		"largest":        {packettest.UDP(a4, b4, make([]byte, 65507)), 28},
		"ping":           {packettest.Ping(a4.Addr(), b4.Addr(), 1, 1, nil), 28},
		"first fragment": {packettest.Fragments(udp4, 1, 16)[0], 28},
		"v6 udp":         {udp6, len(udp6)},
		"v6 no payload":  {packettest.IP(a6.Addr(), b6.Addr(), 59, nil), 40},
		"v6 largest":     {packettest.UDP(a6, b6, make([]byte, 65527)), 1000},
	} {
		header, wantHead := 20, []byte{3, 13}
		if c.in[0]>>4 == 6 {
			header, wantHead = 40, []byte{1, 1}
		}
		got := packet.AppendReject(nil, c.in, parse(t, c.in))
		if !packettest.Valid(got) || !bytes.HasPrefix(got[header:], wantHead) || !bytes.Equal(got[header+8:], c.in[:c.quote]) {
			t.Errorf("%s: got % x", name, got)
		}
	}
}

func TestRejectStaysSilent(t *testing.T) {
	silent := [][]byte{tcp4[:39], tcp6[:59], packettest.Fragments(udp4, 1, 16)[1], packettest.Fragments(udp6, 1, 16)[1]}
	for _, typ := range []uint8{3, 4, 5, 11, 12} {
		silent = append(silent, packettest.ICMP(a4.Addr(), b4.Addr(), typ, 0, 0, udp4))
	}
	for _, typ := range []uint8{1, 2, 3, 4} {
		silent = append(silent, packettest.ICMP(a6.Addr(), b6.Addr(), typ, 0, 0, udp6))
	}
	for _, ends := range families {
		for _, flags := range []uint8{packet.RST, packet.RST | packet.ACK} {
			silent = append(silent, packettest.TCP(ends[0], ends[1], packettest.Segment{Flags: flags}))
		}
	}
	for _, b := range silent {
		checkReply(t, "no reply is due", packet.AppendReject, b, nil)
	}
}

func TestEchoReply(t *testing.T) {
	for _, ends := range families {
		a, b := ends[0].Addr(), ends[1].Addr()
		for _, size := range []int{0, 57, 9000} {
			data := bytes.Repeat([]byte{0xa5}, size)
			checkReply(t, "ping", packet.AppendEchoReply, packettest.Ping(a, b, 7, 9, data), packettest.Pong(b, a, 7, 9, data))
		}
		ping := packettest.Ping(a, b, 7, 9, make([]byte, 8))
		for name, in := range map[string][]byte{
			"pong":           packettest.Pong(a, b, 7, 9, nil),
			"udp":            packettest.UDP(ends[0], ends[1], nil),
			"cut":            ping[:len(ping)-9],
			"first fragment": packettest.Fragments(ping, 1, 8)[0],
			"later fragment": packettest.Fragments(ping, 1, 8)[1],
		} {
			checkReply(t, name, packet.AppendEchoReply, in, nil)
		}
	}
}
