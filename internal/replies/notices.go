package replies

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

// noticeGap is the longest that a notice is held back. Its receiver waits a second before acting on it.
const noticeGap = 10 * time.Millisecond

// Notices holds back the messages that tell one host that others are asking about it. Those that follow
// another within noticeGap leave together: with the next reply to that host, or when the gap ends.
type Notices[H comparable] struct {
	mu sync.Mutex
	// last is when the latest notice was made, sent or not.
	last   mono.Time
	held   Batch[H]
	listed bool // in a Waiting
}

// MoveTo adds what is held to a batch.
func (n *Notices[H]) MoveTo(b *Batch[H]) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held.moveTo(b)
}

// Waiting lists the Notices that hold something.
type Waiting[H comparable] struct{ list turn.Waitlist[*Notices[H]] }

// Postpone keeps a notice in n, and reports whether it did. It tells alarm when Flush is due.
func (w *Waiting[H]) Postpone(n *Notices[H], to H, body []byte, alarm func(mono.Time), now mono.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	gap := now.Sub(n.last)
	n.last = now
	if gap >= noticeGap || len(n.held.messages) >= wire.MaxGSOSegments-1 {
		return false
	}
	n.held.Add(to, body)
	if w.list.Add(n, &n.listed) {
		// All hosts' notices fall due together, so that they share a wake-up.
		alarm(now.Add(noticeGap - time.Duration(now)%noticeGap))
	}
	return true
}

// Flush sends all that has been postponed, through the caller's batch.
func (w *Waiting[H]) Flush(b *Batch[H], send func(to H, bodies [][]byte)) {
	w.list.Expire(func(n *Notices[H]) mono.Time {
		n.mu.Lock()
		n.held.moveTo(b)
		n.held, n.listed = Batch[H]{}, false
		n.mu.Unlock()
		b.Flush(send)
		return mono.Never
	})
}
