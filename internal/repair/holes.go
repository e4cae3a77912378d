package repair

import (
	"slices"

	"laneway/internal/mono"
)

// The receiving program reads nothing beyond a hole in TCP's sequence, and what fills it joins the back of a deep queue. If the
// leg's rate falls meanwhile, that is a stall of many seconds. It may not overtake, so the packets ahead of it are dropped instead.
// They have cost the path nothing, and TCP sends them again in the same recovery. See journal/night-tail.md.

// holeSpan is the furthest back that a hole is remembered, which keeps sequence numbers comparable.
const holeSpan = 1 << 30

// holes finds the records that may fill one: those that the stream has dropped, or that left before it began.
type holes struct {
	// last is the highest sequence number that may begin one, once begun.
	last  uint32
	begun bool
	// awaited is when the first such record that is still waiting was queued, or 0.
	awaited mono.Time
}

// queue labels a record that is about to wait.
func (h *holes) queue(r *Record) {
	if !r.tcp {
		return
	}
	if !h.begun {
		h.last, h.begun = r.seq-1, true
	}
	beyond := int32(r.seq - h.last)
	if beyond > holeSpan {
		h.last = r.seq - holeSpan
	}
	if r.fills = beyond <= 0; r.fills && h.awaited == 0 {
		h.awaited = r.queued
	}
}

// leave takes the record that was first, and those that still wait.
func (h *holes) leave(r *Record, waiting []Record) {
	if h.awaited == 0 || !r.fills && r.queued <= h.awaited {
		return
	}
	h.awaited = 0
	if i := slices.IndexFunc(waiting, func(next Record) bool { return next.fills }); i >= 0 {
		h.awaited = waiting[i].queued
	}
}

func (h *holes) dropped(r *Record) {
	if r.tcp && int32(r.seq-h.last) > 0 {
		h.last = r.seq
	}
}

// blocks reports whether r, which has just left the queue, has kept one that fills a hole waiting for too long.
func (h *holes) blocks(r *Record, now mono.Time) bool {
	return h.awaited != 0 && !r.fills && now.Sub(h.awaited) > deepWait
}
