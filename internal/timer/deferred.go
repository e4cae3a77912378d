package timer

import (
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
)

// Deferred holds values that each wait for the same delay, and so need no heap. Any goroutine may add one.
type Deferred[T any] struct {
	mu      sync.Mutex
	waiting []deferral[T] // oldest first
	due     []deferral[T] // scratch, for Expire
}

type deferral[T any] struct {
	value     T
	added, at mono.Time
}

// Add reports whether no other is waiting.
func (d *Deferred[T]) Add(value T, now mono.Time, delay time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = append(d.waiting, deferral[T]{value, now, now.Add(delay)})
	return len(d.waiting) == 1
}

// Expire serves those that are due, and returns when the next will be late by slack. It is for one goroutine at a time.
func (d *Deferred[T]) Expire(now mono.Time, slack time.Duration, serve func(value T, added mono.Time)) mono.Time {
	next, n := mono.Never, 0
	d.mu.Lock()
	for n < len(d.waiting) && d.waiting[n].at <= now {
		n++
	}
	d.due, d.waiting = append(d.due[:0], d.waiting[:n]...), slices.Delete(d.waiting, 0, n)
	if len(d.waiting) > 0 {
		next = d.waiting[0].at.Add(slack)
	}
	d.mu.Unlock()
	for _, w := range d.due {
		serve(w.value, w.added)
	}
	clear(d.due)
	return next
}
