package plane_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestStreamOutlivesFaultsAsACrowdComesAndGoes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w, tr := newTransfer(t)
			r := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				switch n := r.IntN(400); {
				case n < 4:
					tr.ab.SetCrowded(n > 0)
				case n < 6:
					tr.ab.Lane(1+r.IntN(2)).Steer(tr.b.via(3+r.IntN(3)), 0)
				case n < 8:
					tr.use(r.IntN(3))
				case tr.a.Stats().StreamBytesOut > 50<<10:
				case n%2 == 0:
					tr.send(1301+r.IntN(30000), true)
				default:
					tr.send(1+r.IntN(1300), false)
				}
				w.misdeliver(r)
				tr.step()
			}
			tr.settle()
			tr.expectMissing(0)
		})
	}
}

// nextTrain has a transfer of a crowd send a packet, and returns its datagrams.
func (tr *transfer) nextTrain(n int) []datagram {
	tr.ab.SetCrowded(true)
	tr.ab.Lane(1).Steer(tr.b.via(5), 0) // a new leg goes by trains from the start
	tr.send(n, true)
	return tr.w.take()
}

func TestTrainsThatArriveInterleavedTakeOneWriteEach(t *testing.T) {
	w, tr := newTransfer(t)
	other := &transfer{pair: w.connect(w.start(3), tr.b, true, 0), dst: tr.dst}
	other.src = portOf(other.a.v4, 1)
	other.openLanes()
	for range 2 {
		other.send(30000, true)
		other.settle()
	}
	first, second := tr.nextTrain(13000), other.nextTrain(13000)
	if len(first) < 10 || len(first) != len(second) {
		t.Fatalf("the trains have %d and %d datagrams", len(first), len(second))
	}
	var mixed []datagram
	for i := range first {
		mixed = append(mixed, first[i], second[i])
	}
	tr.b.writes = nil
	if w.arrive(mixed...); len(tr.b.writes) != 2 || len(w.wire) != 2 {
		t.Errorf("two trains took %d writes, and drew %d acknowledgements", len(tr.b.writes), len(w.wire))
	}
}
