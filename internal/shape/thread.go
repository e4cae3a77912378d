package shape

import "laneway/internal/mono"

// releasesPerPush is more than one, so that threads also catch up with a backlog.
const releasesPerPush = 2

// Thread is one thread's dealings with the caps during one batch. With it a cap that has room costs a batch two turns
// of a lock and no copy, and what must wait is sealed by as many threads as have queued it. Its zero value is ready.
type Thread[B any] struct {
	// passing had spare bytes at since, of which used have been let through.
	passing     *Cap[B]
	spare, used int
	since       mono.Time
	// queued has been given so many batches.
	queued  *Cap[B]
	batches int
}

// Passes reports whether bytes of a flow may leave at once, since none of it waits and c has room. Use must follow if they do.
// Threads may each spend the same room, which puts the cap a batch ahead of its rate for each of them at most.
func (t *Thread[B]) Passes(b *Backlog[B], c *Cap[B], bytes int, now mono.Time) bool {
	if !b.Empty() {
		return false
	}
	if c != t.passing {
		t.Settle()
		t.passing, t.spare, t.since = c, c.spare(now), now
	}
	return t.used+bytes <= t.spare
}

// Use counts bytes that have passed.
func (t *Thread[B]) Use(bytes int) { t.used += bytes }

// Settle ends a batch, and tells the cap what has passed.
func (t *Thread[B]) Settle() {
	if t.used > 0 {
		t.passing.Pace(t.used, t.since)
	}
	t.passing, t.used = nil, 0
}

// Queued says that a batch has been pushed to c.
func (t *Thread[B]) Queued(c *Cap[B]) {
	if c != t.queued {
		t.queued, t.batches = c, 0
	}
	t.batches++
}

// Owes reports whether Release has anything to do.
func (t *Thread[B]) Owes() bool { return t.queued != nil }

// Release sends a few of the batches that are due, in proportion to those that t has queued. So a thread
// with light traffic is not held up by others' bulk. It must hold no lock that the sink may need.
func (t *Thread[B]) Release(sink Sink[B], now mono.Time) {
	c, most := t.queued, releasesPerPush*t.batches
	t.queued, t.batches = nil, 0
	for range most {
		if !c.releasing.TryLock() || !c.releaseOne(sink, now) {
			return
		}
	}
}
