package turn

import (
	"slices"
	"sync"

	"laneway/internal/mono"
)

// Waitlist is the items that wait for a time to come. Each has a lock of its own,
// which guards its mark of being listed. The list's lock is never held while an
// item is visited, so Add may be called under any lock. It must not be copied.
type Waitlist[T any] struct {
	mu    sync.Mutex
	items []T
}

// Add lists item and sets its mark, and returns false if the mark was set already.
func (l *Waitlist[T]) Add(item T, listed *bool) bool {
	if *listed {
		return false
	}
	*listed = true
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(l.items, item)
	return true
}

// Expire visits the items, longest listed first, and returns the earliest time at
// which one is next due. An item that is due mono.Never leaves the list, and visit
// must clear its mark before unlocking it.
func (l *Waitlist[T]) Expire(visit func(T) (due mono.Time)) mono.Time {
	l.mu.Lock()
	items := l.items
	l.items = nil
	l.mu.Unlock()

	next := mono.Never
	items = slices.DeleteFunc(items, func(item T) bool {
		due := visit(item)
		next = min(next, due)
		return due == mono.Never
	})

	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = append(items, l.items...)
	return next
}

// Items returns a copy of the list, without the items that an Expire has in hand.
func (l *Waitlist[T]) Items() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items)
}
