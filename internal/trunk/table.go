// Package trunk lets a host that is busy with a crowd of peers treat all those behind one bottleneck as one.
// A trunk is the parallel paths to such a group. Each of its directions has one budget, a rate that keeps the paths'
// queues short. What this host sends leaves in turns, a train at a time, and what it receives it paces by grants.
// So the backlog stays with the senders, hosts share the trunk equally, and what one peer's trains meet is known for all.
//
// It has no clock. Sizes are in bytes, and rates in bytes a second. journal/trunks.md has the designs that lost.
package trunk

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// Table is a host's trunks, of which there are no more than it has peers. T names a leg to the caller. Its zero value has none.
//
// Any goroutine may use it. But the caller has a lock for each Peer, which it holds for every call that is given that
// peer or one of its claims, unless the method says otherwise. The Table's own lock is taken only in or near a crowd.
type Table[T any] struct {
	mu sync.Mutex
	// groups has the trunks that lead to one part of the underlay, oldest first.
	groups map[netip.Prefix][]*trunk[T]
	// waiting has those with a claim in their turns, and due is when the first may send, or 0.
	waiting []*trunk[T]
	due     mono.Instant
	clock   wallClock
}

// trunk is the paths to one group of peers.
type trunk[T any] struct {
	prefix netip.Prefix
	// roundTrip is the least of its peers'.
	roundTrip time.Duration
	peers     int
	// large says that those are enough to make a crowd.
	large       atomic.Bool
	out, in     direction
	turns       turns[T]
	interactive interactive
	// usualWeight is the mean logarithm of the weights in turns.
	usualWeight float64
	// share and train are copies of out's, for legs to read without the lock.
	share, train atomic.Int64
}

// direction is a trunk's traffic one way.
type direction struct {
	crowd
	budget budget
}

// Peer is one host's place on a trunk. Its zero value is on none.
type Peer[T any] struct {
	trunk   atomic.Pointer[trunk[T]]
	out, in member

	// grant is the peer's latest, which holds until grantEnds.
	grant     wire.Grant
	grantEnds mono.Instant
	delays    peerDelays
}

// Place is what tells which trunk leads to a peer.
type Place struct {
	Addr netip.Addr
	// RoundTrip is the least that has been seen.
	RoundTrip time.Duration
}

// prefix is about the most of the underlay that one site has.
func (p Place) prefix() netip.Prefix {
	bits := 48
	if p.Addr.Is4() {
		bits = 16
	}
	return netip.PrefixFrom(p.Addr, bits).Masked()
}

// leadsTo reports whether a peer is so near the trunk's, by address and by distance, that the same paths probably lead to it.
// A wrong yes only adds paths of another rate, and a wrong no makes two senders that share them.
func (t *trunk[T]) leadsTo(p Place) bool {
	return t.prefix == p.prefix() && (p.RoundTrip-t.roundTrip).Abs() <= 3*time.Millisecond+t.roundTrip/4
}

// Locate puts a peer on the trunk that leads to a place. The zero Place takes it off.
func (t *Table[T]) Locate(p *Peer[T], at Place) {
	at.RoundTrip = p.delays.place(at)
	t.mu.Lock()
	defer t.mu.Unlock()
	var found *trunk[T]
	group := t.groups[at.prefix()]
	if i := slices.IndexFunc(group, func(tr *trunk[T]) bool { return tr.leadsTo(at) }); i >= 0 {
		found = group[i]
		found.roundTrip = min(found.roundTrip, at.RoundTrip)
	}
	old := p.trunk.Load()
	if old != nil && old != found {
		t.leave(p, old)
	}
	if at.Addr.IsValid() && (found == nil || found != old) {
		t.join(p, cmp.Or(found, &trunk[T]{prefix: at.prefix(), roundTrip: at.RoundTrip}))
	}
}

func (t *Table[T]) join(p *Peer[T], tr *trunk[T]) {
	if t.groups == nil {
		t.groups = map[netip.Prefix][]*trunk[T]{}
	}
	if tr.peers++; tr.peers == 1 {
		t.groups[tr.prefix] = append(t.groups[tr.prefix], tr)
		tr.out.budget.clock, tr.in.budget.clock = &t.clock, &t.clock
	}
	tr.large.Store(tr.peers >= crowdFrom)
	p.trunk.Store(tr)
}

func (t *Table[T]) leave(p *Peer[T], tr *trunk[T]) {
	p.trunk.Store(nil)
	tr.out.remove(&p.out)
	tr.in.remove(&p.in)
	if tr.peers--; tr.peers > 0 {
		return
	}
	group := slices.DeleteFunc(t.groups[tr.prefix], func(other *trunk[T]) bool { return other == tr })
	if t.groups[tr.prefix] = group; len(group) == 0 {
		delete(t.groups, tr.prefix)
	}
}

// Len counts the trunks.
func (t *Table[T]) Len() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, group := range t.groups {
		n += len(group)
	}
	return n
}

// Rationed reports whether a budget limits transfers to the peer: this host's, or the peer's own. It needs no lock.
func (p *Peer[T]) Rationed(now mono.Time) bool {
	return p.crowded(now) != nil || now < p.grantEnds.Get()
}

// crowded returns the peer's trunk, if this host sends to a crowd there.
func (p *Peer[T]) crowded(now mono.Time) *trunk[T] {
	if tr := p.trunk.Load(); tr != nil && tr.out.gathered(now) {
		return tr
	}
	return nil
}

// Offer counts some bytes of a transfer to a peer. It needs no lock.
func (t *Table[T]) Offer(p *Peer[T], bytes int, now mono.Time) {
	tr := p.trunk.Load()
	if tr == nil || !tr.large.Load() || !tr.out.offer(&p.out, bytes, now) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.trunk.Load() == tr {
		tr.out.admit(&p.out, now)
	}
}
