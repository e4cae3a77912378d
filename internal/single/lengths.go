package single

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/seal"
	"laneway/internal/shape"
)

// LongPacket is the least length that a narrow path is expected to drop.
const LongPacket = 900

// A datagram is of full size if it is within fullSlack bytes of the longest in fullMemory.
const (
	fullSlack  = 32
	fullMemory = 30 * time.Second
)

// LongCame follows the long datagrams that a session receives.
type LongCame struct {
	count, full, longest atomic.Uint32
	at                   mono.Time
}

// Note takes the longest of a batch that has long ones. It is for one thread at a time.
func (l *LongCame) Note(size uint32, now mono.Time) {
	if now.Sub(l.at) > fullMemory {
		l.longest.Store(0)
	}
	if size > l.longest.Load() {
		l.longest.Store(size)
	}
	if size+fullSlack >= l.longest.Load() {
		l.at = now
		l.full.Add(1)
	}
	l.count.Add(1)
}

// Totals counts the calls of Note, and those that had a datagram of full size. Any thread may call it.
func (l *LongCame) Totals() (count, full uint32, longest int) {
	return l.count.Load(), l.full.Load(), int(l.longest.Load())
}

// longSent follows the long datagrams that leave a Pacer.
type longSent struct {
	count   uint32
	longest int
	at      mono.Time
}

func (l *longSent) note(gsos []seal.GSOBatch, now mono.Time) {
	for _, gso := range gsos {
		if gso.Segment < LongPacket {
			continue
		}
		l.count++
		if gso.Segment >= l.longest || now.Sub(l.at) > time.Second {
			l.longest, l.at = gso.Segment, now
		}
	}
}

// Totals returns a count that rises when long datagrams leave, the longest of late, and the state of the pace.
func (p *Pacer[S]) Totals() (long uint32, longest int, pacing shape.Pacing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.long.count, p.long.longest, p.bucket.Pacing
}
