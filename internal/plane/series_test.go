package plane_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestASeriesIsTakenAsItsDatagramsWouldBe(t *testing.T) {
	for seed := range uint64(60) {
		singly, joined := throughFaults(t, seed, 1), throughFaults(t, seed, 44)
		if !reflect.DeepEqual(singly.counts, joined.counts) {
			t.Fatalf("with seed %d, GRO turns %+v into %+v", seed, singly.counts, joined.counts)
		}
		if !bytes.Equal(singly.delivered, joined.delivered) || !slices.Contains(singly.delivered, packet.ECT0) {
			t.Fatalf("with seed %d, GRO changes which bytes are delivered or marked", seed)
		}
		if !reflect.DeepEqual(singly.acks, joined.acks) {
			t.Fatalf("with seed %d, GRO changes %d acknowledgements into %d", seed, len(singly.acks), len(joined.acks))
		}
	}
}

// reception is all that a receiver did.
type reception struct {
	// delivered has the ECN field that each byte came with, or 0. Packets cannot be compared, as a write has only so many parts.
	delivered []byte
	acks      [][]byte
	counts    struct {
		plane.Stats
		traffic  plane.Traffic
		progress wire.Progress
		longest  uint16
	}
}

// throughFaults sends slices, pieces or chunks through a faulty path, on which GRO joins up to longest.
func throughFaults(t *testing.T, seed uint64, longest int) (r reception) {
	w, p := newPair(t, true)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	random := rand.New(rand.NewPCG(seed, 0))
	p.ab.SetStreams(seed%3 == 0)
	p.ab.Lanes().SetMTU(1000)
	for range 6 {
		for range 5 {
			tr.send(30000, seed%3 != 1)
		}
		for read := range slices.Chunk(withFaults(w.take(), random), 60) {
			w.arriveJoined(read, longest, random.IntN(20)/19)
		}
		for _, ack := range w.wire {
			r.acks = append(r.acks, ack.data)
		}
		w.arrive(w.take()...)
		for range random.IntN(12) {
			tr.step()
		}
		w.flow()
	}
	w.pass(1000 * ms) // for what is held
	base := p.ba.Lanes().Base()
	r.delivered = make([]byte, tr.sent)
	for _, write := range p.b.writes {
		for _, b := range offloadtest.Packets(write) {
			payload, seq := offloadtest.Payload(b)
			copy(r.delivered[seq:], bytes.Repeat([]byte{packet.ECN(b)}, len(payload)))
		}
	}
	tr.missing() // for its checks
	r.counts.Stats, r.counts.traffic, r.counts.longest = p.b.Stats(), base.Traffic(), base.TakeLongest()
	r.counts.progress, _ = base.Received()
	r.counts.StreamBytesIn = 0 // which counts buffers, and chunks that lie end to end share one
	return r
}

// withFaults loses, repeats, delays, marks and damages some datagrams.
func withFaults(all []datagram, random *rand.Rand) []datagram {
	for n := random.IntN(5); n > 0 && len(all) > 30; n-- {
		at := random.IntN(len(all) - 30)
		some := slices.Clone(all[at : at+1+random.IntN(12)])
		switch random.IntN(5) {
		case 0:
			all = slices.Delete(all, at, at+len(some))
		case 1:
			all = slices.Insert(all, at+random.IntN(18), some...)
		case 2:
			all = slices.Insert(slices.Delete(all, at, at+len(some)), at+random.IntN(18), some...)
		case 3:
			for i := range some {
				all[at+i].tos |= packet.CE
			}
		case 4:
			for range some {
				d := &all[at+random.IntN(30)]
				d.data = slices.Clone(d.data)
				d.data[1+random.IntN(len(d.data)-1)] ^= 1 // not its type, by which the kernel sorts all that is joined to it
			}
		}
	}
	return all
}

// arriveJoined is arrive for one host, whose GRO joins up to longest datagrams on the port in that slot.
func (w *world) arriveJoined(all []datagram, longest, slot int) {
	from, to := all[0].from, all[0].to
	for len(all) > 0 {
		gso := plane.GSOBatch{Segment: len(all[0].data), TOS: all[0].tos}
		for n := 0; n < longest && len(all) > 0 && len(gso.Data) == n*gso.Segment && len(all[0].data) <= gso.Segment && all[0].tos == gso.TOS; n++ {
			gso.Data, all = append(gso.Data, all[0].data...), all[1:]
		}
		to.in.Open(gso, from.via(slot), w.now, w.now)
	}
	to.in.Commit(w.now)
}
