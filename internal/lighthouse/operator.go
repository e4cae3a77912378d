package lighthouse

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/mono"
)

// Addresses is what one source has said of a host, or shown by sending from there.
type Addresses struct {
	Learned, Reported []netip.AddrPort
	Relays            []netip.Addr
}

// Hosts lists, in order, the overlay addresses of which anything is known.
func (d *Discovery) Hosts() []netip.Addr {
	hosts := slices.Collect(maps.Keys(d.tunnels))
	hosts = slices.AppendSeq(hosts, maps.Keys(d.static))
	hosts = slices.AppendSeq(hosts, maps.Keys(d.hints.byHost))
	slices.SortFunc(hosts, netip.Addr.Compare)
	return slices.Compact(hosts)
}

// Sources returns a copy of what is known of host, by who said it. This host is the source of static_host_map.
func (d *Discovery) Sources(host netip.Addr) map[netip.Addr]Addresses {
	sources := map[netip.Addr]Addresses{}
	add := func(source netip.Addr, learned, reported []netip.AddrPort, relays []netip.Addr) {
		sources[source] = Addresses{learned, slices.Clone(reported), slices.Clone(relays)}
	}
	if h := d.hints.byHost[host]; h != nil {
		for _, r := range h.reports {
			add(r.source, nil, r.addrs, r.relays)
		}
	}
	if d.IsStatic(host) {
		add(d.id.Addrs()[0], nil, d.appendResolved(nil, d.static[host]), nil)
	}
	if t := d.tunnels[host]; t != nil {
		seen := slices.DeleteFunc([]netip.AddrPort{t.seen4, t.seen6}, func(a netip.AddrPort) bool { return !a.IsValid() })
		add(t.peer.Addrs[0], seen, t.reported, t.relays)
	}
	return sources
}

// Suggest adds an operator's address to host's candidates, and reports whether it may be used.
func (d *Discovery) Suggest(now mono.Time, host netip.Addr, remote netip.AddrPort) bool {
	if !d.usable(host, remote) {
		return false
	}
	d.touch(now, host).set(d.id.Addrs()[0], []netip.AddrPort{remote}, nil)
	return true
}
