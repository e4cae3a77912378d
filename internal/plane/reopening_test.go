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

func TestOnlyTheLatestUpdateOfALongShutWindowWaitsForItsPeer(t *testing.T) {
	type ack struct {
		seq, number uint32
		window      uint16
	}
	for name, c := range map[string]struct {
		shutFor time.Duration
		acks    []ack
		waiting int
	}{
		"one update":            {time.Minute, []ack{{5, 7, 10}}, 1},
		"three":                 {time.Minute, []ack{{5, 7, 10}, {5, 7, 20}, {5, 7, 40}}, 1},
		"keepalives follow":     {time.Minute, []ack{{5, 7, 10}, {4, 7, 20}, {4, 7, 30}}, 3},
		"data has come":         {time.Minute, []ack{{5, 7, 10}, {5, 8, 20}}, 0},
		"it shuts again":        {time.Minute, []ack{{5, 7, 10}, {5, 7, 0}}, 0},
		"it was shut for a bit": {500 * ms, []ack{{5, 7, 10}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true)
			var want, got []uint16
			send := func(a ack) {
				segment := packettest.Segment{Seq: a.seq, Ack: a.number, Window: a.window, Flags: packet.ACK}
				p.a.read(offloadtest.Super(packettest.TCP(netip.AddrPortFrom(p.a.v4, 1), netip.AddrPortFrom(p.b.v4, openPort), segment), 0))
				want = append(want, a.window)
			}
			expect := func(want []uint16) {
				t.Helper()
				w.pass(time.Second)
				w.flow()
				for _, b := range p.b.packets() {
					got = append(got, binary.BigEndian.Uint16(b[packet.IPv4HeaderLen+14:]))
				}
				if !slices.Equal(got, want) {
					t.Fatalf("the peer has had the windows %v, want %v", got, want)
				}
			}
			send(ack{5, 7, 0})
			w.pass(c.shutFor)
			for _, a := range c.acks {
				send(a)
			}
			if c.waiting > 0 {
				expect(want[:len(want)-c.waiting])
				newStream(p.b, p.a).send(1)
				w.flow()
			}
			expect(want)
		})
	}
}
