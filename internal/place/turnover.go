package place

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

const (
	// briskSpan is how long after one transfer's end a new flow is likely to be another.
	briskSpan = time.Second
	// expectSpan is how long a new flow has to turn heavy before it is taken for light.
	expectSpan = 30 * time.Millisecond
	lastingAge = 200 * time.Millisecond
)

// End frees the place of a heavy flow that is sending its last packet. The flow keeps its lane, for what it must resend.
func (p *Placer) End(f *Flow, now mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := f.heavy
	if !m.listed {
		return
	}
	p.charge(m, -1)
	if m.ended = now; !m.chatty {
		p.endedAt.Store(int64(now))
	}
}

// Brisk reports whether transfers are coming and going. A new one is then placed by Lane.Behind.
func (p *Placer) Brisk(now mono.Time) bool { return within(&p.endedAt, briskSpan, now) }

// Expecting reports whether a transfer is about to be placed by Lane.Behind, which should be measured now.
func (p *Placer) Expecting(now mono.Time) bool { return within(&p.bornAt, expectSpan, now) }

// expect notes a new flow, and reports whether that has set off Expecting.
func (p *Placer) expect(now mono.Time) bool {
	if !p.Brisk(now) {
		return false
	}
	already := p.Expecting(now)
	p.bornAt.Store(int64(now))
	return !already
}

func within(at *atomic.Int64, span time.Duration, now mono.Time) bool {
	t := mono.Time(at.Load())
	return t != 0 && now.Sub(t) < span
}
