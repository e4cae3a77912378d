// Package timer keeps deadlines in a heap, so that a wake-up costs nothing for
// the timers that are not due. It reads no clock.
package timer

import "laneway/internal/mono"

// Queue holds the armed timers. The zero Queue is empty.
type Queue struct {
	armed timers
	// serial orders timers with one deadline by when they were set.
	serial uint64
}

// Timer calls one function each time it comes due.
type Timer struct {
	queue *Queue
	fire  func(mono.Time)
	place int // in the heap; -1 when not armed
}

// New returns a timer that is not armed.
func (q *Queue) New(fire func(now mono.Time)) *Timer {
	return &Timer{queue: q, fire: fire, place: -1}
}

// Len counts the armed timers.
func (q *Queue) Len() int { return len(q.armed) }

// Deadline is when the first timer is due, or mono.Never.
func (q *Queue) Deadline() mono.Time {
	if len(q.armed) == 0 {
		return mono.Never
	}
	return q.armed[0].at
}

// Due counts the timers that are due, up to a limit.
func (q *Queue) Due(now mono.Time, limit int) int { return q.armed.due(0, now, limit) }

// Run fires the timers that are due, earliest first. They may set and stop any timer.
func (q *Queue) Run(now mono.Time) {
	for q.Deadline() <= now {
		q.RunTurn(now)
	}
}

// turn is so many timers that they take about a millisecond, if each sends a datagram.
const turn = 128

// RunTurn is Run for a caller that has other work too. After it, Deadline may still be in the past.
func (q *Queue) RunTurn(now mono.Time) {
	for fired := 0; fired < turn && q.RunFirst(now); {
		fired++
	}
}

// RunFirst fires the earliest timer, and reports whether one was due.
func (q *Queue) RunFirst(now mono.Time) bool {
	if q.Deadline() > now {
		return false
	}
	t := q.armed[0].timer
	t.Stop()
	t.fire(now)
	return true
}

// Set replaces the deadline. mono.Never stops the timer.
func (t *Timer) Set(at mono.Time) {
	if at == mono.Never {
		t.Stop()
		return
	}
	q := t.queue
	if !t.Armed() {
		t.place, q.armed = len(q.armed), append(q.armed, entry{})
	}
	q.serial++
	q.armed.replace(t.place, entry{at, q.serial, t})
}

// Stop disarms the timer. A nil Timer is never armed.
func (t *Timer) Stop() {
	if !t.Armed() {
		return
	}
	q := t.queue
	last := len(q.armed) - 1
	moved := q.armed[last]
	q.armed[last], q.armed = entry{}, q.armed[:last]
	if t.place < last {
		q.armed.replace(t.place, moved)
	}
	t.place = -1
}

// Armed reports whether the timer has yet to fire.
func (t *Timer) Armed() bool { return t != nil && t.place >= 0 }

// timers is a heap with arity children to a node. With thousands of timers its cost is that of cache misses,
// so it is shallower than container/heap's, and its entries hold the deadlines themselves.
type timers []entry

const arity = 4

type entry struct {
	at     mono.Time
	serial uint64
	timer  *Timer
}

func (e entry) before(other entry) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

// due counts from the entry at i down.
func (h timers) due(i int, now mono.Time, limit int) int {
	if i >= len(h) || h[i].at > now || limit == 0 {
		return 0
	}
	n := 1
	for child := arity*i + 1; child <= arity*i+arity; child++ {
		n += h.due(child, now, limit-n)
	}
	return n
}

// replace overwrites the entry at i, and sifts the new one up or down.
func (h timers) replace(i int, e entry) {
	for i > 0 && e.before(h[(i-1)/arity]) {
		h.put(i, h[(i-1)/arity])
		i = (i - 1) / arity
	}
	for {
		next, first := i, e
		for child := arity*i + 1; child <= min(arity*i+arity, len(h)-1); child++ {
			if h[child].before(first) {
				next, first = child, h[child]
			}
		}
		h.put(i, first)
		if next == i {
			return
		}
		i = next
	}
}

func (h timers) put(i int, e entry) { h[i], e.timer.place = e, i }
