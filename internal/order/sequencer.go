package order

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	// A gap is waited at for leastHold, so that a path's first slight reordering loses nothing. But within
	// lossMemory of a loss it is taken for another, as waiting at each would turn a full path's flows into bursts.
	leastHold  = 2 * time.Millisecond
	lossMemory = time.Second
	// A path that has reordered at all is given minHold, which also covers a
	// receiving thread that is briefly off its core.
	minHold = 8 * time.Millisecond
	maxHold = 100 * time.Millisecond
	// holdMemory is how long a hold lasts unused before it is halved.
	holdMemory = 30 * time.Second
	// One above minHold is also halved once vainWaits in a row have saved nothing. A repeated tail passes for an overtaken
	// datagram, and where loss is frequent the hold that it leaves would delay every flow.
	vainWaits = 6
	// maxWaiting keeps what is waited for inside the replay window.
	maxWaiting = WindowSize - 256
)

// Arrival says where a datagram stands in its sequence.
type Arrival uint8

const (
	// InTurn is to be used now, followed by whatever Pop returns.
	InTurn Arrival = iota
	// Early is to be given to Keep.
	Early
	// Late came after its place was given up.
	Late
)

// Sequencer puts one leg's datagrams back in order. It waits long at a gap only once
// the path has shown that it reorders, so on other paths loss costs little delay.
// The caller serialises its use, and passes each sequence number at most once.
type Sequencer[T any] struct {
	next    uint64
	waiting []waiter[T] // ascending by seq

	hold    time.Duration
	needed  mono.Time // when hold last saved a datagram
	skipped mono.Time // when a gap was last given up
	lost    uint64
	// vain counts the waits since needed, of which the last ended at counted. Those that overlap are one.
	vain    int
	counted mono.Time
	// unbroken is where the last gap that was given up ends.
	unbroken uint64
	// A gap that is seen before briefUntil is waited at until nothing has come to fill it for brief, if that is longer than hold.
	brief      time.Duration
	briefUntil mono.Time
}

type waiter[T any] struct {
	seq   uint64
	since mono.Time
	item  T
}

// Start sets the first sequence number, and the hold to begin with.
func (s *Sequencer[T]) Start(first uint64, hold time.Duration, now mono.Time) {
	s.next, s.unbroken, s.hold, s.needed = first, first, hold, now
}

// ExpectReordering says that until a time, datagrams may be overtaken by as much as hold.
func (s *Sequencer[T]) ExpectReordering(hold time.Duration, until mono.Time) {
	if until > s.briefUntil {
		s.brief, s.briefUntil = hold, until
	}
}

// Reorders says that datagrams overtake each other, before any has come late.
func (s *Sequencer[T]) Reorders(now mono.Time) { s.hold, s.needed = max(s.hold, minHold), now }

// Next returns the sequence number whose turn it is.
func (s *Sequencer[T]) Next() uint64 { return s.next }

// Unbroken returns the sequence number from which all up to Next have come.
func (s *Sequencer[T]) Unbroken() uint64 { return s.unbroken }

// Arrive places seq. Only a datagram that mayWait does so on a path that is not known to reorder.
func (s *Sequencer[T]) Arrive(seq uint64, mayWait bool, now mono.Time) Arrival {
	switch {
	case seq < s.next:
		s.lost -= min(s.lost, 1)
		return Late
	case seq == s.next:
		if len(s.waiting) > 0 {
			s.needed = now
		}
	case s.hold > 0 || now < s.briefUntil || len(s.waiting) > 0 || mayWait && now.Sub(s.skipped) > lossMemory:
		return Early
	default:
		s.skip(seq, now)
	}
	s.next = seq + 1
	return InTurn
}

// Advance is Arrive for the next n sequence numbers, while none is held.
func (s *Sequencer[T]) Advance(n uint64) { s.next += n }

// Keep holds an Early datagram.
func (s *Sequencer[T]) Keep(seq uint64, item T, now mono.Time) {
	i := len(s.waiting)
	for i > 0 && s.waiting[i-1].seq > seq {
		i--
	}
	if i < len(s.waiting) {
		// The gap before this one has been known for as long as the next has waited.
		now = s.waiting[i].since
	}
	s.waiting = slices.Insert(s.waiting, i, waiter[T]{seq, now, item})
}

// Pop returns the next held datagram whose turn has come, or that has waited
// long enough.
func (s *Sequencer[T]) Pop(now mono.Time) (item T, ok bool) {
	if len(s.waiting) == 0 {
		return item, false
	}
	head := s.waiting[0]
	if head.seq != s.next {
		if now < s.Deadline() && s.waiting[len(s.waiting)-1].seq-s.next < maxWaiting {
			return item, false
		}
		s.skip(head.seq, now)
		s.waitedInVain(head.since, now)
	}
	s.next = head.seq + 1
	s.waiting[0] = waiter[T]{}
	s.waiting = s.waiting[1:]
	return head.item, true
}

func (s *Sequencer[T]) skip(to uint64, now mono.Time) {
	s.lost += to - s.next
	s.skipped, s.unbroken = now, to
	if s.hold > 0 && now.Sub(s.needed) > holdMemory {
		s.needed = now
		if s.hold /= 2; s.hold < minHold {
			s.hold = 0
		}
	}
}

// waitedInVain follows a gap that has been given up, and was first seen at since.
func (s *Sequencer[T]) waitedInVain(since, now mono.Time) {
	if s.needed > s.counted {
		s.vain = 0
	}
	if s.hold <= minHold || since < s.counted {
		return
	}
	if s.vain, s.counted = s.vain+1, now; s.vain == vainWaits {
		s.hold, s.vain = max(s.hold/2, minHold), 0
	}
}

// Regret lengthens the hold after a Late datagram had to be dropped.
func (s *Sequencer[T]) Regret(now mono.Time) {
	if s.needed > s.skipped && s.hold >= 2*now.Sub(s.skipped) {
		return // another of the same burst
	}
	s.hold = min(max(s.hold+2*now.Sub(s.skipped), minHold), maxHold)
	s.needed = max(now, s.skipped+1)
}

// Deadline returns when Pop will give up the first gap.
func (s *Sequencer[T]) Deadline() mono.Time {
	if len(s.waiting) == 0 {
		return mono.Never
	}
	since, hold := s.waiting[0].since, max(s.hold, leastHold)
	if since < s.briefUntil {
		return max(since.Add(hold), max(since, s.needed).Add(s.brief))
	}
	return since.Add(hold)
}

// Hold returns how long a gap is waited at.
func (s *Sequencer[T]) Hold() time.Duration { return s.hold }

// Waiting returns how many datagrams are held.
func (s *Sequencer[T]) Waiting() int { return len(s.waiting) }

// Lost returns how many datagrams were given up and have not come since.
func (s *Sequencer[T]) Lost() uint64 { return s.lost }
