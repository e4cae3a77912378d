package firewall

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save lists the live flows, for the process that replaces this one.
func (f *Firewall) Save(now mono.Time) []handover.Conn {
	saved := make([]handover.Conn, 0, f.Stats().Conntrack)
	for i := range f.flows.shards {
		shard := &f.flows.shards[i]
		shard.Lock()
		t := f.flows.tables[i].Load()
		for slot := 0; t != nil && slot < len(t.entries); slot++ {
			if s := t.entries[slot].state(); t.used(slot) && s.expires > now {
				saved = append(saved, handover.Conn{
					Key: t.entries[slot].loadKey(), Outbound: s.opener == Outbound, Answered: s.answered, Left: s.expires.Sub(now),
				})
			}
		}
		shard.Unlock()
	}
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
		f.flows.put(hash, &k, state{opener: Direction(bit(conn.Outbound)), answered: conn.Answered, expires: now.Add(conn.Left)}, now)
		shard.Unlock()
	}
}
