package firewall

import (
	"net/netip"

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
	f.flows.each(func(t *table, slot int) {
		e := &t.entries[slot]
		if e.flags.Load()&skip != 0 {
			return
		}
		e.flags.Or(savedFlag)
		if k, s := e.loadKey(), e.state(); s.expires > now && !voided(&k, s, p) {
			flags := bit(!s.guessed)*handover.SureOpener | bit(slot/ways != t.choices(f.flows.hash(&k))[0])*handover.SecondBucket
			saved = append(saved, handover.Conn{Key: k, Outbound: s.opener == Outbound, Answered: s.answered, Closed: s.closed | uint8(flags), Left: s.expires.Sub(now)})
		}
	})
	return saved
}

// SaveTable returns the shape of the table that Save lists.
func (f *Firewall) SaveTable() handover.ConnTable {
	saved := handover.ConnTable{Seed: f.flows.seed, Buckets: make([]int, shardCount)}
	for i := range saved.Buckets {
		if t := f.flows.tables[i].Load(); t != nil {
			saved.Buckets[i] = len(t.buckets)
		}
	}
	return saved
}

// InheritTable gives a Firewall that has no flows yet the shape that another had, so that each of that one's finds its bucket again.
func (f *Firewall) InheritTable(saved handover.ConnTable) {
	if len(saved.Buckets) != shardCount {
		return
	}
	f.flows.seed, f.flows.inherited = saved.Seed, true
	for i, n := range saved.Buckets {
		if n > 0 && n <= f.flows.limit && n&(n-1) == 0 {
			f.flows.tables[i].Store(newTable(n))
		}
	}
}

// Inherit takes the flows that another process saved. They carry no grant, so as
// after a reload, each lasts only if the present rules would let it be opened again.
func (f *Firewall) Inherit(saved []handover.Conn, now mono.Time) {
	for _, conn := range saved {
		k := key(conn.Key)
		hash := f.flows.hash(&k)
		shard := f.flows.shard(hash)
		shard.Lock()
		f.flows.reserve(hash, &k, bit(conn.Closed&handover.SecondBucket != 0))
		f.flows.put(hash, &k, state{
			opener: Direction(bit(conn.Outbound)), answered: conn.Answered, closed: conn.Closed & bothClosed, expires: now.Add(conn.Left),
			guessed: k.proto() == packet.TCP && conn.Closed&handover.SureOpener == 0 || k.laterFragment(),
		}, now)
		shard.Unlock()
	}
}

// reserve makes room for an inherited flow in a table that cannot grow: in the bucket of the two that it had, if the table is inherited too.
func (c *conntrack) reserve(hash uint64, k *key, choice uint64) {
	t := c.tables[shardIndex(hash)].Load()
	if t == nil || len(t.buckets) < c.limit {
		return
	}
	if _, _, known := t.find(hash, k); known {
		return
	}
	if slot, free := t.vacancyIn(t.choices(hash)[choice]); free > 0 && c.inherited {
		t.write(slot, hash, k, state{})
		c.shard(hash).count++
	} else if _, room := t.vacancy(hash); !room {
		c.displace(t, hash)
	}
}

// displace frees a slot for a new flow, by moving another to its second bucket.
func (c *conntrack) displace(t *table, hash uint64) {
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

// SaveDeparted lists the peers that have no tunnel but may still have flows.
func (f *Firewall) SaveDeparted(now mono.Time) (saved []handover.Departed) {
	f.departed.mu.Lock()
	defer f.departed.mu.Unlock()
	for addr, left := range f.departed.byAddr {
		p := left.peer
		d := handover.Departed{
			Addr: addr, Host: p.host, Version: p.version, Name: p.name, PublicKey: p.key, CA: p.caSha,
			Groups: p.groups, Addrs: p.addrs, UnsafeNetworks: p.unsafe,
		}
		if left.until != 0 {
			d.Left = max(1, left.until.Sub(now))
		}
		saved = append(saved, d)
	}
	return saved
}

// InheritDeparted comes before any peer arrives or departs.
func (f *Firewall) InheritDeparted(saved []handover.Departed, now mono.Time) {
	f.departed.mu.Lock()
	defer f.departed.mu.Unlock()
	f.departed.byAddr = make(map[netip.Addr]departure, len(saved))
	for _, d := range saved {
		left := departure{peer: &Peer{
			host: d.Host, version: d.Version, name: d.Name, key: d.PublicKey, caSha: d.CA,
			groups: d.Groups, addrs: d.Addrs, unsafe: d.UnsafeNetworks,
		}}
		if d.Left != 0 {
			left.until = now.Add(d.Left)
		}
		f.departed.byAddr[d.Addr] = left
	}
}

func (k *key) laterFragment() bool { return k[4]>>57&1 != 0 }

func (k *key) proto() uint8 { return uint8(k[4] >> 48) }
