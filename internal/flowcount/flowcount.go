// Package flowcount counts each flow's traffic, for as long as an operator samples it.
package flowcount

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/packet"
	"laneway/internal/qos"
	"laneway/internal/wire"
)

const (
	shards = 64
	// maxFlows bounds a shard. A busy flow comes early, so those that find no room are light ones.
	maxFlows = 256
)

// Key names one direction of a flow with a peer.
type Key struct {
	packet.Flow
	Peer     netip.Addr
	Outbound bool
	Class    qos.Class
	// Target is set only for relay frames, and is the host at their far end.
	Target netip.Addr
}

// Count is what a flow carried, as inner packets, and on which lane last.
type Count struct {
	Bytes, Packets uint64
	Lane           int
	used           [1 + wire.MaxLanes]bool
	// returns counts the times that it has come back to a lane.
	returns int
}

// Stripe returns the lanes of a flow that has taken them in turn. It is nil for one that has only moved.
func (c *Count) Stripe() (lanes []int) {
	const byMoves = 2
	for lane, used := range c.used {
		if used && c.returns > byMoves {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

// Table may be used by many threads at once.
type Table [shards]struct {
	sync.Mutex
	flows map[Key]Count
}

// New returns an empty Table.
func New() *Table {
	t := new(Table)
	for i := range t {
		t[i].flows = map[Key]Count{}
	}
	return t
}

// Add counts packets that took a lane.
func (t *Table) Add(key Key, lane, packets, bytes int) {
	shard := &t[(key.SrcPort+key.DstPort+uint16(key.Src[15])+uint16(key.Dst[15]))%shards]
	shard.Lock()
	defer shard.Unlock()
	c, known := shard.flows[key]
	if !known && len(shard.flows) >= maxFlows {
		return
	}
	if c.used[lane] && lane != c.Lane {
		c.returns++
	}
	c.used[lane] = true
	c.Bytes, c.Packets, c.Lane = c.Bytes+uint64(bytes), c.Packets+uint64(packets), lane
	shard.flows[key] = c
}

// Samples is the tables that are being filled. The zero value has none.
type Samples struct {
	mu     sync.Mutex // held to replace tables
	tables atomic.Pointer[Tables]
}

// Tables are filled side by side.
type Tables []*Table

// Add counts packets in each table.
func (all Tables) Add(key Key, lane, packets, bytes int) {
	for _, t := range all {
		t.Add(key, lane, packets, bytes)
	}
}

// Load returns nil unless someone is sampling.
func (s *Samples) Load() *Tables { return s.tables.Load() }

// Begin has t filled until end is called.
func (s *Samples) Begin(t *Table) (end func()) {
	s.change(func(all Tables) Tables { return append(all, t) })
	return func() {
		s.change(func(all Tables) Tables { return slices.DeleteFunc(all, func(other *Table) bool { return other == t }) })
	}
}

func (s *Samples) change(edit func(Tables) Tables) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all Tables
	if old := s.tables.Load(); old != nil {
		all = slices.Clone(*old)
	}
	if all = edit(all); len(all) == 0 {
		s.tables.Store(nil)
	} else {
		s.tables.Store(&all)
	}
}

// All returns a copy of the counts.
func (t *Table) All() map[Key]Count {
	all := map[Key]Count{}
	for i := range t {
		t[i].Lock()
		maps.Copy(all, t[i].flows)
		t[i].Unlock()
	}
	return all
}
