package plane

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// noticeGap is the longest that a lighthouse's notice waits for company. Its receiver waits a second before acting on it.
const noticeGap = 10 * time.Millisecond

// outbox is the notices for one host that others are asking about. A send costs far more than a message, so those
// that follow another within noticeGap leave together: with the next reply to that host, or when the gap ends.
type outbox struct {
	mu sync.Mutex
	// last is when the latest notice was made, sent or not.
	last    mono.Time
	letters []letter
	bodies  []byte
	listed  bool // in Plane.outboxes
}

// postpone keeps a notice for later, and reports whether it did.
func (p *Plane) postpone(t *Tunnel, body []byte, now mono.Time) bool {
	b := &t.peer.outbox
	b.mu.Lock()
	defer b.mu.Unlock()
	last := b.last
	if b.last = now; now.Sub(last) >= noticeGap || len(b.letters) >= wire.MaxTrainDatagrams-1 {
		return false
	}
	b.letters = append(b.letters, letter{t, len(b.bodies), len(b.bodies) + len(body)})
	b.bodies = append(b.bodies, body...)
	if p.outboxes.Add(b, &b.listed) {
		// All outboxes fall due together, so that they share a wake-up.
		p.cfg.Alarm(now.Add(noticeGap - time.Duration(now)%noticeGap))
	}
	return true
}

// moveTo empties the outbox, which the caller has locked, into a thread's letters.
func (b *outbox) moveTo(k *desk) {
	for _, l := range b.letters {
		k.add(l.to, b.bodies[l.start:l.end])
	}
	clear(b.letters)
	b.letters, b.bodies = b.letters[:0], b.bodies[:0]
}

// postOutboxes sends all that has been postponed.
func (in *Inbound) postOutboxes(now mono.Time) {
	in.plane.outboxes.Expire(func(b *outbox) mono.Time {
		b.mu.Lock()
		b.moveTo(&in.desk)
		b.letters, b.bodies, b.listed = nil, nil, false
		b.mu.Unlock()
		in.post(now)
		return mono.Never
	})
}
