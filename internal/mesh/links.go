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
		if m.reroute(t, old, now); t.primary() && t.roaming.probe != nil { // which an inherited tunnel lacks until it resumes
			m.roaming.arm(t, now)
		}
		was := t.Forbidden()
		if t.Reconsider(); t.Forbidden() && !was && t.primary() {
			m.nebulaPaths.Check(t, now)
			if allow(m.out.logLimit, now) {
				m.out.log.Warn("Stopped sending to a peer's address", "peer", t.cert.Name, "remote", t.Path().Addr, "why", m.self.whyNot(t))
			}
		}
	}
	m.lanes.SetLinks(m.self.links, now)
}

const whyRerouted = "the links or routes changed"

// reroute moves a tunnel whose route is no longer allowed, has become worse than another, or would follow the kernel onto another link.
// Lanes find a better route among those allowed by themselves, and prove it first. So does a monitor, once it is told of one.
func (m *Mesh) reroute(t *tunnel, old *uplink.Set, now mono.Time) {
	links, current, monitor := m.self.links, t.Path(), t.nebula.monitor
	held := func(route plane.Path) plane.Path {
		if links.Strays(route) && !old.Strays(route) {
			return links.Held(route)
		}
		return route
	}
	to := held(current)
	worse := links.Cost(to) > old.Cost(current) || links.Surcharge(to) > 0 && old.Surcharge(current) == 0
	switch {
	case links.Cost(to) == uplink.Gone, worse && (!links.Chosen(to) || t.Quirks().SinglePath && (monitor == nil || to != current)):
		to = m.self.cheaper(to)
	case monitor == nil:
	case worse && m.self.cheaper(to) != to:
		m.nebulaPaths.prefer(t, m.self.cheaper(to), now)
	default:
		m.nebulaPaths.prefer(t, held(monitor.Home()), now)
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

// prefer has a tunnel's monitor move it to a route once that is proved.
func (n *nebulaPaths) prefer(t *tunnel, route plane.Path, now mono.Time) {
	if s := &t.nebula; s.monitor.SetHome(route, now) {
		s.step.Set(now)
	}
}

// obeyRoutes takes a tunnel off a path that its search had found before the routes changed.
func (n *nebulaPaths) obeyRoutes(t *tunnel, now mono.Time) {
	if current := t.Path(); n.self.links.Cost(current) == uplink.Gone {
		if to := n.self.cheaper(current); to != current {
			t.Move(to, Forced, now)
			t.nebula.monitor.Need()
		}
		t.Reconsider()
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

// migrate puts a tunnel on another pair of addresses, and has the peer follow.
func (r *roaming) migrate(t *tunnel, to plane.Path, mode MoveMode, why string, now mono.Time) {
	old := t.Path()
	t.roaming.left, t.roaming.leftAt = old.Addr, now
	if old.Addr != to.Addr {
		t.roaming.abandoned = old.Addr
	}
	t.Move(to, mode, now)
	r.moved(t, old, why, now)
	r.out.testOn(t, to, now)
}

// abandoned returns the last of the peer's addresses that this host itself has left, if only with its base.
func (t *tunnel) abandoned() netip.AddrPort {
	if primary := t.Path().Addr; t.basePath().Addr.Addr() != primary.Addr() {
		return primary
	}
	return t.roaming.abandoned
}

// onStandby reports whether a tunnel with Nebula goes through a VPN or a backup link although another of the peer's addresses costs less.
// Between Laneway hosts the lanes see to that.
func (r *roaming) onStandby(t *tunnel) bool {
	return t.Quirks().SinglePath && (!r.self.links.Offered(t.Path().Local) || r.self.links.Cost(t.Path()) > 0) &&
		slices.ContainsFunc(r.discovery.Candidates(t.peer.addr), func(remote netip.AddrPort) bool { return r.leavesStandby(t, remote) })
}

func (r *roaming) leavesStandby(t *tunnel, remote netip.AddrPort) bool {
	links, current, best := r.self.links, t.Path(), r.self.routes(remote, 1)
	// The monitor sees to the address that a failover has left, and knows when that must be held down.
	if monitor := t.nebula.monitor; monitor != nil && links.Offered(current.Local) {
		current = monitor.Home()
	}
	elsewhere := remote.Addr() != current.Addr.Addr() && remote.Addr() != t.Path().Addr.Addr()
	return t.Quirks().SinglePath && (elsewhere || !links.Offered(current.Local)) && len(best) > 0 && links.Offered(best[0].Local) &&
		links.Cost(best[0]) < links.Cost(current) && links.PairCost(best[0], 0) < links.PairCost(current, 0)
}

// routes returns the ways to an address for a message that is tried again and again: at first
// only the best, then by all the links that cost as little, and from the third try by any, and by each next hop.
func (l *self) routes(to netip.AddrPort, try int) []plane.Path {
	routes := l.links.Routes(to)
	switch {
	case try >= 3 || len(routes) == 0:
		for _, r := range routes {
			routes = append(routes, l.byOtherHops(r)...)
		}
		return routes
	case try == 2:
		least := l.links.Cost(routes[0])
		return slices.DeleteFunc(routes, func(r plane.Path) bool { return l.links.Cost(r) > least })
	}
	return routes[:1]
}

func (l *self) byOtherHops(route plane.Path) []plane.Path {
	return route.ByOtherHops(l.links.Hops(route, true))
}

func (l *self) heldToHop(route plane.Path) bool {
	return route.Link != 0 && slices.Contains(l.links.Hops(route, true), route.Link)
}

// keepHop holds a new tunnel's path to the next hop that a failover has put its peer's primary on. What arrives does not show which hop works.
func (r *lifecycle) keepHop(peer netip.Addr, path plane.Path) plane.Path {
	if old := r.table.primaries[peer]; old != nil {
		if held := old.Path(); r.self.heldToHop(held) && held.Local == path.Local && held.Addr == path.Addr {
			path.Link = held.Link
		}
	}
	return path
}

// pairs lists the pairs of addresses that may reach a tunnel's peer. Unless it is told to, it leaves out those that cost more than its current path.
func (m *Mesh) pairs(t *tunnel, costly bool) (pairs []plane.Path) {
	links, current := m.self.links, t.Path()
	pairs = links.Routes(current.Addr)
	for _, remote := range m.discovery.Candidates(t.peer.addr) {
		if remote.Addr() != current.Addr.Addr() {
			pairs = append(pairs, links.Routes(remote)...)
		}
	}
	return slices.DeleteFunc(pairs, func(p plane.Path) bool {
		return links.MayLoop(p, current) || !m.self.allows(t.cert.Addrs, p.Addr.Addr()) ||
			!costly && !t.Forbidden() && links.PairCost(p, 0) > links.PairCost(current, 0)
	})
}

// remotes returns the addresses that the configuration and the lighthouses give for a tunnel's peer.
func (m *Mesh) remotes(pt *plane.Tunnel) []netip.AddrPort {
	if t := m.table.find(pt); t != nil {
		return m.discovery.Candidates(t.peer.addr)
	}
	return nil
}

// cheaper returns a route to the same address that costs less, or else the one given.
func (l *self) cheaper(route plane.Path) plane.Path {
	if cost := l.links.Cost(route); cost > 0 {
		if best := l.routes(route.Addr, 1); len(best) > 0 && l.links.Cost(best[0]) < cost {
			return best[0]
		} else if answer := l.links.Answer(route); l.links.Cost(answer) < cost {
			return answer
		}
	}
	return route
}

// allows reports whether the peer with some overlay addresses may be sent to at an underlay address, whatever the routes.
func (l *self) allows(peer []netip.Addr, remote netip.Addr) bool {
	return l.cfg.Lighthouse.RemoteAllow.AllowAll(peer, remote) && !l.id.InOverlay(remote)
}

// permits is the one test of a direct path, for the routes, lanes.links.never and the allow list. It is the plane's Permit.
func (m *Mesh) permits(peer []netip.Addr, path plane.Path) bool {
	if there := m.table.byUnderlay[path.Addr]; peer == nil && len(there) == 1 {
		peer = there[0].cert.Addrs
	}
	return m.self.allows(peer, path.Addr.Addr()) && m.self.links.Permits(path)
}

const whyBarred = "lighthouse.remote_allow_list refuses it"

// whyNot says why nothing is sent on a tunnel's primary path, or leaves by it, and is otherwise empty.
func (l *self) whyNot(t *tunnel) string {
	switch to := t.Path().Addr; {
	case !t.Forbidden() && (t.liveness.symptom == healthy || l.links.Cost(t.Path()) != uplink.Gone):
		return ""
	case !l.allows(t.cert.Addrs, to.Addr()):
		return whyBarred
	default:
		return cmp.Or(l.links.WhyNot(to), "the routes have changed")
	}
}

// whyNone says why none of a host's addresses can be called, and is empty if one can.
func (l *self) whyNone(remotes []netip.AddrPort) string {
	if len(remotes) == 0 || slices.ContainsFunc(remotes, func(to netip.AddrPort) bool { return l.links.WhyNot(to) == "" }) {
		return ""
	}
	return l.links.WhyNot(remotes[0])
}
