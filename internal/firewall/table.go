package firewall

import (
	"math/bits"
	"sync/atomic"

	"laneway/internal/mono"
)

// ways is the number of entries in a bucket.
const ways = 8

// table is a hash table of a fixed size, for one writer and any number of
// readers. A key may live in either of two buckets and joins the emptier one,
// so the table is mostly full before any key finds no room.
type table struct {
	buckets []bucket // a power of two
	entries []entry  // a slot is an index here; slot/ways is its bucket
}

type bucket struct {
	// seq is odd while the bucket is written. A reader that sees one even value
	// before and after has read a whole entry.
	seq atomic.Uint64
	// tags has a byte for each entry: 0 if it is free, otherwise the top bit and
	// seven bits of its hash.
	tags atomic.Uint64
}

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

func newTable(buckets int) *table {
	return &table{make([]bucket, buckets), make([]entry, buckets*ways)}
}

// Each use of the hash takes its own bits: the shard the top ones.
func tag(hash uint64) uint64 { return hash>>48&0xff | 0x80 }

func (t *table) choices(hash uint64) [2]int {
	mask := uint64(len(t.buckets) - 1)
	return [2]int{int(hash & mask), int(hash >> 24 & mask)}
}

// find returns the slot and state of k. A reader can miss a key whose bucket is
// being written, but never gets another key's state.
func (t *table) find(hash uint64, k *key) (slot int, s state, ok bool) {
	for _, i := range t.choices(hash) {
		b := &t.buckets[i]
		seq := b.seq.Load()
		tags := b.tags.Load()
		// This marks the used entries whose tag is equal, and a few more.
		diff := tags ^ tag(hash)*lowBits
		for m := (diff - lowBits) &^ diff & highBits; m != 0; m &= m - 1 {
			slot = i*ways + bits.TrailingZeros64(m)/8
			if e := &t.entries[slot]; e.holds(k) {
				s = e.state()
				return slot, s, seq&1 == 0 && b.seq.Load() == seq
			}
		}
	}
	return 0, state{}, false
}

// vacancy returns a free slot for a key with this hash.
func (t *table) vacancy(hash uint64) (slot int, ok bool) {
	most := 0
	for _, i := range t.choices(hash) {
		free := ^t.buckets[i].tags.Load() & highBits
		if n := bits.OnesCount64(free); n > most {
			most, slot = n, i*ways+bits.TrailingZeros64(free)/8
		}
	}
	return slot, most > 0
}

// victim chooses whom a new flow of host replaces when both its buckets are
// full. An expired entry goes first. Otherwise the host that holds most of the
// two buckets pays, so a flood evicts its own flows and hardly anyone else's.
// It loses an unanswered flow if it has one, and the nearest to expiry.
func (t *table) victim(hash, host uint64, now mono.Time) int {
	var (
		slots [2 * ways]int
		hosts [2 * ways]uint64
	)
	choices := t.choices(hash)
	for i := range slots {
		slots[i] = choices[i/ways]*ways + i%ways
		hosts[i] = t.entries[slots[i]].key[keyHost].Load()
	}
	var (
		worst      state
		slot, most int
	)
	for i, h := range hosts {
		s := t.entries[slots[i]].state()
		if s.expires <= now {
			return slots[i]
		}
		share := int(bit(h == host))
		for _, other := range hosts {
			share += int(bit(other == h))
		}
		if share > most || share == most && worthLess(s, worst) {
			worst, slot, most = s, slots[i], share
		}
	}
	return slot
}

func worthLess(a, b state) bool {
	if a.answered != b.answered {
		return b.answered
	}
	return a.expires < b.expires
}

func (t *table) used(slot int) bool {
	return t.buckets[slot/ways].tags.Load()>>(slot%ways*8)&0xff != 0
}

func (t *table) write(slot int, hash uint64, k *key, s state) {
	b := &t.buckets[slot/ways]
	b.seq.Add(1)
	t.entries[slot].store(k, s)
	t.setTag(slot, tag(hash))
	b.seq.Add(1)
}

// free leaves the entry whole, so a reader that is inside it needs no warning.
func (t *table) free(slot int) { t.setTag(slot, 0) }

func (t *table) setTag(slot int, tag uint64) {
	tags, shift := &t.buckets[slot/ways].tags, slot%ways*8
	tags.Store(tags.Load()&^(0xff<<shift) | tag<<shift)
}
