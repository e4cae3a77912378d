package repair

import (
	"time"

	"laneway/internal/mono"
)

// Remainder is what a stream that takes no more packets may still have on its way.
type Remainder struct {
	// GivenUp says that the stream has ended, so that nothing more is sent or repaired.
	GivenUp bool
	// End is otherwise its length, or 0 if all of it is acknowledged.
	End uint64
	// Transit is how long its next bytes may come after a packet that leaves now.
	Transit time.Duration
}

// Remainder follows Spill.
func (s *Stream) Remainder() Remainder {
	if s.Ended() {
		return Remainder{GivenUp: true, Transit: s.maxLag}
	}
	if s.Empty() {
		return Remainder{}
	}
	rest := Remainder{End: s.end}
	for _, sub := range s.subflows {
		rest.Transit = max(rest.Transit, 2*sub.Leg.probeTimeout()) // to find a loss, and to repair it
	}
	return rest
}

// Spill fills an empty batch with one of so many parts of what s has yet to send, whatever l's window. Number must follow.
func (l *Leg) Spill(b *Batch, s *Stream, parts, mtu int, now mono.Time) {
	sub := subflow{Subflow: Subflow{Leg: l}, stream: s}
	for part, stride := s.waitingBytes/parts, s.stride(mtu); parts == 1 || b.size < part; {
		burst, _ := s.take(b, &sub, min(perSend(stride), 1+part/stride)*stride, stride, now)
		if burst == nil {
			return
		}
		l.launch(burst, now)
	}
}
