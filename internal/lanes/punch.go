package lanes

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/schedule"
	"laneway/internal/wire"
)

const (
	// A Punch is sent punchCopies times if it must take a path that is in trouble, as few can follow it in time.
	punchCopies = 3
	// unsoughtPorts of the peer's search are tried in each of our rounds from unsoughtRound on, though nothing says that it has begun one.
	unsoughtPorts, unsoughtRound = 4, 5
	// A peer that stops for no more than briefPause is sent no extra probes for them.
	briefPause = 3 * time.Second
)

// sessions returns how many a search may have a pair hold in a NAT, beside those that lose probes. Most searches
// are false alarms, raised by a host's stall or a full queue, and must make do with the paths that are open.
func (k *driver) sessions() int {
	if k.manager.Lasting() {
		return candidates.AnySessions
	}
	return 2*max(k.greeting.wanted(), batchLanes) + spareSessions
}

// openForSearch has a peer behind a NAT open the paths that the lanes lack, or as many as it will if the search has lasted.
func (k *driver) openForSearch(now mono.Time) {
	ports := candidates.MaxLearnt / 2
	if !k.manager.Lasting() {
		ports = min(ports, (k.paths.Lacking(1+k.greeting.wanted())+1)/2)
	}
	k.askToOpen(k.manager.Tried(), ports, now)
}

// widen has a peer behind a NAT open as many paths as the scheduler has use for. It opens two for each port.
func (k *driver) widen(now mono.Time) {
	ps, width := k.paths, k.scheduler.Width()
	if ports := min(width-len(ps.Pairs[0].Learnt), candidates.MaxLearnt) / 2; ports > 0 && width > schedule.MinPaths && ps.Filtered() {
		closed := func(p *path.Path) bool { return p.Answered == 0 && p.Losing() }
		k.askToOpen(ps.Draw(ps.Pairs[:1], ports, 0, &k.base().RTT, nil, closed), ports, now)
	}
}

// askToOpen asks the peer to open its NAT or firewall for up to so many paths that have not answered. Our probes have just opened our side for them.
func (k *driver) askToOpen(paths []*path.Path, most int, now mono.Time) {
	f, msg := &k.failover, &wire.Punch{}
	for _, p := range slices.Backward(paths) {
		if p.Answered == 0 && p.Route.Port != 0 && len(msg.Ports) < most {
			msg.Ports = append(msg.Ports, k.host.Ports[p.Route.Port])
		}
	}
	if len(msg.Ports) > 0 && now.Sub(f.punchSent) >= slowInterval/2 {
		f.punchSent = now
		copies := 1
		if k.firstWorking(now) == nil {
			copies = punchCopies
		}
		for range copies {
			k.tell(msg, now)
		}
	}
}

// heardPunch opens the paths from the ports that a Punch names. If it names none, it keeps open the one that it came by.
func (k *driver) heardPunch(msg *wire.Punch, from plane.Path, now mono.Time) {
	if len(msg.Ports) == 0 {
		k.send(from, &wire.Probe{Cost: k.paths.OwnCost(from)}, 0, now)
		return
	}
	if k.relayed() || now.Sub(k.failover.punchHeard) < slowInterval/4 {
		return
	}
	k.failover.punchHeard = now
	for _, port := range msg.Ports[:min(len(msg.Ports), candidates.MaxLearnt/2)] {
		if !k.host.Budget.Spend(path.Handshake, 2, 0, now) {
			return
		}
		route := k.paths.ToPort(port)
		probe := &wire.Probe{Cost: k.paths.OwnCost(route)} // ID 0 is not echoed
		k.send(route, probe, 0, now)
		k.send(k.paths.NextPoolRoute(candidates.AnySessions), probe, 0, now)
	}
}

// seekersPaths returns, for a round of n, the paths that the peer's own search has opened in its NAT or firewall, if that keeps ports,
// and how many others the round is to have. A Punch would name them, but needs a path that works. A peer that is not searching has
// opened none, and may be paused. So without a sign that it is, only a few are tried, and only if it is behind a NAT.
func (k *driver) seekersPaths(n int, now mono.Time) (paths []*path.Path, others int) {
	switch seeking, round := max(k.failover.sought, k.manager.Urged), k.manager.Failover().Rounds; {
	case !k.manager.Unanswered() || k.relayed():
	case now.Sub(seeking) < giveUp && k.manager.SilentSince(seeking): // a peer that has heard us since has stopped
		return k.toSearchPorts(0, candidates.MaxSearchPorts), n
	case round >= unsoughtRound && k.peerIsTranslated():
		first := (round - unsoughtRound) * unsoughtPorts
		if now.Sub(k.manager.Failover().Began) >= briefPause { // the rounds are now rare, and too narrow to share
			return k.toSearchPorts(first, unsoughtPorts), n
		}
		paths = k.toSearchPorts(first, min(unsoughtPorts, (n+round%2)/2))
	}
	return paths, n - len(paths)
}

// toSearchPorts returns up to n free paths to the ports that the peer's Hello names, in turn from the first given.
func (k *driver) toSearchPorts(first, n int) (paths []*path.Path) {
	ports := k.greeting.peer.SearchPorts
	for i := 0; i < len(ports) && len(paths) < n; i++ {
		if p := k.paths.Get(k.paths.ToPort(ports[(first+i)%len(ports)]), &k.base().RTT); !p.InUse && !slices.Contains(paths, p) {
			paths = append(paths, p)
		}
	}
	return paths
}

// peerIsTranslated reports whether the peer has a private address, and is reached at another that it does not offer.
func (k *driver) peerIsTranslated() bool {
	return !k.paths.Pairs[0].Offered && slices.ContainsFunc(k.host.Remotes(k.tunnel), func(remote netip.AddrPort) bool {
		return remote.Addr().IsPrivate() && remote.Addr() != k.paths.Primary.Addr.Addr()
	})
}
