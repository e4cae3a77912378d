package plane

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

// A peer may end a tunnel unknown to us: because this process was stopped and left it unanswered, or for a reason that
// the control plane knows of. Data then waits at the gate until the control plane has validated the tunnel, or replaced it.

const (
	// minPause is the shortest time with no batch and no Sweep that shows this process to have been stopped.
	minPause = 4 * time.Second
	// runningGap spaces the writes of directory.running, which every batch reads.
	runningGap = 100 * time.Millisecond
)

// validation is what a tunnel was last known to have outlived.
type validation struct {
	// paused is directory.paused as of then.
	paused      atomic.Int64
	invalidated atomic.Bool
	// asked says that EventUnvalidated has been raised since.
	asked  atomic.Bool
	fenced atomic.Bool // see Fence
}

// WatchPauses begins the search for pauses. From then on, Sweep must be called well within each minPause.
func (p *Plane) WatchPauses(now mono.Time) { p.peers.running.Set(max(1, now)) }

// noticePause precedes any sending of data, and invalidates every tunnel if this process has been stopped.
func (d *directory) noticePause(now mono.Time) {
	if last := d.running.Get(); last != 0 && now.Sub(last) >= runningGap {
		d.markRunning(now)
	}
}

func (d *directory) markRunning(now mono.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := d.running.Get(); now.Sub(last) >= minPause {
		d.paused.Add(int64(now.Sub(last)))
		d.version.Add(1)
	}
	d.running.Touch(now)
}

func (t *Tunnel) valid() bool { return !t.validation.invalidated.Load() && t.Paused() == 0 }

// Paused returns how long this process has been stopped since t was made or Validated.
func (t *Tunnel) Paused() time.Duration {
	return time.Duration(t.plane.peers.paused.Load() - t.validation.paused.Load())
}

// Invalidate has the data for t, and for the tunnels that it relays, wait at the gate. The first packet raises EventUnvalidated.
func (t *Tunnel) Invalidate() {
	if !t.validation.invalidated.Swap(true) {
		t.plane.peers.version.Add(1)
	}
}

// Validated lets data take t again, unless this process has been stopped since Paused returned the given time.
func (t *Tunnel) Validated(paused time.Duration, now mono.Time) {
	t.validation.invalidated.Store(false)
	t.validation.paused.Add(int64(paused))
	t.validation.asked.Store(false)
	t.plane.cfg.Alarm(now)
}

// askValidation raises one EventUnvalidated, however many gates wait for t.
func (t *Tunnel) askValidation() {
	if asked := &t.validation.asked; !asked.Swap(true) && !t.plane.notify(Event{Kind: EventUnvalidated, Tunnel: t}) {
		asked.Store(false)
	}
}

// Fence says whether t's own data is to wait at the gate, as it could pass that of an earlier tunnel.
func (t Nebula) Fence(shut bool, now mono.Time) {
	switch {
	case t.validation.fenced.Swap(shut) == shut:
	case shut:
		t.plane.peers.version.Add(1)
	default:
		t.plane.cfg.Alarm(now)
	}
}
