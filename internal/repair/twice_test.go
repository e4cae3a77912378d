package repair

import (
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/mono"
)

// A flow of 20 Mbit/s has a path with room and a round trip of 80 ms, which loses 4%. Without copies, every 600th datagram or so would need a third try.
func TestRepairsOnALossyPathWithRoomGoTwice(t *testing.T) {
	type datagram struct {
		seq uint64
		due mono.Time
	}
	const size, rtt = 2600, 80 * ms
	random, l := rand.New(rand.NewPCG(1, 1)), newLink()
	s := l.stream(1, 0, 0)
	var flying fifo[datagram]
	var repairs, copies int
	for i := range int(8 * time.Second / ms) {
		s.Push(record(size*i, size), l.now)
		seq, spare := l.seq, map[uint64]bool{}
		for _, b := range l.send(ms) {
			if spare[b.Offset] {
				copies++
			}
			if spare[b.Offset] = b.spare; b.spare {
				repairs++
			}
			for range b.Datagrams() {
				if random.Float64() > 0.04 {
					flying.push(datagram{seq, l.now.Add(rtt)})
				}
				seq++
			}
		}
		for flying.len() > 0 && flying.first().due <= l.now {
			d := flying.pop()
			l.arrive(d.seq, d.seq+1)
		}
	}
	if repairs < 100 || copies < repairs/2 || s.Stalled(l.now) > 0 {
		t.Errorf("%d repairs left as spares, and %d were followed at once by a copy", repairs, copies)
	}
}
