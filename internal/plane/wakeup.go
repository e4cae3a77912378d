package plane

import (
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
		if t.plane.wakeups.Add(t, now, delay) {
			t.plane.cfg.Alarm(now.Add(delay))
		}
	}
}

func (t *Tunnel) notifyActive(stamp mono.Time) {
	if !t.plane.notify(Event{Kind: EventActive, Tunnel: t, Stamp: stamp}) {
		t.Sleep()
	}
}
