package mesh

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// reportLead is how far an update is ahead of a query that needs it, and that query of the next update. A lighthouse may read them on different threads.
const reportLead = 30 * time.Millisecond

func (d *discoverer) behindNAT(t *hostmap.Tunnel) bool {
	return !t.Relayed() && slices.ContainsFunc(d.discovery.Candidates(t.Peer.Addr), func(remote netip.AddrPort) bool {
		return remote.Addr().IsPrivate() && remote.Addr() != t.Path().Addr.Addr()
	})
}

// askToOpen has a Nebula punch toward some of our ports: we report them, ask where it is, and take them back before others learn of them.
// A lighthouse holds one report of ours, so requests take turns.
func (d *discoverer) askToOpen(t *hostmap.Tunnel, ports []int, now mono.Time) {
	own, known := d.addressSeenBy(t, now)
	turn := max(now, d.nextOpening)
	if !known || len(d.Self.Config.Lighthouse.Hosts) == 0 || turn.Sub(now) > hostmap.SlowGap/2 {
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

// addressSeenBy returns the one at which a tunnel's peer can reach any of our ports.
func (d *discoverer) addressSeenBy(t *hostmap.Tunnel, now mono.Time) (own netip.Addr, known bool) {
	own = t.Path().Local
	nat := d.ownNAT(now)
	for _, public := range append(nat.Seen, d.discovery.Advertised()...) {
		if (!own.IsValid() || own.IsPrivate() && !public.Addr().IsPrivate()) && public.Addr().Is4() == t.Path().Addr.Addr().Is4() {
			own = public.Addr()
		}
	}
	return own, own.IsValid() && nat.Kind != wire.ChangesPorts
}
