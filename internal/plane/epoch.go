package plane

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// epoch is one run of generations. All tunnels made during it share it, so a
// flow's stamps keep rising when it changes base tunnel.
type epoch struct {
	id         uint64
	generation atomic.Uint64
}

// spent leaves half the field for the time it takes to replace the tunnels.
func (e *epoch) spent() bool { return e.generation.Load() > wire.MaxGeneration/2 }

// epochs belongs to the control goroutine.
type epochs struct {
	current, previous *epoch
}

// Epoch returns the epoch to declare for a new tunnel.
func (p *Plane) Epoch() uint64 { return p.epochs.get(0).id }

// get returns the epoch that an offer declared, or else the current one.
func (e *epochs) get(id uint64) *epoch {
	if e.current.spent() {
		e.previous, e.current = e.current, &epoch{id: max(1, e.current.id+1)}
	}
	if e.previous != nil && e.previous.id == id {
		return e.previous
	}
	return e.current
}

// overtakenGap spaces out one tunnel's EventOvertaken.
const overtakenGap = 100 * time.Millisecond

// Overtaken reports whether t is ranked below another of its peer's runs for good. Its data is then dropped: all of it,
// or that of each flow that the other has reached. Runs are ranked by when their handshakes finished here, so t's may be the one that lives.
func (t *Tunnel) Overtaken() bool { return t.rank.Overtaken(t.Laneway()) }

// Ranked reports whether any of t's data can be delivered yet.
func (t *Tunnel) Ranked() bool { return t.rank.Load() != 0 }

func (t *Tunnel) reportOvertaken(now mono.Time) {
	if now.Sub(t.reported.overtaken.Get()) >= overtakenGap && t.Overtaken() {
		t.reported.overtaken.Touch(now)
		t.plane.notify(Event{Kind: EventOvertaken, Tunnel: t})
	}
}
