package firewall

import (
	"cmp"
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
		if first, n := t.vacancyIn(i); n > most {
			most, slot = n, first
		}
	}
	return slot, most > 0
}

// vacancyIn returns the first of a bucket's free slots, and their number.
func (t *table) vacancyIn(bucket int) (slot, n int) {
	free := ^t.buckets[bucket].tags.Load() & highBits
	return bucket*ways + bits.TrailingZeros64(free)/8, bits.OnesCount64(free)
}

// victim chooses whom a new flow replaces when both its buckets are full. An
// entry that has expired or ended goes first, and of those the oldest: a connection
// that has just ended may still have data to send again. Otherwise the host that holds most
// of the two buckets pays, so a flood evicts its own flows and hardly anyone
// else's. It loses an unanswered flow if it has one, of the protocol that it has
// most of, and the nearest to expiry.
func (t *table) victim(hash uint64, k *key, now mono.Time) int {
	var all [2 * ways]occupant
	var oldest *occupant
	choices := t.choices(hash)
	for i := range all {
		slot := choices[i/ways]*ways + i%ways
		held := t.entries[slot].loadKey()
		all[i] = occupant{state: t.entries[slot].state(), slot: slot, host: held[keyHost], proto: held.proto()}
		if o := &all[i]; o.over(now) && (oldest == nil || o.expires < oldest.expires) {
			oldest = o
		}
	}
	if oldest != nil {
		return oldest.slot
	}
	worst := &all[0]
	for i := range all {
		o := &all[i]
		o.count(k[keyHost], k.proto())
		for j := range all {
			o.count(all[j].host, all[j].proto)
		}
		if o.worthLess(worst) {
			worst = o
		}
	}
	return worst.slot
}

// occupant is an entry that may be evicted.
type occupant struct {
	state
	slot  int
	host  uint64
	proto uint8
	// These count the flows of the two buckets that have its host, and its protocol too.
	ofHost, ofProto uint64
}

func (o *occupant) count(host uint64, proto uint8) {
	o.ofHost += bit(host == o.host)
	o.ofProto += bit(host == o.host && proto == o.proto)
}

func (o *occupant) worthLess(other *occupant) bool {
	return cmp.Or(
		cmp.Compare(other.ofHost, o.ofHost), cmp.Compare(bit(o.answered), bit(other.answered)),
		cmp.Compare(other.ofProto, o.ofProto), cmp.Compare(o.expires, other.expires),
	) < 0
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
