// Package timer keeps deadlines in a heap, so that a wake-up costs nothing for
// the timers that are not due. It reads no clock.
package timer

import (
	"container/heap"

	"laneway/internal/mono"
)

// Queue holds the armed timers. The zero Queue is empty.
type Queue struct {
	armed timers
	// serial orders timers with one deadline by when they were set.
	serial uint64
}

// Timer calls one function each time it comes due.
type Timer struct {
	queue  *Queue
	fire   func(mono.Time)
	at     mono.Time
	serial uint64
	place  int // in the heap; -1 when not armed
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
	for fired := 0; fired < turn && q.Deadline() <= now; fired++ {
		t := q.armed[0]
		t.Stop()
		t.fire(now)
	}
}

// Set replaces the deadline. mono.Never stops the timer.
func (t *Timer) Set(at mono.Time) {
	t.Stop()
	if at != mono.Never {
		t.queue.serial++
		t.at, t.serial = at, t.queue.serial
		heap.Push(&t.queue.armed, t)
	}
}

// Stop disarms the timer. A nil Timer is never armed.
func (t *Timer) Stop() {
	if t.Armed() {
		heap.Remove(&t.queue.armed, t.place)
	}
}

// Armed reports whether the timer has yet to fire.
func (t *Timer) Armed() bool { return t != nil && t.place >= 0 }

type timers []*Timer

func (h timers) Len() int { return len(h) }

func (h timers) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *timers) Push(x any) {
	t := x.(*Timer)
	t.place = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.place = -1
	return t
}
