package tail

import (
	"laneway/internal/mono"
	"laneway/internal/single"
)

const (
	// nebulaCopies is how often a tail is sent again to a Nebula peer, through a queue that may have dropped it.
	nebulaCopies = 3
	// A Nebula peer's flows cannot leave its one queue, so a retry has more. They are copySpacing counters apart, to fit its replay window.
	retryCopies = 7
	copySpacing = single.FirstWindow / (retryCopies + 1)
	// Beyond a burst of copyBurst bytes, they add at most one byte to every dataPerCopy of the peer's data.
	copyBurst   = 32 << 10
	dataPerCopy = 8
)

// Urgent reports whether a batch for a Nebula peer needs Precede even if it has no Notes. It takes no lock.
func (s *Store[L]) Urgent() bool { return s.urgent.Load() }

// Unanswered reports whether OneUnanswered may find a tail. It takes no lock.
func (s *Store[L]) Unanswered() bool { return s.unanswered.Load() != 0 }

// Precede is Keep for a batch that is to leave for a Nebula peer. It calls send, as Resend does, to send some unanswered retries and then the batch.
// A busy tunnel passes through Nebula's window in a few milliseconds, long before a test could show their loss.
// Copies wait in no queue of ours, so none is made while the path is crowded, when it would take the room of other flows.
func (s *Store[L]) Precede(b *Batch[L], crowded func() bool, send func([]*Tail[L]), now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepAll(b, now)
	var due []*Tail[L]
	if single.IsData(b.Data) {
		s.copyDebt = max(0, s.copyDebt-len(b.Data)/dataPerCopy)
		due = s.choose(func(k *Tail[L]) bool { return s.outruns(k, b, crowded) }, now)
	}
	s.publish()
	send(due)
}

// outruns counts the copies of k that b makes due, and reports whether to send one.
func (s *Store[L]) outruns(k *Tail[L], b *Batch[L], crowded func() bool) bool {
	if k.Leg != b.Leg || !k.urgent() || k.seq >= b.First {
		return false
	}
	before := k.copies
	k.copies = max(before, (int(b.First-k.seq)+b.Count)/copySpacing)
	if k.copies == before || s.copyDebt >= copyBurst || crowded() {
		return false
	}
	s.copyDebt += len(k.Datagram)
	return true
}

// OneUnanswered picks the oldest such tail of a leg that last left before a time, and counts its copy.
// Nebula 1.9.6 and older answer a duplicate with a recv_error.
func OneUnanswered[L comparable](leg L, before mono.Time) Pick[L] {
	taken := false
	return func(k *Tail[L]) bool {
		due := k.Leg == leg && k.unanswered() && max(k.sent, k.copied) <= before
		if taken || !due || k.copies >= nebulaCopies {
			return false
		}
		k.copies, taken = k.copies+1, true
		return true
	}
}

// Retries picks a leg's unanswered retries that have copies left.
func Retries[L comparable](leg L) Pick[L] {
	return func(k *Tail[L]) bool { return k.Leg == leg && k.urgent() }
}

// FailOver is Resend for a leg's tails that left after since, ahead of a skip of its counters. Any later copy would be refused.
func (s *Store[L]) FailOver(leg L, since mono.Time, send func([]*Tail[L]), now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	send(s.choose(func(k *Tail[L]) bool { return k.Leg == leg && k.sent >= since }, now))
	for i := range s.kept {
		if k := &s.kept[i]; k.Leg == leg {
			k.plan = Replaced
		}
	}
}
