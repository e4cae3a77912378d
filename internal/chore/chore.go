// Package chore lets a daemon's periodic checks share one timer and one thread.
//
// Each of Go's timers wakes the runtime's monitor, and each goroutine that wakes with it another thread. On a host that mostly
// sleeps that costs more than the checks. See journal/idle-chores.md.
package chore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

// Beat is the time between runs of a List. Every period is a multiple of it.
const Beat = time.Second

// List holds one check for each goroutine that is in Await. Its zero value is empty.
type List struct {
	mu sync.Mutex
	// checks is replaced at each change, so a copy can be read with no lock.
	checks []*check

	next mono.Time // for Run only
	late atomic.Int64
}

type check struct {
	mu           sync.Mutex  // held during due
	due          func() bool // nil once it has ended
	period, wait time.Duration
	found        chan struct{}
}

// Await has due called once in each period until it reports true, and then reports true itself, unless ctx has ended.
// due is called by Run, and never once Await has returned. All other checks wait for it, so it must not wait for a disk, a link or a peer.
func (l *List) Await(ctx context.Context, period time.Duration, due func() bool) bool {
	c := &check{due: due, period: period, wait: period, found: make(chan struct{})}
	l.mu.Lock()
	l.checks = append(slices.Clip(l.checks), c)
	l.mu.Unlock()
	select {
	case <-c.found:
	case <-ctx.Done():
	}
	c.mu.Lock()
	c.due = nil
	c.mu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checks = slices.DeleteFunc(slices.Clone(l.checks), func(other *check) bool { return other == c })
	return ctx.Err() == nil
}

// Run makes the checks whose turn it is, and returns when to call it again. Beats that were missed are not made up.
func (l *List) Run(now mono.Time) mono.Time {
	if l.next == 0 {
		l.next = now
	}
	late := max(now.Sub(l.next), 0)
	l.late.Store(int64(late))
	passed := late.Truncate(Beat) + Beat
	l.next = l.next.Add(passed)
	l.mu.Lock()
	checks := l.checks
	l.mu.Unlock()
	for _, c := range checks {
		c.advance(passed)
	}
	return l.next
}

// Late returns how long after its time the last Run began.
func (l *List) Late() time.Duration { return time.Duration(l.late.Load()) }

func (c *check) advance(passed time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wait -= passed; c.wait > 0 || c.due == nil {
		return
	}
	if c.wait = c.period; c.due() {
		c.due = nil
		close(c.found)
	}
}
