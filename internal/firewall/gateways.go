package firewall

import (
	"laneway/internal/mono"
	"laneway/internal/packet"
)

// A flow with a machine behind several gateways may leave by one and return by
// another. So besides its entry with each gateway, it has a shared one, whose key
// holds the direction that opened it in place of a host. That entry admits
// nothing by itself: the other gateway's certificate must cover the address, and
// the rules must be such that the flow could have been opened through it.

// shareWithGateways records that a forwarded flow is open, as its own entry s says.
func (c *conntrack) shareWithGateways(k key, s state, p *policy, now mono.Time) {
	k[keyHost], s.grant = uint64(s.opener), sharedGrant(p)
	hash := c.hash(&k)
	shard := c.shard(hash)
	shard.Lock()
	defer shard.Unlock()
	c.put(hash, &k, s, now)
}

// openedAtAnyGateway reports whether a flow that opener began is live under the rules in force.
func (c *conntrack) openedAtAnyGateway(k key, opener Direction, p *policy, now mono.Time) bool {
	k[keyHost] = uint64(opener)
	s, ok := c.read(&k)
	return ok && s.expires > now && s.grant == sharedGrant(p)
}

// voided reports whether an entry is a shared one that a reload has ended.
func voided(k *key, s state, p *policy) bool {
	return k[keyHost] == uint64(s.opener) && s.grant != sharedGrant(p)
}

func sharedGrant(p *policy) grant { return grant(p.version) << flagBits }

// Carries reports whether the flow of an outbound packet is open through peer, and if so whether we opened it and were answered that way.
func (f *Firewall) Carries(peer *Peer, info *packet.Info, now mono.Time) (open, answered bool) {
	var k key
	k.set(Outbound, info, peer)
	s, ok := f.flows.read(&k)
	open = ok && !s.over(now)
	if p := f.policy.Load(); open && s.grant != newGrant(p, peer) {
		c := newConn(Outbound, info)
		open = peer.owns(c.remote, p.networks) && p.allows(s.opener, &c, peer)
	}
	return open, open && s.opener == Outbound && s.answered
}

// Withdraw forgets that we tried to open a connection through peer, unless it has answered.
func (f *Firewall) Withdraw(peer *Peer, syn *packet.Info) {
	var k key
	k.set(Outbound, syn, peer)
	hash := f.flows.hash(&k)
	shard := f.flows.shard(hash)
	shard.Lock()
	defer shard.Unlock()
	if s, ok := f.flows.peek(hash, &k); ok && s.opener == Outbound && !s.answered {
		f.flows.remove(hash, &k)
	}
}

// read is peek under the lock, which misses no entry that is being written.
func (c *conntrack) read(k *key) (state, bool) {
	hash := c.hash(k)
	shard := c.shard(hash)
	shard.Lock()
	defer shard.Unlock()
	return c.peek(hash, k)
}
