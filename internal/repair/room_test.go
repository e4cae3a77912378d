package repair

import "testing"

func TestAStreamThatIsFedDropsNothing(t *testing.T) {
	const first, size, packets = 100_000, 1200, 40
	l := newLink()
	l.Trains.Host = &l.host
	l.Trains.Follow(1e6, 4200, true, 0, 0)
	l.SetCrowded(true, l.now)
	s := l.stream(1, 0, 0)
	for i := range packets {
		s.Push(record(first+i*size, size), l.now)
	}
	s.Push(record(first-size, size), l.now)
	if room, ok := s.Room(l.now); room > crowdBacklog/2 || !ok {
		t.Errorf("it has room for %d, %v", room, ok)
	}
	for s.waiting.len() > 0 {
		l.arriveAll()
		l.Trains.Follow(1e6, 4200, true, 1300, 0)
		s.Room(l.now)
		l.send(500 * ms)
	}
	if l.counts.Dropped > 0 {
		t.Errorf("%d packets were dropped", l.counts.Dropped)
	}
}

func TestAStreamThatIsFedIsNotGivenUpForItsAge(t *testing.T) {
	l := newLink()
	s := l.stream(1, 0, 0)
	s.Push(record(100_000, 1200), l.now)
	l.send(0)
	later := l.now.Add(Lifetime)
	if !s.Futile(later) {
		t.Fatal("it would not have been given up anyway")
	}
	if s.Room(later); s.Futile(later) {
		t.Error("it is given up")
	}
}
