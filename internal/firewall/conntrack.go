package firewall

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"laneway/internal/bound"
	"laneway/internal/mono"
)

// MaxFlows bounds the flows that a firewall tracks, at 64 bytes each. Near the
// bound, a new flow replaces another, as table.victim says.
const MaxFlows = shardCount * maxBuckets * ways

const (
	shardBits  = 6
	shardCount = 1 << shardBits
	maxBuckets = 1024
)

// conntrack is the set of known flows. Each shard's table grows and shrinks by
// itself, and an empty shard has none.
type conntrack struct {
	// The seed is secret, so a peer cannot aim its flows at one bucket. Only the
	// choice of what to evict depends on it.
	seed  key
	limit int // buckets in a shard
	// inherited says that the seed is another process's.
	inherited bool

	// Every packet reads tables, so the padding keeps the written shards off its
	// cache lines.
	tables [shardCount]atomic.Pointer[table]
	_      [64]byte
	shards [shardCount]shard

	overflows bound.Counts
}

// shard admits one writer at a time to the table with the same index.
type shard struct {
	sync.Mutex
	count    int
	earliest mono.Time // no entry expires before this
}

func (c *conntrack) init() {
	c.limit = maxBuckets
	for i := range c.seed {
		c.seed[i] = rand.Uint64()
	}
}

// hash multiplies seeded words in pairs, as wyhash does. Package maphash would
// cost as much as all the rest of a known flow's check.
func (c *conntrack) hash(k *key) uint64 {
	s := &c.seed
	local, remote := mix(k[0]^s[0], k[1]^s[1]), mix(k[2]^s[2], k[3]^s[3])
	return mix(local^remote^mix(k[4]^s[4], k[5]^s[5]), 0x9e3779b97f4a7c15)
}

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return hi ^ lo
}

func shardIndex(hash uint64) int { return int(hash >> (64 - shardBits)) }

func (c *conntrack) shard(hash uint64) *shard { return &c.shards[shardIndex(hash)] }

// peek returns a flow's state, expired or not. Without the shard's lock it may
// miss a flow that is there.
func (c *conntrack) peek(hash uint64, k *key) (state, bool) {
	t := c.tables[shardIndex(hash)].Load()
	if t == nil {
		return state{}, false
	}
	_, s, ok := t.find(hash, k)
	return s, ok
}

// put adds or updates a flow. The caller holds the shard's lock.
func (c *conntrack) put(hash uint64, k *key, s state, now mono.Time) {
	shard, table := c.shard(hash), &c.tables[shardIndex(hash)]
	if table.Load() == nil {
		table.Store(newTable(1))
		shard.earliest = mono.Never
	}
	shard.earliest = min(shard.earliest, s.expires)
	slot, _, ok := table.Load().find(hash, k)
	if !ok {
		slot = c.makeRoom(hash, k, now)
	}
	table.Load().write(slot, hash, k, s)
}

// makeRoom returns a slot for a new flow, in a table that it may have replaced.
func (c *conntrack) makeRoom(hash uint64, k *key, now mono.Time) int {
	i := shardIndex(hash)
	shard, t := &c.shards[i], c.tables[i].Load()
	slot, ok := t.vacancy(hash)
	for size := 2 * len(t.buckets); !ok && size <= c.limit; size *= 2 {
		t = c.resize(i, size)
		slot, ok = t.vacancy(hash)
	}
	if ok {
		shard.count++
		return slot
	}
	slot = t.victim(hash, k, now)
	if !t.entries[slot].state().over(now) {
		c.overflows.Overflow(bound.Conntrack)
	}
	return slot
}

// resize moves a shard to a table of the given size, unless some flow finds no
// room there, and returns the table in force. Readers of the old one get
// answers that were true a moment ago.
func (c *conntrack) resize(i, buckets int) *table {
	old, t := c.tables[i].Load(), newTable(buckets)
	for from := range old.entries {
		if !old.used(from) {
			continue
		}
		k := old.entries[from].loadKey()
		hash := c.hash(&k)
		to, ok := t.vacancy(hash)
		if !ok {
			return old
		}
		t.write(to, hash, &k, old.entries[from].state())
	}
	c.tables[i].Store(t)
	return t
}

// remove forgets a flow that peek has found under the shard's lock.
func (c *conntrack) remove(hash uint64, k *key) {
	t := c.tables[shardIndex(hash)].Load()
	slot, _, _ := t.find(hash, k)
	t.free(slot)
	c.shard(hash).count--
}

// each visits every entry, with its shard locked.
func (c *conntrack) each(visit func(t *table, slot int)) {
	for i := range c.shards {
		c.shards[i].Lock()
		t := c.tables[i].Load()
		for slot := 0; t != nil && slot < len(t.entries); slot++ {
			if t.used(slot) {
				visit(t, slot)
			}
		}
		c.shards[i].Unlock()
	}
}

func (c *conntrack) sweep(now mono.Time) {
	for i := range c.shards {
		c.sweepShard(i, now)
	}
}

func (c *conntrack) sweepShard(i int, now mono.Time) {
	shard := &c.shards[i]
	shard.Lock()
	defer shard.Unlock()
	t := c.tables[i].Load()
	if t == nil || now < shard.earliest {
		return
	}
	shard.earliest = mono.Never
	for slot := range t.entries {
		if !t.used(slot) {
			continue
		}
		if expires := t.entries[slot].state().expires; expires > now {
			shard.earliest = min(shard.earliest, expires)
		} else {
			t.free(slot)
			shard.count--
		}
	}
	// A shrunk table is at most a quarter full, so it will not grow back soon.
	size := len(t.buckets)
	for size > 1 && shard.count <= size*ways/8 {
		size /= 2
	}
	if shard.count == 0 {
		c.tables[i].Store(nil)
	} else if size < len(t.buckets) {
		c.resize(i, size)
	}
}

func (c *conntrack) size() (held int) {
	for i := range c.shards {
		shard := &c.shards[i]
		shard.Lock()
		held += shard.count
		shard.Unlock()
	}
	return held
}
