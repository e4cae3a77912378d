package firewall

import "laneway/internal/mono"

// renames reports whether p is the holder of old's key under another name. old may be nil.
func (p *Peer) renames(old *Peer) bool { return old != nil && p.host != old.host && p.key == old.key }

// copyHost gives one host's flows to another. The old entries stay until they expire, for the old tunnel's last packets.
func (c *conntrack) copyHost(from, to uint64, now mono.Time) {
	type flow struct {
		key
		state
	}
	var flows []flow
	c.each(func(t *table, slot int) {
		e := &t.entries[slot]
		if k := e.loadKey(); k[keyHost] == from {
			k[keyHost] = to
			flows = append(flows, flow{k, e.state()})
		}
	})
	for _, flow := range flows {
		hash := c.hash(&flow.key)
		shard := c.shard(hash)
		shard.Lock()
		c.put(hash, &flow.key, flow.state, now)
		shard.Unlock()
	}
}
