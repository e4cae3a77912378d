package lighthouse

import (
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// Candidates returns every underlay address at which host may be tried, without
// repeats, those in preferred_ranges first. The slice is the caller's.
func (d *Discovery) Candidates(host netip.Addr) []netip.AddrPort {
	var addrs, barred []netip.AddrPort
	if t := d.tunnels[host]; t != nil {
		addrs = t.appendAddrs(addrs)
	}
	for _, alias := range d.aliases(host) {
		remotes, isStatic := d.static[alias]
		if addrs = d.appendResolved(addrs, remotes); !isStatic {
			addrs = appendCalculated(addrs, d.cfg.Lighthouse.CalculatedRemotes, alias)
		}
		if h := d.hints.byHost[alias]; h != nil {
			barred = append(barred, h.barred...)
			for _, r := range h.reports {
				addrs = append(addrs, r.addrs...)
			}
		}
	}
	addrs = slices.DeleteFunc(addrs, func(a netip.AddrPort) bool {
		return !d.usable(host, a) || slices.Contains(barred, a)
	})
	slices.SortFunc(addrs, func(a, b netip.AddrPort) int {
		switch preferA := d.Preferred(a.Addr()); {
		case preferA == d.Preferred(b.Addr()):
			return a.Compare(b)
		case preferA:
			return -1
		}
		return 1
	})
	return slices.Compact(addrs)
}

// Refused returns host's addresses in static_host_map that lighthouse.remote_allow_list refuses.
func (d *Discovery) Refused(host netip.Addr) []netip.AddrPort {
	return slices.DeleteFunc(d.appendResolved(nil, d.static[host]), func(a netip.AddrPort) bool { return d.cfg.Lighthouse.RemoteAllow.Allow(host, a.Addr()) })
}

// Relays returns the hosts that host has asked to be reached through, in order
// and without repeats. The slice is the caller's.
func (d *Discovery) Relays(host netip.Addr) []netip.Addr {
	var relays []netip.Addr
	if t := d.tunnels[host]; t != nil {
		relays = append(relays, t.relays...)
	}
	aliases := d.aliases(host)
	for _, alias := range aliases {
		if h := d.hints.byHost[alias]; h != nil {
			for _, r := range h.reports {
				relays = append(relays, r.relays...)
			}
		}
	}
	relays = slices.DeleteFunc(relays, func(r netip.Addr) bool { return slices.Contains(aliases, r) || d.id.IsOwn(r) })
	slices.SortFunc(relays, netip.Addr.Compare)
	return slices.Compact(relays)
}

// aliases returns all the overlay addresses that host is known to have. Each may have its own static entry and hint.
func (d *Discovery) aliases(host netip.Addr) []netip.Addr {
	if t := d.tunnels[host]; t != nil {
		return t.peer.Addrs
	}
	return []netip.Addr{host}
}

// Preferred reports whether an underlay address lies in preferred_ranges.
func (d *Discovery) Preferred(underlay netip.Addr) bool {
	return slices.ContainsFunc(d.cfg.PreferredRanges, func(p netip.Prefix) bool { return p.Contains(underlay) })
}

// Bar takes remote out of host's candidates, because another host answered there.
// The bar holds until Unbar, or until everything else about host is forgotten.
func (d *Discovery) Bar(now mono.Time, host netip.Addr, remote netip.AddrPort) {
	if h := d.touch(now, host); !slices.Contains(h.barred, remote) {
		h.barred = appendBounded(h.barred, remote, maxBarred)
	}
}

// Unbar lifts host's bars. Call it when a handshake with host ends, either way,
// since the address may be host's by the next one.
func (d *Discovery) Unbar(host netip.Addr) {
	if h := d.hints.byHost[host]; h != nil {
		h.barred = nil
	}
}

// usable keeps tunnels from running inside the overlay, or to nowhere.
func (d *Discovery) usable(host netip.Addr, remote netip.AddrPort) bool {
	a := remote.Addr()
	return remote.Port() != 0 && !a.IsUnspecified() && !a.IsMulticast() &&
		!d.id.InOverlay(a) && d.cfg.Lighthouse.RemoteAllow.Allow(host, a)
}

func (d *Discovery) appendUsable(dst []netip.AddrPort, host netip.Addr, m *wire.Meta) []netip.AddrPort {
	for _, a := range m.Addrs {
		if d.usable(host, a) {
			dst = append(dst, a)
		}
	}
	return dst
}

func (d *Discovery) appendResolved(dst []netip.AddrPort, remotes []config.HostPort) []netip.AddrPort {
	for _, remote := range remotes {
		if a, ok := remote.AddrPort(); ok {
			dst = append(dst, a)
		}
		for _, a := range d.names[remote.Host] {
			dst = append(dst, netip.AddrPortFrom(a, remote.Port))
		}
	}
	return dst
}

// appendCalculated applies the rules of the longest overlay prefix that holds host.
func appendCalculated(dst []netip.AddrPort, rules []config.CalculatedRemote, host netip.Addr) []netip.AddrPort {
	start, longest := len(dst), 0
	for _, rule := range rules {
		if !rule.Overlay.Contains(host) || rule.Overlay.Bits() < longest {
			continue
		}
		if rule.Overlay.Bits() > longest {
			dst, longest = dst[:start], rule.Overlay.Bits()
		}
		guess, prefix := host.AsSlice(), rule.Mask.Addr().AsSlice()
		for i := range guess {
			fromHost := byte(0xff) >> min(8, max(0, rule.Mask.Bits()-8*i))
			guess[i] = guess[i]&fromHost | prefix[i]&^fromHost
		}
		addr, _ := netip.AddrFromSlice(guess)
		dst = append(dst, netip.AddrPortFrom(addr, rule.Port))
	}
	return dst
}

// CanFind reports whether a peer that has a tunnel could be found without it: the config or a lighthouse names it, or it reports to this host.
func (d *Discovery) CanFind(peer *pki.Peer) bool {
	return d.SendsUpdates(peer) || slices.ContainsFunc(peer.Addrs, func(host netip.Addr) bool {
		h := d.hints.byHost[host]
		return d.IsStatic(host) || h != nil && slices.ContainsFunc(h.reports, func(r report) bool { return d.IsLighthouse(r.source) })
	})
}
