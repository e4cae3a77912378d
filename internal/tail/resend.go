package tail

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// maxCopyGap bounds the back-off between a tail's copies to a Laneway peer.
const maxCopyGap = 500 * time.Millisecond

// Pick chooses tails. It is called with their Store locked.
type Pick[L comparable] func(*Tail[L]) bool

// Resend calls send with the tails that pick chooses, in sequence, even if there are none. The Store is locked meanwhile, so no batch can pass them.
func (s *Store[L]) Resend(pick Pick[L], send func([]*Tail[L]), now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	send(s.choose(pick, now))
}

func (s *Store[L]) choose(pick Pick[L], now mono.Time) (due []*Tail[L]) {
	for i := range s.kept {
		if k := &s.kept[i]; now.Sub(k.sent) <= Life && pick(k) {
			k.copied, due = now, append(due, k)
		}
	}
	slices.SortFunc(due, func(a, b *Tail[L]) int { return cmp.Compare(a.seq, b.seq) })
	return due
}

// From picks the tails that may have left on a leg at or after a sequence number. If it has classes beside it, one number cannot tell.
func From[L comparable](leg L, classes []L, seq uint64) Pick[L] {
	return func(k *Tail[L]) bool {
		return k.Leg == leg && (k.seq >= seq || len(classes) > 0) || slices.Contains(classes, k.Leg)
	}
}

// Suspect marks the tails that pick chooses for Due, and reports whether there are any.
func (s *Store[L]) Suspect(pick Pick[L]) (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.kept {
		if k := &s.kept[i]; pick(k) {
			k.maybeLost, found = true, true
		}
	}
	return found
}

// Due returns the marked tail that is to be repeated first, and when, or else mono.Never. The gaps double from a timeout.
// It leaves out those that the peer would not accept, given their leg and sequence number.
func (s *Store[L]) Due(accepted func(L, uint64) bool, timeout time.Duration, now mono.Time) (Pick[L], mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var flow packet.Flow
	first := mono.Never
	for i := range s.kept {
		k := &s.kept[i]
		if !k.maybeLost || !accepted(k.Leg, k.seq) {
			continue
		}
		last := max(k.sent, k.copied)
		due := last.Add(max(timeout, min(last.Sub(k.sent), maxCopyGap)))
		if due < first && max(due, now).Sub(k.sent) <= Life {
			flow, first = k.flow, due
		}
	}
	return func(k *Tail[L]) bool { return k.flow == flow && k.maybeLost }, first
}
