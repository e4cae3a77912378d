package plane

import (
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
)

// wakeupSlack is how late a deferred EventActive may be. Waking the control plane costs as much
// as carrying a ping, so a host with thousands of light peers wakes it for dozens at once.
const wakeupSlack = 4 * time.Millisecond

// atOnce is the Tunnel.wakeDelay that Sleep sets.
const atOnce = time.Nanosecond

// Sleep asks for an EventActive when t next carries data.
func (t *Tunnel) Sleep() { t.wakeDelay.Store(int32(atOnce)) }

// SleepDeferred is Sleep for an event that comes a delay after the data, and has its time as Stamp.
// The delay must be the same in all calls. A flow that turns heavy is still told of at once.
func (t *Tunnel) SleepDeferred(delay time.Duration) { t.wakeDelay.CompareAndSwap(0, int32(delay)) }

func (t *Tunnel) noteActive(now mono.Time) {
	if t.wakeDelay.Load() == 0 {
		return
	}
	switch delay := time.Duration(t.wakeDelay.Swap(0)); delay {
	case 0:
	case atOnce:
		t.notifyActive(0)
	default:
		if t.plane.wakeups.add(wakeup{t, now, now.Add(delay)}) {
			t.plane.cfg.Alarm(now.Add(delay))
		}
	}
}

func (t *Tunnel) notifyActive(stamp mono.Time) {
	if !t.plane.notify(Event{Kind: EventActive, Tunnel: t, Stamp: stamp}) {
		t.Sleep()
	}
}

// wakeups is the deferred events, oldest first. A tunnel has one for each SleepDeferred at most.
type wakeups struct {
	mu      sync.Mutex
	waiting []wakeup
	due     []wakeup // scratch, for expire
}

type wakeup struct {
	tunnel    *Tunnel
	stamp, at mono.Time
}

// add reports whether no other is waiting.
func (ws *wakeups) add(w wakeup) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.waiting = append(ws.waiting, w)
	return len(ws.waiting) == 1
}

// expire is for one goroutine at a time, and returns when it is next due.
func (ws *wakeups) expire(now mono.Time) mono.Time {
	next, n := mono.Never, 0
	ws.mu.Lock()
	for n < len(ws.waiting) && ws.waiting[n].at <= now {
		n++
	}
	ws.due, ws.waiting = append(ws.due[:0], ws.waiting[:n]...), slices.Delete(ws.waiting, 0, n)
	if len(ws.waiting) > 0 {
		next = ws.waiting[0].at.Add(wakeupSlack)
	}
	ws.mu.Unlock()
	for _, w := range ws.due {
		w.tunnel.notifyActive(w.stamp)
	}
	clear(ws.due)
	return next
}
