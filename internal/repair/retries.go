package repair

import "laneway/internal/offload"

// Retries finds where TCP's retransmissions begin, among a flow's packets.
type Retries struct {
	// These are sequence numbers: the end of the latest packet, and the start of the last retry.
	next, retried uint32
	latest        attempt
}

type attempt uint8

const (
	inSequence attempt = iota
	retry
	repeatedRetry
)

// Note takes the flow's next packet.
func (r *Retries) Note(s *offload.Super) {
	first, next := s.Sequence()
	switch {
	case r.next == 0 || int32(first-r.next) >= 0:
		r.latest = inSequence
	case first == r.retried:
		r.latest = repeatedRetry
	default:
		r.latest, r.retried = retry, first
	}
	r.next = next
}

// Begin takes the packet that a stream begins with, if that is a retry.
func (r *Retries) Begin(s *offload.Super) {
	r.retried, r.next = s.Sequence()
	r.latest = retry
}

// Latest reports whether the latest packet is a retry: it begins below the end of the one before.
func (r *Retries) Latest() bool { return r.latest != inSequence }

// Repeated reports whether it also begins where the last retry did.
func (r *Retries) Repeated() bool { return r.latest == repeatedRetry }
