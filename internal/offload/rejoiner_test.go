package offload_test

import (
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

// device is a queue, and a batch that ends after so many reads.
type device struct {
	reads [][]byte
	batch int
}

func (d *device) Read(buf []byte) (n int, _ error) {
	if len(d.reads) > 0 {
		n, d.reads = copy(buf, d.reads[0]), d.reads[1:]
	}
	return n, nil
}

func (d *device) Outlasts(int) bool { return d.batch > 1 }

// rejoin reads in batches of a length, each by another thread.
func rejoin(reads [][]byte, batch int, total *offload.Supers) (joined [][]byte) {
	buf := make([]byte, offload.HeaderLen+offload.MaxPacket)
	for d := (device{reads: reads}); len(d.reads) > 0; {
		var r offload.Rejoiner
		r.Begin(&d, &d)
		for d.batch = batch; d.batch > 0; d.batch-- {
			if n, _ := r.Read(buf); n > 0 {
				joined = append(joined, slices.Clone(buf[:n]))
			}
		}
		r.End(total)
	}
	return joined
}

func tcpRead(ends [2]netip.AddrPort, seq, size int, flags uint8) []byte {
	return offloadtest.Super(packettest.TCP(ends[0], ends[1], packettest.Segment{Seq: uint32(seq), Flags: packet.ACK | flags, Payload: noise(size)}), 1000)
}

func TestASlowConnectionsReadsBecomeOne(t *testing.T) {
	var reads [][]byte
	for seq := 0; seq < 16000; seq += 2000 {
		reads = append(reads, tcpRead(v6, seq, 2000, packet.PSH))
	}
	var total offload.Supers
	joined := rejoin(reads, 64, &total)
	if count, _ := total.Totals(); len(joined) != 1 || count != 8 {
		t.Errorf("8 reads became %d, and counted as %d", len(joined), count)
	}
}

func TestRejoinedReadsHoldTheSameSegments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var reads [][]byte
		ends, seq := v6, 0
		for range rapid.IntRange(1, 40).Draw(t, "reads") {
			size, flags := rapid.SampledFrom([]int{2000, 2000, 2000, 3000, 1000, 2500, 500, 0, 60000}).Draw(t, "size"), uint8(0)
			switch rapid.IntRange(0, 15).Draw(t, "oddity") {
			case 0:
				ends[0], ends[1] = ends[1], ends[0]
			case 1:
				seq -= 1000
			case 2:
				flags = rapid.SampledFrom([]uint8{packet.FIN, cwr}).Draw(t, "flags")
			}
			if size == 0 {
				reads = append(reads, slices.Concat(offload.Plain(packettest.TCP(ends[0], ends[1], packettest.Segment{Seq: uint32(seq), Flags: packet.ACK}))...))
				continue
			}
			reads, seq = append(reads, tcpRead(ends, seq, size, flags)), seq+size
		}
		if got, want := unpack(rejoin(reads, rapid.IntRange(1, 10).Draw(t, "batch"), new(offload.Supers))), unpack(reads); !same(got, want) {
			t.Fatalf("%d segments differ from the %d that were read", len(got), len(want))
		}
	})
}

func FuzzRejoiner(f *testing.F) {
	f.Add(tcpRead(v4, 0, 2000, 0), tcpRead(v4, 2000, 2000, 0))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if len(first) == 0 || len(second) == 0 || len(first)+len(second) > offload.MaxPacket {
			return
		}
		reads := [][]byte{first, second}
		joined := rejoin(reads, 4, new(offload.Supers))
		if same(joined, reads) {
			return
		}
		a, _, _ := cut(first, false)
		b, _, _ := cut(second, false)
		if all, _, err := cut(joined[0], false); err != nil || len(joined) != 1 || len(all) != len(a)+len(b) {
			t.Fatalf("%d and %d segments became %d: %v", len(a), len(b), len(all), err)
		}
	})
}
