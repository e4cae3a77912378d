package repair

import "testing"

func TestOnlyARetransmissionOfWhatIsStillToBeDeliveredIsDropped(t *testing.T) {
	const size = 1200
	for _, first := range []int{100_000, 1<<32 - 5*size} {
		l := newLink()
		l.Trains.Host = &l.host
		l.Trains.Follow(1e6, 4200, true, 0, l.now)
		l.SetCrowded(true, l.now)
		s := l.stream(1, 0, 0)
		push := func(i int) bool { return s.Push(record(first+i*size, size), l.now) }
		expect := func(i int, taken bool, what string) {
			t.Helper()
			if push(i) != taken {
				t.Errorf("from %d, a copy of %s: taken is %v", first, what, !taken)
			}
		}
		for i := range 10 {
			push(i)
		}
		l.trickle(s, uint32(first+2*size))
		expect(2, false, "one in flight")
		expect(9, false, "one that waits")
		expect(0, true, "one that has arrived")
		expect(-1, true, "one from before the stream")

		push(11)
		expect(10, true, "one that the device dropped")
		expect(11, false, "one beyond that")

		push(12)
		dropped := s.waiting.popLast()
		s.waitingBytes -= len(dropped.bytes)
		s.shed(dropped, l.now)
		push(13)
		expect(12, true, "one that the stream dropped")
		expect(13, false, "one beyond that")
	}
}

func TestAFirstWindowMayWaitForSecondsButNoDeepQueue(t *testing.T) {
	const size = 1200
	for packets, dropped := range map[int]bool{50: false, 200: true} {
		l := newLink()
		l.Trains.Host = &l.host
		l.Trains.Follow(1e6, 4200, true, 0, l.now)
		l.SetCrowded(true, l.now)
		if l.trickle(l.stream(1, packets, size), 10*size); (l.counts.Dropped > 0) != dropped {
			t.Errorf("of %d packets, %d were dropped", packets, l.counts.Dropped)
		}
	}
}
