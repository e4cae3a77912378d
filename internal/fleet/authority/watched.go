package authority

import (
	"context"
	"sync"
	"time"
)

// watched is a value whose changes many goroutines can wait for.
type watched[T comparable] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{}
}

// load also returns a channel that is closed at the next change.
func (w *watched[T]) load() (T, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
	}
	return w.value, w.changed
}

func (w *watched[T]) store(value T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.value != value && w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
	w.value = value
}

// await returns the first value that is good, or the last one once limit has passed or ctx has ended.
func (w *watched[T]) await(ctx context.Context, limit time.Duration, good func(T) bool) T {
	for timeout := time.After(limit); ; {
		value, changed := w.load()
		if good(value) {
			return value
		}
		select {
		case <-changed:
		case <-timeout:
			return value
		case <-ctx.Done():
			return value
		}
	}
}
