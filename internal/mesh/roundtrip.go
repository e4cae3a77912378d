package mesh

import (
	"time"

	"laneway/internal/mono"
)

// roundTrip times test requests. They carry nothing to match a reply by, so a reply only puts the
// round trip between the age of the newest request and that of the oldest. The estimate moves no
// further than it must to lie there, and so lost requests do not raise it.
type roundTrip struct {
	// last was measured at a time, and least is the shortest ever.
	last, least time.Duration
	at          mono.Time
	// oldest is when the first of the unanswered requests left, and newest when any last did.
	oldest, newest mono.Time
	unanswered     int
	// stragglers counts the replies that may still come to requests before the oldest.
	stragglers int
}

func (r *roundTrip) set(took time.Duration, now mono.Time) {
	if r.at == 0 || took < r.least {
		r.least = took
	}
	r.last, r.at = took, now
}

// expected leaves out a queue that was seen long ago. A handshake in a storm may be the only measure of an idle tunnel.
func (r *roundTrip) expected(now mono.Time) time.Duration {
	// A Watch that expects a long path still outwaits a satellite's.
	const fresh, longPath = 3 * time.Second, 150 * time.Millisecond
	if now.Sub(r.at) < fresh {
		return r.last
	}
	return min(r.least, longPath)
}

func (r *roundTrip) asked(now mono.Time) {
	if r.unanswered++; r.unanswered == 1 {
		r.oldest = now
	}
	r.newest = now
}

func (r *roundTrip) answered(now mono.Time) {
	took := max(r.expected(now), now.Sub(r.newest))
	switch {
	case r.unanswered > 0:
		if r.stragglers == 0 {
			took = min(took, now.Sub(r.oldest))
		}
		r.stragglers, r.unanswered = r.unanswered-1, 0
	case r.stragglers > 0:
		r.stragglers--
	default:
		return
	}
	r.set(took, now)
}
