package lighthouse

import (
	"maps"
	"net/netip"
	"slices"

	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// Save adds to a saved peer all that is known of where it can be reached.
func (d *Discovery) Save(peer *pki.Peer, saved *handover.Peer) {
	if t := d.tunnelOf(peer); t != nil {
		saved.Addrs, saved.Relays, saved.Seen = t.reported, t.relays, []netip.AddrPort{t.seen4, t.seen6}
	}
	for _, host := range peer.Addrs {
		if h := d.hints.byHost[host]; h != nil {
			for _, r := range h.reports {
				saved.Hints = append(saved.Hints, handover.Hint{Host: host, Source: r.source, Addrs: r.addrs, Relays: r.relays})
			}
		}
	}
}

// Inherit takes what Save gave in another process. It follows TunnelUp.
func (d *Discovery) Inherit(peer *pki.Peer, saved *handover.Peer, now mono.Time) {
	d.served.Lock()
	defer d.served.Unlock()
	if t := d.tunnelOf(peer); t != nil {
		t.reported, t.relays, t.updated = saved.Addrs, saved.Relays, len(saved.Addrs) > 0
		for _, addr := range saved.Seen {
			t.see(addr)
		}
	}
	for _, h := range saved.Hints {
		d.touch(now, h.Host).set(h.Source, h.Addrs, h.Relays)
	}
}

// SaveNames lists the last good answer for each name in the configuration.
func (d *Discovery) SaveNames() (saved []handover.Name) {
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		saved = append(saved, handover.Name{Name: name, Addrs: d.names[name]})
	}
	return saved
}

// InheritNames takes the answers for the names that are still wanted. They serve until a lookup succeeds.
func (d *Discovery) InheritNames(saved []handover.Name) {
	for _, n := range saved {
		if _, wanted := d.names[n.Name]; wanted {
			d.names[n.Name] = n.Addrs
		}
	}
}
