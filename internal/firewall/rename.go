package firewall

import "laneway/internal/mono"

// Rename gives a peer's flows to the same host under another name. The old entries stay until they expire, for the old tunnel's last packets.
func (f *Firewall) Rename(from, to *Peer, now mono.Time) {
	if from.host == to.host {
		return
	}
	type flow struct {
		key
		state
	}
	var flows []flow
	f.flows.each(func(e *entry) {
		if k := e.loadKey(); k[keyHost] == from.host {
			k[keyHost] = to.host
			flows = append(flows, flow{k, e.state()})
		}
	})
	for _, flow := range flows {
		hash := f.flows.hash(&flow.key)
		shard := f.flows.shard(hash)
		shard.Lock()
		f.flows.put(hash, &flow.key, flow.state, now)
		shard.Unlock()
	}
}
