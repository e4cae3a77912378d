package pump

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// coalesceTime is the time between ticks. At 2.5 Gbit/s it gathers four super-packets for one write to the device.
const coalesceTime = 800 * time.Microsecond

// relayedTicks is how long a slow, relayed stream whose queue stands is left unread. Each write to the device draws a TCP
// acknowledgement, which shares the relay's link with the data in both directions. See journal/relay-capacity.md.
const relayedTicks = 2

// coalescing is the sources that are left alone until a tick. They share it, so that one wake-up serves all.
type coalescing struct {
	timer   source
	mu      sync.Mutex
	sources []*source
}

// coalesce takes the place of release, for so many ticks.
func (pm *pump) coalesce(s *source, ticks int) {
	r := &pm.coalescing
	r.mu.Lock()
	defer r.mu.Unlock()
	s.ticksLeft = ticks
	if r.sources = append(r.sources, s); len(r.sources) == 1 {
		pm.awaitTick()
	}
}

func (pm *pump) awaitTick() {
	r := &pm.coalescing
	now := mono.Now()
	pm.setTimer(&r.timer, now.Add(coalesceTime)-now%mono.Time(coalesceTime))
	pm.bulk.control(unix.EPOLL_CTL_MOD, &r.timer)
}

// tick releases every source that was left for it.
func (pm *pump) tick() {
	r := &pm.coalescing
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.sources[:0]
	for _, s := range r.sources {
		if s.ticksLeft--; s.ticksLeft > 0 {
			waiting = append(waiting, s)
		} else {
			pm.release(s, false)
		}
	}
	if r.sources = waiting; len(waiting) > 0 {
		pm.awaitTick()
	}
}
