package order

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

const (
	guardShards = 64
	// MaxFlows bounds the Guard. Beyond it a flow is forgotten for each new
	// one, which can drop stragglers but never admits one.
	MaxFlows = 1 << 19
	// FlowIdle is how long a silent flow is remembered.
	FlowIdle = 10 * time.Second
)

// Stamp is a packet's place in its sender's order.
type Stamp struct {
	// Rank is given by the receiver, and rises when the sender's counters start afresh.
	Rank    uint64
	Counter uint64
}

// Before reports whether s is the earlier.
func (s Stamp) Before(t Stamp) bool {
	return s.Rank < t.Rank || s.Rank == t.Rank && s.Counter < t.Counter
}

// generation returns the lowest stamp of the same generation.
func (s Stamp) generation() Stamp { return Stamp{s.Rank, s.Counter &^ wire.MaxSequence} }

// Sender is the Guard's state for one peer. It must not be copied.
type Sender struct {
	mu sync.Mutex
	// floor is the highest stamp delivered to any flow since forgotten.
	floor Stamp
	ended atomic.Bool
	flows atomic.Int32 // remembered
	// writing is held while a datagram's fragments are written.
	writing sync.Mutex
}

// End stops all delivery from s, held runs included. They could otherwise follow
// newer packets from the Sender that the same peer is given next.
func (s *Sender) End() { s.ended.Store(true) }

// Run is one TUN write: packets of one flow and generation, in order, from one leg.
type Run struct {
	First, Last Stamp
	// Late says that the leg has already passed on later datagrams.
	Late bool
	// Wait, if not zero, is how long to wait for the marker that opens this generation.
	Wait time.Duration
	// Opens, if not zero, makes this a marker, for that generation.
	Opens uint64
	Place Place
	Parts [][]byte
}

// Sink takes what the Guard lets through.
type Sink interface {
	// Deliver writes one run. It is called with the flow locked, if it has one.
	Deliver(parts [][]byte)
	// Straggler reports a held run that turned out to be too late.
	Straggler()
}

// Guard delivers a run only if it was stamped after all that its flow has
// delivered. The check and the write are one step, under the flow's own lock.
type Guard struct {
	// Memory may lower MaxHeldBytes.
	Memory bound.Memory

	seed   maphash.Seed
	shards [guardShards]shard
	alarm  func(mono.Time)

	overflows *bound.Counts
	heldBytes atomic.Int64
	holding   turn.Waitlist[*flow]
}

type shard struct {
	mu    sync.Mutex
	flows map[flowKey]*flow
	_     [48]byte // keeps neighbours off this cache line
}

type flowKey struct {
	sender *Sender
	flow   packet.Flow
}

type flow struct {
	sender    *Sender
	mu        sync.Mutex
	last      Stamp // of the last packet delivered, or just below the floor
	fresh     bool  // nothing is delivered yet, and last is the sender's floor
	open      Stamp // the highest generation that need not wait
	held      []heldRun
	gathered  *gathering // nil unless fragments wait
	listed    bool       // in Guard.holding
	seen      mono.Time
	forgotten bool
}

// NewGuard returns an empty Guard, which calls alarm with times at which Expire is due.
func NewGuard(alarm func(mono.Time), overflows *bound.Counts) *Guard {
	return &Guard{seed: maphash.MakeSeed(), alarm: alarm, overflows: overflows}
}

// Offer delivers r, holds a copy of it, or returns false to drop it.
func (g *Guard) Offer(s *Sender, id *packet.Flow, r *Run, to Sink, now mono.Time) bool {
	if r.Place == Stray {
		ended := s.ended.Load()
		if !ended {
			to.Deliver(r.Parts)
		}
		return !ended
	}
	f := g.lock(flowKey{s, *id})
	defer f.mu.Unlock()
	f.seen = now
	if gen := r.First.generation(); f.open.Before(gen) {
		if r.Wait > 0 {
			g.hold(f, r, to, now)
			return true
		}
		f.open = gen
	}
	g.release(f, to, r.First, now)
	ok := g.pass(f, r, to, now)
	if r.Opens == 0 || !g.handOver(f, now) {
		g.release(f, to, latest, now)
	}
	if ok && r.Opens == 0 {
		f.renewWait(now)
	}
	return ok
}

// pass acts on a run whose generation is open.
func (g *Guard) pass(f *flow, r *Run, to Sink, now mono.Time) bool {
	if r.Opens != 0 {
		if next := (Stamp{r.First.Rank, r.Opens << wire.SequenceBits}); f.open.Before(next) {
			f.open = next
		}
		return true
	}
	if f.sender.ended.Load() {
		return false
	}
	if !f.last.Before(r.First) {
		// The floor's sequence number may be another leg's. Within one
		// generation a flow keeps to one leg, so that leg's own order is enough.
		if !f.fresh || r.Late || r.First.generation() != f.last.generation() {
			return false
		}
	}
	f.last, f.fresh = r.Last, false
	g.deliver(f, r, to, now)
	return true
}

func (g *Guard) shardOf(id *packet.Flow) *shard {
	return &g.shards[maphash.Comparable(g.seed, *id)%guardShards]
}

// lock returns the flow's entry, locked.
func (g *Guard) lock(key flowKey) *flow {
	sh := g.shardOf(&key.flow)
	for {
		sh.mu.Lock()
		f := sh.flows[key]
		if f == nil {
			if g.overflows.Full(bound.InboundFlows, len(sh.flows), MaxFlows/guardShards) {
				sh.evict()
			}
			f = sh.add(key)
		}
		sh.mu.Unlock()
		f.mu.Lock()
		if !f.forgotten {
			return f
		}
		f.mu.Unlock()
	}
}

func (sh *shard) add(key flowKey) *flow {
	if sh.flows == nil {
		sh.flows = map[flowKey]*flow{}
	}
	key.sender.flows.Add(1)
	key.sender.mu.Lock()
	f := &flow{sender: key.sender, last: key.sender.floor, fresh: true}
	key.sender.mu.Unlock()
	sh.flows[key] = f
	return f
}

// evict forgets one flow. Of a few, it takes one whose sender has the most, so that a peer that invents flows does not
// push out the others'. Of those it takes the longest silent, so that the floor stays far below what busy flows carry.
func (sh *shard) evict() {
	const sample = 8
	var victim flowKey
	var most int32
	var oldest mono.Time
	n := 0
	for k, f := range sh.flows {
		if !f.mu.TryLock() {
			continue
		}
		flows, seen := k.sender.flows.Load(), f.seen
		f.mu.Unlock()
		if n%sample == 0 || k.sender != victim.sender && flows > most || k.sender == victim.sender && seen < oldest {
			victim, most, oldest = k, flows, seen
		}
		if n++; n%sample == 0 && sh.forget(victim, sh.flows[victim], mono.Never) {
			return
		}
	}
}

// forget drops a flow not seen since the given time, and raises its sender's floor over it.
func (sh *shard) forget(key flowKey, f *flow, since mono.Time) bool {
	if !f.mu.TryLock() {
		return false
	}
	defer f.mu.Unlock()
	if f.seen >= since || len(f.held) > 0 || f.gathered != nil {
		return false
	}
	key.sender.mu.Lock()
	if key.sender.floor.Before(f.last) {
		key.sender.floor = f.last
	}
	key.sender.mu.Unlock()
	f.forgotten = true
	key.sender.flows.Add(-1)
	delete(sh.flows, key)
	return true
}

// Sweep forgets idle flows.
func (g *Guard) Sweep(now mono.Time) {
	for i := range g.shards {
		sh := &g.shards[i]
		sh.mu.Lock()
		for key, f := range sh.flows {
			sh.forget(key, f, now.Add(-FlowIdle))
		}
		if len(sh.flows) == 0 {
			sh.flows = nil
		}
		sh.mu.Unlock()
	}
}

// Size returns how many flows are remembered, and how many bytes are held.
func (g *Guard) Size() (flows, heldBytes int) {
	for i := range g.shards {
		sh := &g.shards[i]
		sh.mu.Lock()
		flows += len(sh.flows)
		sh.mu.Unlock()
	}
	return flows, int(g.heldBytes.Load())
}
