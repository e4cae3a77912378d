package repair

import (
	"slices"
	"testing"
	"time"
)

// trickle lets a leg have a turn of one datagram twice a second, until a sequence number has left its stream's queue.
func (l *link) trickle(s *Stream, seq uint32) time.Duration {
	start := l.now
	for slices.ContainsFunc(s.waiting.all(), func(r Record) bool { return r.seq == seq }) {
		l.arriveAll()
		l.Trains.Follow(1e6, 4200, true, 1300, 0)
		l.send(500 * ms)
	}
	return l.now.Sub(start)
}

func TestWhatFillsAHoleDoesNotWaitOutADeepQueue(t *testing.T) {
	const first, size, packets = 100_000, 1200, 40
	for name, c := range map[string]struct {
		resent int
		fills  bool
	}{"lost before the stream began": {first - size, true}, "sent again needlessly": {first, false}} {
		l := newLink()
		l.Trains.Host = &l.host
		l.Trains.Follow(1e6, 4200, true, 0, 0)
		l.SetCrowded(true, l.now)
		s := l.stream(1, 0, 0)
		s.slowed = l.now.Add(time.Hour) // so that it makes no hole of its own
		for i := range packets {
			s.Push(record(first+i*size, size), l.now)
		}
		l.trickle(s, first+size)
		s.Push(record(c.resent, size), l.now)
		l.arriveAll()
		l.send(0)
		s.Push(record(first+packets*size, size), l.now)
		took := l.trickle(s, first+packets*size)
		if quick := took <= 3*deepWait; quick != c.fills || (l.counts.Dropped > 0) != c.fills {
			t.Errorf("%s: it waited %v, and %d packets were dropped", name, took, l.counts.Dropped)
		}
	}
}

func (l *link) arriveAll() {
	if l.InFlight() > 0 {
		l.arrive(l.flights.first().seq, l.seq)
	}
}

// Only the first of a run of retransmissions is a Retry. To lose another would cost TCP a timeout.
func TestWhatFillsAHoleIsNotDroppedToSlowTCP(t *testing.T) {
	const first, size, packets = 100_000, 1200, 20
	l := newLink()
	l.Trains.Host = &l.host
	l.Trains.Follow(1e6, 4200, true, 0, 0)
	l.SetCrowded(true, l.now)
	s := l.stream(1, 0, 0)
	s.Push(record(first, size), l.now)
	for i := range packets {
		s.Push(record(first-(packets-i)*size, size), l.now)
	}
	if took := l.trickle(s, first-size); took < 2*deepWait || l.counts.Dropped > 0 {
		t.Errorf("they waited %v, and %d were dropped", took, l.counts.Dropped)
	}
}
