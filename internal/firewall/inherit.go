package firewall

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save lists the live flows, for the process that replaces this one. It leaves
// out those that have not been opened, answered or renewed since a time, which may be 0.
func (f *Firewall) Save(since, now mono.Time) (saved []handover.Conn) {
	p := f.policy.Load()
	saved = make([]handover.Conn, 0, f.flows.size())
	for i := range f.flows.shards {
		shard := &f.flows.shards[i]
		shard.Lock()
		t := f.flows.tables[i].Load()
		for slot := 0; t != nil && slot < len(t.entries); slot++ {
			if !t.used(slot) {
				continue
			}
			k, s := t.entries[slot].loadKey(), t.entries[slot].state()
			written := s.expires.Add(-p.timeout(k.proto())) // or a little earlier
			if s.expires > now && (since == 0 || written >= since) {
				saved = append(saved, handover.Conn{Key: k, Outbound: s.opener == Outbound, Answered: s.answered, Closed: s.closed, Left: s.expires.Sub(now)})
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
		f.flows.put(hash, &k, state{opener: Direction(bit(conn.Outbound)), answered: conn.Answered, closed: conn.Closed & bothClosed, expires: now.Add(conn.Left)}, now)
		shard.Unlock()
	}
}

func (k *key) proto() uint8 { return uint8(k[4] >> 48) }
