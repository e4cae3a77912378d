package mesh

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// reportLead is how far an update is ahead of a query that needs it, and that query of the next update. A lighthouse may read them on different threads.
const reportLead = 30 * time.Millisecond

func (d *discoverer) behindNAT(t *hostmap.Tunnel) bool {
	return !t.Fixed() && slices.ContainsFunc(d.discovery.Candidates(t.Peer.Addr), func(remote netip.AddrPort) bool {
		return underlay.Private(remote.Addr()) && remote.Addr() != t.Path().Addr.Addr()
	})
}

// askToOpen has a Nebula punch toward some of our ports: we report them, ask where it is, and take them back before others learn of them.
// A lighthouse holds one report of ours, so requests take turns.
func (d *discoverer) askToOpen(t *hostmap.Tunnel, ports []int, now mono.Time) {
	own, known := d.addressSeenBy(t, now)
	turn := max(now, d.nextOpening)
	if !known || turn.Sub(now) > hostmap.SlowGap/2 {
		return
	}
	var addrs []netip.AddrPort
	for _, slot := range ports {
		addrs = append(addrs, netip.AddrPortFrom(own, d.Self.Ports[slot]))
	}
	d.nextOpening = turn.Add(2*reportLead + 1)
	d.Timers.New(func(now mono.Time) { d.apply(d.discovery.UpdateWith(addrs), now) }).Set(turn)
	d.Timers.New(func(now mono.Time) { d.query(t.Peer.Addr, now) }).Set(turn.Add(reportLead))
	d.Timers.New(func(now mono.Time) { d.apply(d.discovery.UpdateWith(nil), now) }).Set(turn.Add(2 * reportLead))
}

// addressSeenBy returns the one at which a tunnel's peer can reach any of our ports, out of those that lighthouses may be told.
func (d *discoverer) addressSeenBy(t *hostmap.Tunnel, now mono.Time) (own netip.Addr, known bool) {
	nat, advertised := d.ownNAT(now), d.discovery.Advertised()
	if slices.ContainsFunc(advertised, func(a netip.AddrPort) bool { return a.Addr() == t.Path().Local }) {
		own = t.Path().Local
	}
	// Of our interfaces' addresses, only those that are advertised will do.
	translated := slices.DeleteFunc(nat.Seen, func(seen netip.AddrPort) bool {
		return nat.Kind == wire.NoNAT || !d.Self.Config.Lighthouse.LocalAllow.Allow(seen.Addr())
	})
	for _, public := range append(translated, advertised...) {
		if (!own.IsValid() || underlay.Private(own) && !underlay.Private(public.Addr())) && public.Addr().Is4() == t.Path().Addr.Addr().Is4() {
			own = public.Addr()
		}
	}
	return own, own.IsValid() && nat.Kind != wire.ChangesPorts
}
