package plane_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"laneway/internal/packet"
	"laneway/internal/plane"
)

func TestASeriesIsTakenAsItsDatagramsWouldBe(t *testing.T) {
	for seed := range uint64(120) {
		if !reflect.DeepEqual(throughFaults(t, seed, 1), throughFaults(t, seed, 44)) {
			t.Fatalf("with seed %d, GRO makes a difference", seed)
		}
	}
}

// throughFaults sends slices, pieces or chunks through a faulty path, on which GRO joins up to longest. It returns all that the receiver did.
func throughFaults(t *testing.T, seed uint64, longest int) (did []any) {
	w, p := newPair(t, true)
	tr := &transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}
	random := rand.New(rand.NewPCG(seed, 0))
	p.ab.SetStreams(seed%3 == 0)
	p.ab.SetMTU(1000)
	for range 6 {
		for range 5 {
			tr.send(30000, seed%3 != 1)
		}
		for read := range slices.Chunk(withFaults(w.take(), random), 60) {
			w.arriveJoined(read, longest)
		}
		for _, ack := range w.wire {
			did = append(did, ack.data)
		}
		w.arrive(w.take()...)
		for range random.IntN(12) {
			tr.step()
		}
		w.flow()
	}
	received, _ := p.ba.Base().Received()
	return append(did, p.b.packets(), p.b.Stats(), p.ba.Base().Traffic(), received, p.ba.Base().TakeLongest())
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
				d.data[random.IntN(len(d.data))] ^= 1
			}
		}
	}
	return all
}

// arriveJoined is arrive for one host, whose GRO joins up to longest datagrams.
func (w *world) arriveJoined(all []datagram, longest int) {
	from, to := all[0].from, all[0].to
	for len(all) > 0 {
		gso := plane.GSOBatch{Segment: len(all[0].data), TOS: all[0].tos}
		for n := 0; n < longest && len(all) > 0 && len(gso.Data) == n*gso.Segment && len(all[0].data) <= gso.Segment && all[0].tos == gso.TOS; n++ {
			gso.Data, all = append(gso.Data, all[0].data...), all[1:]
		}
		to.in.Open(gso, from.via(0), w.now, w.now)
	}
	to.in.Commit(w.now)
}
