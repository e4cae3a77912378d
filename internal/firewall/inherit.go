package firewall

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Save lists the live flows, for the process that replaces this one.
func (f *Firewall) Save(now mono.Time) []handover.Conn {
	return f.save(make([]handover.Conn, 0, f.flows.size()), 0, now)
}

// SaveChanges lists those that have been opened, answered or renewed since the last Save.
func (f *Firewall) SaveChanges(now mono.Time) []handover.Conn { return f.save(nil, savedFlag, now) }

// save appends the live flows that lack the flags in skip.
func (f *Firewall) save(saved []handover.Conn, skip uint64, now mono.Time) []handover.Conn {
	p := f.policy.Load()
	f.flows.each(func(e *entry) {
		if e.flags.Load()&skip != 0 {
			return
		}
		e.flags.Or(savedFlag)
		if k, s := e.loadKey(), e.state(); s.expires > now && !voided(&k, s, p) {
			saved = append(saved, handover.Conn{Key: k, Outbound: s.opener == Outbound, Answered: s.answered, Closed: s.closed | uint8(bit(!s.guessed))*handover.SureOpener, Left: s.expires.Sub(now)})
		}
	})
	return saved
}

// Inherit takes the flows that another process saved. They carry no grant, so as
// after a reload, each lasts only if the present rules would let it be opened again.
func (f *Firewall) Inherit(saved []handover.Conn, now mono.Time) {
	for _, conn := range saved {
		k := key(conn.Key)
		hash := f.flows.hash(&k)
		shard := f.flows.shard(hash)
		shard.Lock()
		f.flows.displace(hash, &k)
		f.flows.put(hash, &k, state{
			opener: Direction(bit(conn.Outbound)), answered: conn.Answered, closed: conn.Closed & bothClosed, expires: now.Add(conn.Left),
			guessed: k.proto() == packet.TCP && conn.Closed&handover.SureOpener == 0 || k.laterFragment(),
		}, now)
		shard.Unlock()
	}
}

// displace frees a slot for a new flow in a table that cannot grow, by moving another flow to its second bucket.
// Flows that all had room under the old process's seed would otherwise evict each other under this one's.
func (c *conntrack) displace(hash uint64, k *key) {
	t := c.tables[shardIndex(hash)].Load()
	if t == nil || len(t.buckets) < c.limit {
		return
	}
	if _, room := t.vacancy(hash); room {
		return
	}
	if _, _, known := t.find(hash, k); known {
		return
	}
	for _, bucket := range t.choices(hash) {
		for from := bucket * ways; from < (bucket+1)*ways; from++ {
			other := t.entries[from].loadKey()
			if to, ok := t.vacancy(c.hash(&other)); ok {
				t.write(to, c.hash(&other), &other, t.entries[from].state())
				t.free(from)
				return
			}
		}
	}
}

func (k *key) laterFragment() bool { return k[4]>>57&1 != 0 }

func (k *key) proto() uint8 { return uint8(k[4] >> 48) }
