package offload_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

const cwr = 0x80

var (
	v4 = [2]netip.AddrPort{netip.MustParseAddrPort("10.0.0.1:1000"), netip.MustParseAddrPort("10.0.0.2:2000")}
	v6 = [2]netip.AddrPort{netip.MustParseAddrPort("[fd00::1]:1000"), netip.MustParseAddrPort("[fd00::2]:2000")}
)

func noise(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

// drawSuper returns a read of a super-packet, and its segment size.
func drawSuper(t *rapid.T, tcp bool) ([]byte, int) {
	ends := rapid.SampledFrom([][2]netip.AddrPort{v4, v6}).Draw(t, "ends")
	segment := rapid.IntRange(1, 1400).Draw(t, "segment")
	payload := noise(rapid.IntRange(1, min(100*segment, 65000)).Draw(t, "size"))
	p := packettest.UDP(ends[0], ends[1], payload)
	if tcp {
		p = packettest.TCP(ends[0], ends[1], packettest.Segment{
			Seq:     rapid.Uint32().Draw(t, "seq"),
			Flags:   packet.ACK | rapid.SampledFrom([]uint8{0, packet.PSH, packet.PSH | packet.FIN, cwr}).Draw(t, "flags"),
			Options: bytes.Repeat([]byte{1}, 4*rapid.IntRange(0, 10).Draw(t, "options")), Payload: payload,
		})
	}
	if ends == v4 {
		p = packettest.WithOptions(p, 4*rapid.IntRange(0, 2).Draw(t, "ip options"))
		binary.BigEndian.PutUint16(p[4:], rapid.Uint16().Draw(t, "id"))
		p[6] = 0 // may be fragmented, so its IDs must survive
	}
	return offloadtest.Super(packettest.Finish(p), segment), segment
}

func cut(read []byte, bare bool) (packets [][]byte, s offload.Super, err error) {
	if err := s.Parse(slices.Clone(read)); err != nil {
		return nil, s, err
	}
	var c offload.Cutter
	c.Reset(&s, bare && s.CanGoBare())
	for range s.Segments() {
		packets = append(packets, slices.Clone(c.Next()))
	}
	return packets, s, nil
}

// join returns the writes that packets of one flow are gathered into.
func join(packets [][]byte, bare, uso bool) (writes [][]byte) {
	var j offload.Joiner
	for i := 0; i < len(packets); {
		var info packet.Info
		if packet.Parse(packets[i], &info) != nil {
			return writes
		}
		j.Start(packets[i], &info, bare, uso)
		for i++; i < len(packets) && j.Extend(packets[i], bare); {
			i++
		}
		writes = append(writes, slices.Concat(j.Finish()...))
	}
	return writes
}

func unpack(writes [][]byte) (packets [][]byte) {
	for _, w := range writes {
		packets = append(packets, offloadtest.Packets(w)...)
	}
	return packets
}

func same(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func TestCutterCutsAsTheKernelWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		read, _ := drawSuper(t, rapid.Bool().Draw(t, "tcp"))
		want := offloadtest.Packets(read)
		got, s, err := cut(read, false)
		if err != nil || !same(got, want) {
			t.Fatalf("%d packets differ from the kernel's %d: %v", len(got), len(want), err)
		}
		if !packettest.Valid(got[0]) || s.SegmentLen() != len(got[0]) || s.LastSegmentLen() != len(got[len(got)-1]) {
			t.Fatalf("first packet is invalid, or lengths %d and %d are wrong", s.SegmentLen(), s.LastSegmentLen())
		}
	})
}

func TestJoinedSurvivorsAreThePacketsThatWereSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		read, _ := drawSuper(t, rapid.Bool().Draw(t, "tcp"))
		bare, loss := rapid.Bool().Draw(t, "bare"), rapid.IntRange(0, 5).Draw(t, "tenths lost")
		packets, _, _ := cut(read, bare)
		var arrived, want [][]byte
		for i, p := range offloadtest.Packets(read) {
			if rapid.IntRange(0, 9).Draw(t, "luck") >= loss {
				arrived, want = append(arrived, packets[i]), append(want, p)
			}
		}
		if got := unpack(join(arrived, bare, rapid.Bool().Draw(t, "uso"))); !same(got, want) {
			t.Fatalf("%d packets differ from the %d that arrived", len(got), len(want))
		}
	})
}

func TestJoinerJoinsUDPOnlyForADeviceThatTakesIt(t *testing.T) {
	packets := offloadtest.Packets(offloadtest.Super(packettest.UDP(v6[0], v6[1], noise(9500)), 1000))
	if with, without := len(join(packets, false, true)), len(join(packets, false, false)); with != 1 || without != 10 {
		t.Errorf("10 datagrams took %d writes with USO and %d without", with, without)
	}
}

func TestShortSuperPacketsJoinUnderOnePush(t *testing.T) {
	payload := noise(6000)
	super := func(from, to int) [][]byte {
		segment := packettest.Segment{Seq: uint32(from), Flags: packet.ACK | packet.PSH, Payload: payload[from:to]}
		return offloadtest.Packets(offloadtest.Super(packettest.TCP(v6[0], v6[1], segment), 1000))
	}
	writes := join(slices.Concat(super(0, 1000), super(1000, 3000), super(3000, 6000)), false, true)
	if len(writes) != 1 || !same(unpack(writes), super(0, 6000)) {
		t.Errorf("three super-packets took %d writes, or are not the one that holds their bytes", len(writes))
	}
}

// A joined packet has one firewall verdict and no checksum, so nothing that differs may hide in it.
func TestNoChangedBitIsHiddenByJoining(t *testing.T) {
	for _, ends := range [][2]netip.AddrPort{v4, v6} {
		for _, p := range [][]byte{
			packettest.UDP(ends[0], ends[1], noise(24)),
			packettest.TCP(ends[0], ends[1], packettest.Segment{Flags: packet.ACK, Options: noise(12), Payload: noise(24)}),
		} {
			if ends == v4 {
				p[6] = 0
			}
			whole := offloadtest.Packets(offloadtest.Super(packettest.Finish(p), 8))
			if n := len(join(whole, false, true)); n != 1 {
				t.Fatalf("untouched packets took %d writes", n)
			}
			for bit := range 8 * len(whole[1]) {
				if ends == v4 && bit/16 == 5 {
					continue // the IP header's own checksum, which the tag has made moot
				}
				packets := [][]byte{whole[0], slices.Clone(whole[1])}
				packets[1][bit/8] ^= 1 << (bit % 8)
				if writes := join(packets, false, true); len(unpack(writes)) == 2 && len(writes) == 1 {
					t.Errorf("%x was joined to %x", packets[1], packets[0])
				}
			}
		}
	}
}

func TestSlicesThatSurviveCarryTheirOwnBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		read, segment := drawSuper(t, true)
		data, kernel := read[offload.HeaderLen:], offloadtest.Packets(read)
		sent, start := offloadtest.Payload(data)
		stride, loss := rapid.IntRange(512, 1500).Draw(t, "stride"), rapid.IntRange(0, 5).Draw(t, "tenths lost")

		var w offload.Whole
		var j offload.Joiner
		first, err := w.Reset(data[:min(stride, len(data))], segment)
		if err != nil || !w.Holds(0, len(sent)) || w.Holds(1, len(sent)) {
			t.Fatalf("head misread: %v", err)
		}
		j.StartSlice(&w, 0, first)
		var writes [][]byte
		want, offset, follows, tail := slices.Clone(first), len(first), true, true
		for s := range slices.Chunk(sent[offset:], stride) {
			if tail = rapid.IntRange(0, 9).Draw(t, "luck") >= loss; tail {
				if want = append(want, s...); !follows || !j.ExtendSlice(&w, offset, s) {
					writes = append(writes, slices.Concat(j.Finish()...))
					j.StartSlice(&w, offset, s)
				}
			}
			offset, follows = offset+len(s), tail
		}

		var got []byte
		packets := unpack(append(writes, slices.Concat(j.Finish()...)))
		for i, p := range packets {
			payload, seq := offloadtest.Payload(p)
			if got = append(got, payload...); len(payload) > segment || !bytes.HasPrefix(sent[seq-start:], payload) {
				t.Fatalf("packet %d does not hold the bytes at its sequence number", i)
			}
			flags, wantFlags := p[w.Info.L4+13], uint8(packet.ACK)
			if i == 0 {
				wantFlags |= data[w.Info.L4+13] & cwr
			}
			if i == len(packets)-1 && tail {
				wantFlags |= data[w.Info.L4+13] &^ cwr
			}
			if flags != wantFlags {
				t.Fatalf("packet %d has flags %#x, want %#x", i, flags, wantFlags)
			}
		}
		if !bytes.Equal(got, want) || len(writes) == 0 && tail && !same(packets, kernel) {
			t.Fatalf("%d bytes differ from the %d that arrived", len(got), len(want))
		}
	})
}

func TestSuperRefusesAHeaderThatDoesNotFit(t *testing.T) {
	udp := packettest.UDP(v4[0], v4[1], noise(100))
	edit := func(at int, value byte) []byte {
		b := offloadtest.Super(udp, 50)
		b[at] = value
		return b
	}
	noSize := offloadtest.Super(udp, 0)
	noSize[1] = 5
	for name, read := range map[string][]byte{
		"short":                   {1, 2, 3},
		"no segment size":         noSize,
		"no payload":              offloadtest.Super(packettest.UDP(v4[0], v4[1], nil), 50),
		"checksum beyond the end": edit(6, 200),
		"neither TCP nor UDP":     edit(offload.HeaderLen+9, packet.ICMP),
		"a fragment":              edit(offload.HeaderLen+6, 0x20),
	} {
		if _, _, err := cut(read, false); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzSuper(f *testing.F) {
	for _, ends := range [][2]netip.AddrPort{v4, v6} {
		tcp := packettest.TCP(ends[0], ends[1], packettest.Segment{Flags: packet.ACK, Payload: noise(50)})
		f.Add(offloadtest.Super(tcp, 20), true)
		f.Add(offloadtest.Super(tcp, 0), false)
		f.Add(tunnelRead(ends[0], ends[1], noise(22), offloadtest.Super(tcp, 20), true), false)
		f.Add(offloadtest.Super(packettest.UDP(ends[0], ends[1], noise(50)), 20), false)
	}
	f.Fuzz(func(t *testing.T, read []byte, bare bool) {
		packets, s, err := cut(read, bare)
		if err != nil {
			return
		}
		if len(packets[0]) != s.SegmentLen() || len(packets[len(packets)-1]) != s.LastSegmentLen() {
			t.Errorf("lengths are not the %d and %d announced", s.SegmentLen(), s.LastSegmentLen())
		}
		if writes := join(packets, bare, true); len(writes) > len(packets) {
			t.Errorf("%d packets took %d writes", len(packets), len(writes))
		}
	})
}
