// Package recent keeps the UDP and ICMP packets that a host has just sent on its lanes. If a path then falls silent, those that it
// has not confirmed go again by another. So a flow that nothing else repairs loses none, whether the path has died or only stalled.
// See journal/copies-at-a-failover.md.
package recent

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// A Log has two pages, each of one period. So it reaches back past a usual failover, but not to packets too old to be of use.
	period = 400 * time.Millisecond
	// maxPage bounds a page, and maxShare one leg's part of it, which is 40 Mbit/s. Each packet counts as overhead bytes more.
	maxPage, maxShare, overhead = 8 << 20, 2 << 20, 64
	// A leg that exceeds either is left out for a pause, so that a fast one pays for few copies.
	pause = 5 * time.Second
	// maxBurst bounds what one call returns, as all of it leaves at once.
	maxBurst = 1 << 20
)

// Packet is an inner packet, with the counter, subtype and ECN field of the datagram that carried it.
type Packet struct {
	Counter uint64
	Subtype wire.Subtype
	ECN     uint8
	Data    []byte
}

// Seq returns its place in its leg.
func (p *Packet) Seq() uint64 { return p.Counter & wire.MaxSequence }

// Leg is one leg's standing in a Log. Its zero value is ready.
type Leg struct {
	// whole is the sequence number from which none has been left out.
	whole  atomic.Uint64
	paused mono.Instant
	id     atomic.Uint64 // 0 until it has had a packet
	// The Log's lock guards share, which is its bytes in the page begun at shared.
	share  int
	shared mono.Time
}

// Used reports whether a packet of the leg has ever been kept.
func (l *Leg) Used() bool { return l.id.Load() != 0 }

// Omit notes that packets before a sequence number are not in the Log. A copy of a later one would pass them.
func (l *Leg) Omit(before uint64) {
	for old := l.whole.Load(); old < before && !l.whole.CompareAndSwap(old, before); {
		old = l.whole.Load()
	}
}

// Log is a host's. Its zero value is ready, and any thread may use it.
type Log struct {
	// Memory may lower the bound on both pages together.
	Memory bound.Memory

	mu         sync.Mutex
	young, old page
	lastID     uint64
}

type page struct {
	began   mono.Time
	data    []byte
	entries []entry
}

type entry struct {
	leg, counter uint64
	start, end   uint32 // in data
	subtype      wire.Subtype
	ecn          uint8
}

func (p *page) size() int { return len(p.data) + overhead*len(p.entries) }

// Keep takes a copy of a packet as it is sealed.
func (g *Log) Keep(l *Leg, p Packet, now mono.Time) {
	if now < l.paused.Get() {
		l.Omit(p.Seq() + 1)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turnPage(now)
	young := &g.young
	if l.shared != young.began {
		l.share, l.shared = 0, young.began
	}
	l.share += len(p.Data) + overhead
	if l.share > maxShare || young.size() >= g.Memory.Limit(2*maxPage)/2 {
		l.paused.Set(now.Add(pause))
		l.Omit(p.Seq() + 1)
		return
	}
	if !l.Used() {
		g.lastID++
		l.id.Store(g.lastID)
	}
	start := len(young.data)
	young.data = append(young.data, p.Data...)
	young.entries = append(young.entries, entry{l.id.Load(), p.Counter, uint32(start), uint32(len(young.data)), p.Subtype, p.ECN})
}

func (g *Log) turnPage(now mono.Time) {
	switch age := now.Sub(g.young.began); {
	case age >= 2*period:
		g.young, g.old = page{began: now}, page{}
	case age >= period:
		g.young, g.old = page{now, g.old.data[:0], g.old.entries[:0]}, g.young
	}
}

// From returns copies of a leg's packets from a sequence number on, in order. It returns none if some were left out, or they are too many.
func (g *Log) From(l *Leg, seq uint64, now mono.Time) (packets []Packet) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turnPage(now)
	if seq < l.whole.Load() || now.Sub(l.shared) >= 2*period {
		return nil
	}
	id, size := l.id.Load(), 0
	for _, p := range []*page{&g.old, &g.young} {
		for _, e := range p.entries {
			if e.leg != id || e.counter&wire.MaxSequence < seq {
				continue
			}
			if size += int(e.end - e.start); size > maxBurst {
				return nil
			}
			packets = append(packets, Packet{e.counter, e.subtype, e.ecn, bytes.Clone(p.data[e.start:e.end])})
		}
	}
	slices.SortFunc(packets, func(a, b Packet) int { return cmp.Compare(a.Seq(), b.Seq()) }) // two threads may seal one leg
	return packets
}

// Sweep frees the pages of a host that has stopped sending UDP.
func (g *Log) Sweep(now mono.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.turnPage(now)
}
