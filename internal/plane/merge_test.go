package plane_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

const mergedSegment = 1400

// pastTails sends enough of a flow for it to leave no more tails.
func pastTails(p *pair, src, dst netip.AddrPort) {
	p.a.read(slices.Repeat([][]byte{offloadtest.Super(tcp(src, dst, 0, nil), 0)}, 256)...)
	p.w.flow()
	p.b.writes = nil
}

func TestTheEndsOfWritesFillGSOBatches(t *testing.T) {
	w, p := newPair(t, true)
	src, dst := portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
	pastTails(p, src, dst)
	var reads [][]byte
	seq := 0
	for _, segments := range []int{44, 2, 44, 3, 44, 1} { // as sendfile leaves them
		reads = append(reads, offloadtest.Super(tcp(src, dst, uint32(seq), contentAt(seq, segments*mergedSegment)), mergedSegment))
		seq += segments * mergedSegment
	}
	p.a.read(reads...)
	short := 0
	for _, d := range w.wire {
		if len(d.data) < len(w.wire[0].data) {
			short++
		}
	}
	if w.flow(); short != 4 || len(p.b.writes) != 4 || len(p.b.packets()) != seq/mergedSegment {
		t.Errorf("%d datagrams end a GSO batch, want 4, and as many writes with every segment", short)
	}
}

func TestMergedPacketsComeOutAsTheyWentIn(t *testing.T) {
	for seed := range uint64(40) {
		w, p := newPair(t, true)
		random := rand.New(rand.NewPCG(seed, 1))
		p.ab.Lanes().SetMTU([]int{0, 0, 1200, 600}[seed%4])
		flows := [][2]netip.AddrPort{{portOf(p.a.v4, 1), portOf(p.b.v4, openPort)}, {portOf(p.a.v6, 1), portOf(p.b.v6, openPort)}}
		for _, f := range flows {
			pastTails(p, f[0], f[1])
		}
		var reads, sent [][]byte
		var seqs [2]int
		for range 40 {
			i := random.IntN(2)
			read, n := drawRead(random, flows[i][0], flows[i][1], seqs[i])
			reads, sent, seqs[i] = append(reads, read), append(sent, offloadtest.Packets(read)...), seqs[i]+n
		}
		p.a.read(reads...)
		w.arriveJoined(w.take(), 44, 0)
		if got := p.b.packets(); !slices.EqualFunc(byFamily(got), byFamily(sent), bytes.Equal) {
			t.Fatalf("with seed %d, the %d packets that came out are not the %d that went in", seed, len(got), len(sent))
		}
	}
}

// drawRead returns a read that mostly follows from the one before, and how far it takes the sequence number.
func drawRead(random *rand.Rand, src, dst netip.AddrPort, seq int) (read []byte, n int) {
	s := packettest.Segment{Seq: uint32(seq), Flags: packet.ACK | uint8(random.IntN(2))*packet.PSH}
	n, segment, ecn := mergedSegment*[]int{1, 2, 9, 44, 46}[random.IntN(5)], mergedSegment, uint8(packet.NotECT)
	switch random.IntN(24) {
	case 0:
		s.Seq -= mergedSegment
	case 1:
		s.Flags |= []uint8{packet.FIN, 0x40, 0x80}[random.IntN(3)]
	case 2:
		n -= 1 + random.IntN(mergedSegment-1)
	case 3:
		segment /= 2
	case 4:
		ecn = packet.ECT0
	}
	s.Payload = contentAt(seq, n)
	b := packettest.TCP(src, dst, s)
	if packet.SetECN(b, ecn); n <= segment {
		segment = 0
	}
	return offloadtest.Super(b, segment), n
}

// byFamily puts IPv4 first, and clears what joining may change: PSH, the ID of a packet with DF, and so the checksums.
func byFamily(packets [][]byte) [][]byte {
	for _, b := range packets {
		l4 := packet.IPv6HeaderLen
		if b[0]>>4 == 4 {
			l4 = packet.IPv4HeaderLen
			clear(b[4:6])
			clear(b[10:12])
		}
		b[l4+13] &^= packet.PSH
		clear(b[l4+16 : l4+18])
	}
	slices.SortStableFunc(packets, func(a, b []byte) int { return int(a[0]>>4) - int(b[0]>>4) })
	return packets
}
