package packet_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

func fragment(t *testing.T, b []byte, mtu int) (fragments [][]byte) {
	info := parse(t, b)
	for i := range packet.Fragments(len(b), info, mtu) {
		fragments = append(fragments, packet.AppendFragment(nil, b, info, mtu, i))
	}
	return fragments
}

func TestFragmentsAreThoseThatTheSenderWouldMake(t *testing.T) {
	for size := range 400 {
		datagram := packettest.UDP(a4, b4, bytes.Repeat([]byte{1, 2, 3}, size))
		for _, cutBefore := range []int{192, 2000} {
			var got [][]byte
			for _, b := range packettest.Fragments(datagram, 7, cutBefore) {
				got = append(got, fragment(t, b, packet.IPv4HeaderLen+96)...)
			}
			if want := packettest.Fragments(datagram, 7, 96); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("%d bytes, cut at %d before:\n got %x\nwant %x", len(datagram), cutBefore, got, want)
			}
		}
	}
}

func TestOnlyCopiedOptionsFollowTheFirstFragment(t *testing.T) {
	const recordRoute, routerAlert = 7, 148
	for _, c := range []struct{ options, later []byte }{
		{[]byte{recordRoute, 3, 4, routerAlert, 4, 0, 0, 0}, []byte{1, 1, 1, routerAlert, 4, 0, 0, 0}},
		{[]byte{recordRoute, 0, recordRoute, 200, 9, 9, 9, 9}, []byte{1, 1, 1, 1, 1, 1, 1, 1}},
	} {
		b := packettest.WithOptions(packettest.UDP(a4, b4, make([]byte, 100)), 8)
		copy(b[20:], c.options)
		if got := fragment(t, b, 100); !bytes.Equal(got[0][20:28], c.options) || !bytes.Equal(got[1][20:28], c.later) {
			t.Errorf("the options %v became %v and %v", c.options, got[0][20:28], got[1][20:28])
		}
	}
}

func TestTooBigNamesTheMTUButAnswersNoError(t *testing.T) {
	for _, c := range []struct{ b, kind []byte }{
		{udp4, []byte{3, 4}}, {tcp6, []byte{2, 0}}, {packettest.Fragments(udp6, 7, 24)[1], []byte{2, 0}},
	} {
		reply := packet.AppendTooBig(nil, c.b, parse(t, c.b), 8937)
		info := parse(t, reply)
		if icmp := reply[info.L4:]; !packettest.Valid(reply) || !bytes.HasPrefix(icmp, c.kind) || binary.BigEndian.Uint32(icmp[4:]) != 8937 || !bytes.HasPrefix(c.b, icmp[8:]) {
			t.Errorf("%x is answered with %x", c.b, reply)
		}
		if again := packet.AppendTooBig(nil, reply, info, 8937); again != nil {
			t.Errorf("an ICMP error is answered with %x", again)
		}
	}
}
