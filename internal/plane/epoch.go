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

// A Nebula peer declares no order among its tunnels, so we go by when their data comes.
const (
	// nebulaOverlap is how long after it changes tunnel its packets on the old
	// one count as stragglers. After that it has gone back.
	nebulaOverlap = time.Second
	// nebulaSkew is how long first data on one path may be overtaken by that on another.
	nebulaSkew = 100 * time.Millisecond
)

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
	via    Path   // of the Nebula data that raised top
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
	if now.Sub(t.reportedOvertaken.get()) >= overtakenGap && t.Overtaken() {
		t.reportedOvertaken.touch(now)
		t.plane.notify(Event{Kind: EventOvertaken, Tunnel: t})
	}
}

// JustTakenUp reports whether a Nebula peer changed to t so lately that its data on an earlier tunnel would be taken for stragglers.
func (t *Tunnel) JustTakenUp(now mono.Time) bool {
	r := &t.peer.ranking
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.serial == t.serial && now.Sub(r.raised) <= nebulaOverlap
}

// Closed says that the peer has been sent a close for t, and so will not go back to it.
func (t *Tunnel) Closed(now mono.Time) { t.closed.CompareAndSwap(0, int64(now)) }

// left reports whether the data on a tunnel that is not the top one must be stragglers, however late they
// come. If they are its first, that takes data on the primary since the close, which may have been sent after them.
func (t *Tunnel) left() bool {
	closed := mono.Time(t.closed.Load())
	if closed == 0 || t.Ranked() {
		return closed != 0
	}
	primary := t.plane.peers.primary(t.addrs[0])
	return primary != nil && primary.dataHeard.get() > closed
}

// fence parts a replaced tunnel's stragglers from the data of a Nebula that has gone back to it.
type fence struct {
	counter uint64
	rank    uint64 // of the data below counter
	next    uint64 // the serial of the tunnel that replaced it
	// passed says that data above counter has come. The lock of nebulaRx guards it.
	passed bool
}

// Fence says that the peer sealed t's message with this counter after it had taken up next.
func (t *Tunnel) Fence(counter uint64, next *Tunnel) {
	if rank := t.rank.Load(); rank != 0 {
		t.fence.Store(&fence{counter: counter, rank: rank, next: next.serial})
	}
}

// nebulaRank returns the rank of data arriving on a Nebula peer's tunnel, or 0 while that cannot be told.
func (t *Tunnel) nebulaRank(d *datagram, now mono.Time) uint64 {
	r, f, from := &t.peer.ranking, t.fence.Load(), &d.from
	if f != nil && d.Counter < f.counter {
		return f.rank
	}
	// Only the first shows a return. The peer may leave again, and then the rest are stragglers.
	returned := f != nil && !f.passed
	if returned {
		f.passed = true
	}
	if rank := t.rank.Load(); rank != 0 && rank == r.top.Load() {
		return rank
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch rank, since := t.rank.Load(), now.Sub(r.raised); {
	case r.barsNebula(t) || t.left():
	case rank == 0 && r.epoch == 0 && since < nebulaSkew && *from != r.via:
	case rank == 0 || rank != r.top.Load() && since > nebulaOverlap || returned && r.serial == f.next:
		r.via = *from
		r.raise(t, 0, now)
	}
	return t.rank.Load()
}
