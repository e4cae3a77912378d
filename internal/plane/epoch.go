package plane

import (
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/order"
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

// ranking orders a peer's runs of counters for the guard: its epochs or, from a
// Nebula peer, its tunnels.
type ranking struct {
	order.Sender

	top    atomic.Uint64
	mu     sync.Mutex
	epoch  uint64 // the one that top belongs to, if any
	raised mono.Time
	serial uint64 // of the tunnel that raised top
	via    Path   // of the latest data on a Nebula's top tunnel
	// strayed is the stamp of a Nebula's last order.Stray.
	strayed order.Stamp

	// These order a Nebula's tunnels (nebula_order.go). latest is when the top one's last data
	// arrived, and contested is a copy of unranked.until for threads that take no lock.
	latest, contested mono.Instant
	unranked          unranked
	// atGap says that some of the top one's data waits for an earlier datagram.
	atGap   atomic.Bool
	transit atomic.Int64 // a copy of the top one's
}

func (r *ranking) raise(t *Tunnel, epoch uint64, now mono.Time) {
	r.epoch, r.serial, r.raised = epoch, t.serial, now
	t.rank.Store(r.top.Add(1))
}

// learnEpoch ranks a tunnel whose peer has declared its epoch. Only the first
// declaration counts. A tunnel that a later run has overtaken gets no rank, and so delivers nothing.
func (t *Tunnel) learnEpoch(id uint64, now mono.Time) {
	if t.peerEpoch.Load() != 0 || id == 0 {
		return
	}
	r := &t.peer.ranking
	r.mu.Lock()
	defer r.mu.Unlock()
	if !t.peerEpoch.CompareAndSwap(0, id) {
		return
	}
	if r.epoch == id {
		t.rank.Store(r.top.Load())
	} else if t.serial > r.serial {
		r.raise(t, id, now)
	}
}

// Overtaken reports whether t is ranked below another of its peer's runs for good. Its data is then dropped: all of it,
// or that of each flow that the other has reached. Runs are ranked by when their handshakes finished here, so t's may be the one that lives.
func (t *Tunnel) Overtaken() bool {
	r := &t.peer.ranking
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Laneway() {
		return t.peerEpoch.Load() != 0 && t.rank.Load() != r.top.Load()
	}
	return r.barsNebula(t)
}

// Ranked reports whether any of t's data can be delivered yet.
func (t *Tunnel) Ranked() bool { return t.rank.Load() != 0 }

// barsNebula reports whether a Nebula's tunnel was made before the latest epoch's, whose rank could never climb back over it.
func (r *ranking) barsNebula(t *Tunnel) bool { return r.epoch != 0 && t.serial < r.serial }

func (t *Tunnel) reportOvertaken(now mono.Time) {
	if now.Sub(t.reported.overtaken.Get()) >= overtakenGap && t.Overtaken() {
		t.reported.overtaken.Touch(now)
		t.plane.notify(Event{Kind: EventOvertaken, Tunnel: t})
	}
}
