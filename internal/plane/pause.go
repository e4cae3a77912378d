package plane

import (
	"time"

	"laneway/internal/mono"
)

const (
	// longPause is a little less than the silence after which a receiver closes its lanes alone.
	longPause = 28 * time.Second
	// wakeTime is how long it may then take to say so.
	wakeTime = 2 * time.Second
)

// pauses finds, by the gaps between sweeps, that this process has been stopped.
type pauses struct{ swept, woke instant }

// justEnded reports whether peers may have closed their lanes without our knowing.
func (p *pauses) justEnded(now mono.Time) bool {
	return p.unswept(now) || p.woke.get() > max(0, now.Add(-wakeTime))
}

func (p *pauses) unswept(now mono.Time) bool {
	swept := p.swept.get()
	return swept != 0 && now.Sub(swept) >= longPause
}

func (p *pauses) sweep(now mono.Time) {
	if p.unswept(now) {
		p.woke.touch(now)
	}
	p.swept.touch(now)
}
