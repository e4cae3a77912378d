package mesh

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/lighthouse"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/uplink"
)

// SetLinks takes the host's links whenever they or the routes have changed, and applies that to the tunnels.
func (m *Mesh) SetLinks(links *uplink.Set, now mono.Time) {
	for _, l := range links.Links() {
		same := func(old uplink.Link) bool { return old.Name == l.Name && old.Role == l.Role }
		if old := m.self.Links.Links(); old != nil && l.Listed() && !slices.ContainsFunc(old, same) {
			m.out.Log.Info("Link changed", "link", l.Name, "role", l.Role, "why", l.Why)
		}
	}
	old := m.self.Links
	m.self.Links = links
	m.advertise(nil, now)
	m.lanes.SetLinks(links)
	m.sweeper.start(now, func(t *hostmap.Tunnel, now mono.Time) { m.applyLinks(t, old, now) })
}

// applyLinks holds a tunnel to the links and the allow list. old is the links that its paths were chosen by.
func (m *Mesh) applyLinks(t *hostmap.Tunnel, old *uplink.Set, now mono.Time) {
	if m.reroute(t, old, now); t.Primary() {
		m.roaming.arm(t, now)
	}
	was := t.Forbidden()
	if t.Reconsider(); t.Forbidden() && !was && t.Primary() {
		m.nebulaPaths.Check(t, now)
		if hostmap.Allow(m.out.LogLimit, now) {
			m.out.Log.Warn("Stopped sending to a peer's address", "peer", t.Cert.Name, "remote", t.Path().Addr, "why", m.whyNot(t))
		}
	}
	m.lanes.Reroute(t.Tunnel, old, now)
}

const whyRerouted = "the links or routes changed"

// reroute moves a tunnel whose route is no longer allowed, has become worse than another, or would follow the kernel onto another link.
// Lanes find a better route among those allowed by themselves, and prove it first. So does a monitor, once it is told of one.
func (m *Mesh) reroute(t *hostmap.Tunnel, old *uplink.Set, now mono.Time) {
	links, current, monitored := m.self.Links, t.Path(), m.nebulaPaths.Monitors(t)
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
		to = m.self.Cheaper(to)
	case !monitored:
	case worse && m.self.Cheaper(to) != to:
		m.nebulaPaths.Prefer(t, m.self.Cheaper(to), now)
	default:
		m.nebulaPaths.Prefer(t, held(m.nebulaPaths.Preferred(t)), now)
	}
	switch {
	case to == current || links.Cost(to) == uplink.Gone:
	case !t.Primary():
		t.Move(to, hostmap.Immediate, now)
	case links.Cost(current) == uplink.Gone:
		m.roaming.migrate(t, to, hostmap.Forced, whyRerouted, now)
	default:
		m.roaming.migrate(t, to, hostmap.AfterDrain, whyRerouted, now)
	}
}

// advertise tells discovery of some names, and of our addresses but for those that would not answer.
func (m *Mesh) advertise(names map[string][]netip.Addr, now mono.Time) {
	local := slices.DeleteFunc(slices.Clone(m.localAddrs), m.self.Links.Barred)
	// A lighthouse keeps only the first few of each family, and a host may have more bridges for guests than that.
	offered := slices.DeleteFunc(slices.Clone(local), func(a netip.Addr) bool { return !m.self.Links.Offered(a) })
	local = append(offered, slices.DeleteFunc(local, m.self.Links.Offered)...)
	m.lanes.SetAddrs(local)
	m.discoverer.apply(m.discovery.Observe(now, lighthouse.Surroundings{Local: local, Names: names}), now)
}

// Links returns the host's links, which never change.
func (m *Mesh) Links() []uplink.Link { return m.self.Links.Links() }

// remotes returns the addresses that the configuration and the lighthouses give for a tunnel's peer.
func (m *Mesh) remotes(pt *plane.Tunnel) []netip.AddrPort {
	if t := m.table.Find(pt); t != nil {
		return m.discovery.Candidates(t.Peer.Addr)
	}
	return nil
}

// permits is the one test of a direct path, for the routes, lanes.links.never and the allow list. It is the plane's Permit.
func (m *Mesh) permits(peer []netip.Addr, path plane.Path) bool {
	if there := m.table.PrimariesAt(path.Addr); peer == nil && len(there) == 1 {
		peer = there[0].Cert.Addrs
	}
	return m.self.Allows(peer, path.Addr.Addr()) && m.self.Links.Permits(path)
}

// whyNot says why nothing is sent on a tunnel's primary path, or leaves by it, and is otherwise empty.
func (m *Mesh) whyNot(t *hostmap.Tunnel) string {
	switch to := t.Path().Addr; {
	case !t.Forbidden() && (health(t).Symptom == hostmap.Healthy || m.self.Links.Cost(t.Path()) != uplink.Gone):
		return ""
	case !m.self.Allows(t.Cert.Addrs, to.Addr()):
		return hostmap.WhyBarred
	default:
		return cmp.Or(m.self.Links.WhyNot(to), "the routes have changed")
	}
}
