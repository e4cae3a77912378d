package plane

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// A gateway that has died keeps its tunnel for many seconds, as it may only be paused. Meanwhile its route's other gateways carry its flows.
// If they masquerade, a connection draws a reset there, but for an address that it never had. So that reset is dropped, and the connection
// goes on when its gateway is back. See journal/bugs/killed-gateway-keeps-its-flows.md.

// resetTrip is how long after a bypass the resets that it drew may still arrive.
const resetTrip = time.Second

// Bypass says that t, a primary, does not reach its peer. If that shares a route, the route's other gateways are called, and stand in until EndBypass.
func (t *Tunnel) Bypass(now mono.Time) {
	p := t.plane
	for _, addr := range t.addrs {
		for _, standIn := range p.routes.Load().StandIns(addr) {
			if t.peer.bypassEnds.Swap(mono.Never) != mono.Never {
				p.peers.version.Add(1)
			}
			p.await(standIn, nil, gated{}, now)
		}
	}
}

// EndBypass gives t's peer its flows back.
func (t *Tunnel) EndBypass(now mono.Time) {
	if t.peer.bypassEnds.CompareAndSwap(mono.Never, now.Add(resetTrip)) {
		t.plane.peers.version.Add(1)
	}
}

// Bypassed reports whether other gateways stand in for t's peer.
func (t *Tunnel) Bypassed() bool { return t.peer.bypassEnds.Get() == mono.Never }

// inReach returns a flow's gateway, or if that is bypassed the first of its route's that is not.
func (d *directory) inReach(gateway, own netip.Addr, others []netip.Addr) netip.Addr {
	if len(others) == 0 {
		return gateway
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	if t := d.primaries[gateway]; t == nil || !t.Bypassed() {
		return gateway
	} else if d.reaches(own) {
		return own
	} else if i := slices.IndexFunc(others, d.reaches); i >= 0 {
		return others[i]
	}
	return gateway
}

// reaches reports whether addr has a tunnel that is not bypassed. The caller holds the lock.
func (d *directory) reaches(addr netip.Addr) bool {
	t := d.primaries[addr]
	return t != nil && !t.Bypassed()
}

// refusesReset reports whether a reset that came by t is for a connection of a bypassed gateway.
func (p *Plane) refusesReset(t *Tunnel, reset *packet.Info, now mono.Time) bool {
	routes := p.routes.Load()
	if !slices.ContainsFunc(t.addrs, routes.SharesRoute) {
		return false
	}
	sent := packet.Info{Flow: reset.Reverse(), FilterSrcPort: reset.FilterDstPort, FilterDstPort: reset.FilterSrcPort}
	awaited := func(addr netip.Addr) bool {
		gateway := p.peers.primary(addr)
		if gateway == nil || gateway.peer == t.peer || now >= gateway.peer.bypassEnds.Get() {
			return false
		}
		open, _ := p.cfg.Firewall.Carries(gateway.filter, &sent, now)
		return open
	}
	own, others, _ := routes.Lookup(&sent.Flow)
	return len(others) > 0 && (awaited(own) || slices.ContainsFunc(others, awaited))
}
