package repair

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
)

// route is a path that loses nothing. It has a queue without end if it has a rate, in bytes a second.
type route struct {
	delay func(elapsed time.Duration) time.Duration
	rate  float64
}

// offer gives a stream 1 MB a second for 6 s, without ECN. It returns when a packet was first dropped, or 0, and what is then left waiting.
func (r route) offer() (dropped time.Duration, waiting int) {
	type datagram struct {
		seq uint64
		due mono.Time
	}
	const size, gap = 4000, 4 * ms
	l, free := newLink(), mono.Start
	s := l.stream(1, 0, 0)
	var flying fifo[datagram]
	for elapsed := time.Duration(0); elapsed < 6*time.Second; elapsed += ms {
		if elapsed%gap == 0 {
			s.Push(record(size*int(elapsed/gap), size), l.now)
		}
		seq := l.seq
		for _, b := range l.send(ms) {
			for range b.Datagrams() {
				if free = max(free, l.now); r.rate > 0 {
					free = free.Add(time.Duration(float64(b.Size/b.Datagrams()) / r.rate * float64(time.Second)))
				}
				flying.push(datagram{seq, free.Add(r.delay(elapsed))})
				seq++
			}
		}
		for flying.len() > 0 && flying.first().due <= l.now {
			d := flying.pop()
			l.arrive(d.seq, d.seq+1)
		}
		if l.counts.Dropped > 0 || s.Futile(l.now) {
			return elapsed, s.waitingBytes
		}
	}
	return 0, s.waitingBytes
}

// longer returns a delay that grows at a time.
func longer(first, added, at time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration {
		if elapsed < at {
			return first
		}
		return first + added
	}
}

func TestAPathWithRoomCostsAStreamNoPacket(t *testing.T) {
	for name, r := range map[string]route{
		"a new window on a long path":     {delay: longer(600*ms, 0, 0)},
		"a pause in the first flight":     {delay: longer(300*ms, 40*ms, 6*ms)},
		"a route that has become longer":  {delay: longer(10*ms, 40*ms, 2*time.Second), rate: 1.2e6},
		"a route that is now much longer": {delay: longer(40*ms, 100*ms, 2*time.Second), rate: 1.5e6},
	} {
		if dropped, waiting := r.offer(); dropped != 0 {
			t.Errorf("%s: a packet was dropped after %v, with %d bytes waiting", name, dropped, waiting)
		}
	}
}

func TestAFullPathThatLosesNothingStillSlowsTCP(t *testing.T) {
	for _, rtt := range []time.Duration{2 * ms, 20 * ms, 80 * ms} {
		dropped, _ := route{delay: longer(rtt, 0, 0), rate: 500e3}.offer()
		if dropped == 0 || dropped > 500*ms+20*rtt {
			t.Errorf("at %v, the first packet was dropped after %v", rtt, dropped)
		}
	}
}

// A relay or a receiver that is short of CPU delays all that it is sent, by amounts that come and go. The path has four times the room that is needed.
func TestADelayThatWandersCostsAStreamNoPacket(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var late, until time.Duration
	dropped, waiting := route{rate: 4e6, delay: func(elapsed time.Duration) time.Duration {
		if elapsed >= until {
			late, until = time.Duration(random.IntN(40))*ms, elapsed+100*ms
		}
		return 40*ms + late
	}}.offer()
	var symptom error
	if dropped != 0 {
		symptom = fmt.Errorf("a packet was dropped after %v, with %d bytes waiting", dropped, waiting)
	}
	knownbug.Always(t, "window-drops-on-paths-with-room", symptom)
}
