package mesh

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/lighthouse"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/uplink"
)

// SetLinks takes the host's links whenever they or the routes have changed, and applies that to the tunnels.
func (m *Mesh) SetLinks(links *uplink.Set, now mono.Time) {
	for _, l := range links.Links() {
		same := func(old uplink.Link) bool { return old.Name == l.Name && old.Role == l.Role }
		if old := m.self.links.Links(); old != nil && l.Listed() && !slices.ContainsFunc(old, same) {
			m.out.log.Info("Link changed", "link", l.Name, "role", l.Role, "why", l.Why)
		}
	}
	old := m.self.links
	m.self.links = links
	m.advertise(nil, now)
	m.rerouteAll(old, now)
}

// rerouteAll holds the tunnels to the links and the allow list. old is the links that their paths were chosen by.
func (m *Mesh) rerouteAll(old *uplink.Set, now mono.Time) {
	for _, t := range m.table.all() {
		if m.reroute(t, old, now); t.primary() {
			m.roaming.arm(t, now)
		}
		was := t.Forbidden()
		if t.Reconsider(); t.Forbidden() && !was && t.primary() {
			m.nebulaPaths.Check(t, now)
			if allow(m.out.logLimit, now) {
				m.out.log.Warn("Stopped sending to a peer's address", "peer", t.cert.Name, "remote", t.Path().Addr, "why", m.whyNot(t))
			}
		}
	}
	m.lanes.SetLinks(m.self.links, now)
}

const whyRerouted = "the links or routes changed"

// reroute moves a tunnel whose route is no longer allowed, has become worse than another, or would follow the kernel onto another link.
// Lanes find a better route among those allowed by themselves, and prove it first. So does a monitor, once it is told of one.
func (m *Mesh) reroute(t *tunnel, old *uplink.Set, now mono.Time) {
	links, current, monitored := m.self.links, t.Path(), m.nebulaPaths.monitors(t)
	held := func(route plane.Path) plane.Path {
		if links.Strays(route) && !old.Strays(route) {
			return links.Held(route)
		}
		return route
	}
	to := held(current)
	worse := links.Cost(to) > old.Cost(current) || links.Surcharge(to) > 0 && old.Surcharge(current) == 0
	switch {
	case links.Cost(to) == uplink.Gone, worse && (!links.Chosen(to) || t.Quirks().SinglePath && (!monitored || to != current)):
		to = m.self.cheaper(to)
	case !monitored:
	case worse && m.self.cheaper(to) != to:
		m.nebulaPaths.prefer(t, m.self.cheaper(to), now)
	default:
		m.nebulaPaths.prefer(t, held(m.nebulaPaths.preferred(t)), now)
	}
	switch {
	case to == current || links.Cost(to) == uplink.Gone:
	case !t.primary():
		t.Move(to, Immediate, now)
	case links.Cost(current) == uplink.Gone:
		m.roaming.migrate(t, to, Forced, whyRerouted, now)
	default:
		m.roaming.migrate(t, to, AfterDrain, whyRerouted, now)
	}
}

// advertise tells discovery of some names, and of our addresses but for those that would not answer.
func (m *Mesh) advertise(names map[string][]netip.Addr, now mono.Time) {
	local := slices.DeleteFunc(slices.Clone(m.localAddrs), m.self.links.Barred)
	// A lighthouse keeps only the first few of each family, and a host may have more bridges for guests than that.
	offered := slices.DeleteFunc(slices.Clone(local), func(a netip.Addr) bool { return !m.self.links.Offered(a) })
	local = append(offered, slices.DeleteFunc(local, m.self.links.Offered)...)
	m.discoverer.apply(m.discovery.Observe(now, lighthouse.Surroundings{Local: local, Names: names}), now)
}

// Links returns the host's links, which never change.
func (m *Mesh) Links() []uplink.Link { return m.self.links.Links() }

// remotes returns the addresses that the configuration and the lighthouses give for a tunnel's peer.
func (m *Mesh) remotes(pt *plane.Tunnel) []netip.AddrPort {
	if t := m.table.find(pt); t != nil {
		return m.discovery.Candidates(t.peer.addr)
	}
	return nil
}

// permits is the one test of a direct path, for the routes, lanes.links.never and the allow list. It is the plane's Permit.
func (m *Mesh) permits(peer []netip.Addr, path plane.Path) bool {
	if there := m.table.byUnderlay[path.Addr]; peer == nil && len(there) == 1 {
		peer = there[0].cert.Addrs
	}
	return m.self.allows(peer, path.Addr.Addr()) && m.self.links.Permits(path)
}

// whyNot says why nothing is sent on a tunnel's primary path, or leaves by it, and is otherwise empty.
func (m *Mesh) whyNot(t *tunnel) string {
	switch to := t.Path().Addr; {
	case !t.Forbidden() && (health(t).Symptom == healthy || m.self.links.Cost(t.Path()) != uplink.Gone):
		return ""
	case !m.self.allows(t.cert.Addrs, to.Addr()):
		return whyBarred
	default:
		return cmp.Or(m.self.links.WhyNot(to), "the routes have changed")
	}
}
