package lanes

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// A link that loses more than outageLoss is as bad as none. Its peer is asked for up to maxOutagePaths, which takes in all its pool.
	outageLoss     = 0.15
	maxOutagePaths = 224
	// A request for paths is sent punchCopies times if it must take a path that is in trouble, as few can follow it in time.
	punchCopies = 3
	// unsoughtPorts of the peer's search are tried in each of our rounds from unsoughtRound on, though nothing says that it has begun one.
	unsoughtPorts, unsoughtRound = 4, 5
	// A peer that stops for no more than briefPause is sent no extra probes for them.
	briefPause = 3 * time.Second
)

// sessions returns the limit on the NAT sessions of a search.
func (k *driver) sessions(now mono.Time) candidates.Limit {
	limit := candidates.Unlimited
	if !k.manager.Lasting() {
		limit = k.paths.Brief(k.greeting.wanted(), k.manager.Unanswered(), now)
	} else if !k.outage(now) {
		limit = k.paths.Lasting(k.greeting.wanted(), now)
	}
	if k.paths.Peer.NAT != wire.NoNAT && k.paths.Closed() && !k.manager.Unanswered() {
		return limit.Token()
	}
	return limit
}

// outage reports whether the base's path is in trouble, and of next to no use.
func (k *driver) outage(now mono.Time) bool {
	base := k.base()
	if !base.MayHaveFailed(now) {
		return false
	}
	fault, _ := base.Fault()
	// One lost Report takes many echoes with it, so the probes' loss must be borne out by the data's.
	losing := k.record.Link(base.Route).Loss.Rate() > outageLoss && slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.loss() > outageLoss })
	return base.Answered < k.manager.ProbedSince(base) || base.State(now) == path.Failed && fault != path.Lossy || losing
}

// openForSearch has a peer behind a NAT open the paths that the lanes lack, and more the longer the search lasts.
func (k *driver) openForSearch(now mono.Time) {
	most := max(2*k.greeting.wanted(), candidates.SearchPaths)
	switch {
	case !k.manager.Lasting():
		k.askToOpen(min(k.paths.Enough(2+k.greeting.wanted()), most), false, now)
	case k.outage(now):
		k.askToOpen(min(k.paths.Requested()+candidates.MaxLearnt, maxOutagePaths), true, now)
	case k.manager.LastFailure != 0 && now.Sub(k.manager.LastFailure) < idleClose && k.manager.Stuck(): // so most paths are dead, and the next fault may take the rest
		k.askToOpen(min(k.paths.Requested()+most, maxOutagePaths), true, now)
	default:
		k.askToOpen(most, false, now)
	}
}

// awaitsOpening reports whether a path that the peer opens should be tried before a search's next round.
func (k *driver) awaitsOpening() bool {
	return k.manager.Failover().Overdue() || k.demand.heavy && k.manager.Assigning() && k.paths.Closed()
}

// askToOpen asks the peer to hold so many paths open in its NAT or firewall.
func (k *driver) askToOpen(total int, urgent bool, now mono.Time) {
	request, own := k.paths.Request(total, k.timeout(), now)
	if request == nil || !k.host.Budget.Spend(path.Handshake, 1+len(own), 0, now) {
		return
	}
	k.punch(own, now)
	if k.paths.Repeating() && k.paths.NeedsScan(now) {
		k.host.ScanNear(k.paths.Primary.Addr, now)
	}
	request.Urgent = urgent
	var msg wire.LaneMessage = request
	if !k.paths.Peer.Seen.IsValid() { // so it knows no OpenPaths
		msg = &wire.Punch{Ports: request.Ports}
	}
	copies := 1
	if k.firstWorking(now) == nil {
		copies = punchCopies
	}
	for range copies {
		k.tell(msg, now)
	}
}

// punch opens some routes in our NAT or firewall, and shows them to the peer.
func (k *driver) punch(routes []plane.Path, now mono.Time) {
	for _, route := range routes {
		k.send(route, &wire.Probe{Cost: k.paths.OwnCost(route)}, 0, now) // ID 0 is not echoed
	}
}

// heardPunch opens the paths from the ports that a Punch names. If it names none, it keeps open the one that it came by.
func (k *driver) heardPunch(msg *wire.Punch, from plane.Path, now mono.Time) {
	if len(msg.Ports) == 0 {
		k.punch([]plane.Path{from}, now)
	} else {
		k.openPaths(&wire.OpenPaths{Pool: uint8(min(batchLanes+len(msg.Ports), candidates.MaxLearnt)), Ports: msg.Ports}, now)
	}
}

func (k *driver) openPaths(msg *wire.OpenPaths, now mono.Time) {
	if k.paths.NeedsScan(now) {
		k.host.ScanNear(k.paths.Primary.Addr, now)
	}
	if routes := k.paths.Grant(msg, now); k.host.Budget.Spend(path.Handshake, len(routes), 0, now) {
		k.punch(routes, now)
	}
}

// waysIn returns how many more paths the last wide round of an unanswered search opens, if lanes lead through our NAT.
// The peer can answer only on a path that it has heard, so one must work in both directions, which takes more tries.
func (k *driver) waysIn() int {
	if k.paths.OwnNAT == wire.NoNAT || len(k.lanes) == 1 || !k.manager.Unanswered() || !k.manager.Failover().LastWideRound() {
		return 0
	}
	return 2 * batchLanes
}

// seekersPaths returns, for a round of n, the paths that the peer's own search has opened in its NAT or firewall, if that keeps ports,
// and how many others the round is to have. A request would name them, but needs a path that works. A peer that is not searching has
// opened none, and may be paused. So without a sign that it is, only a few are tried, and only if it is behind a NAT.
func (k *driver) seekersPaths(n int, now mono.Time) (paths []*path.Path, others int) {
	switch seeking, round := max(k.failover.listener.Sought, k.manager.Urged), k.manager.Failover().Rounds; {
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

// urged takes a probe by which the peer says that it hears nothing. Its search has opened more of the ports that its Hello
// names than we have heard from, if its NAT keeps them, and our next round may be over a second away.
func (k *driver) urged(now mono.Time) {
	if k.paths.Peer.NAT == wire.KeepsPorts && k.manager.Unanswered() && now.Sub(k.manager.Urged) >= k.pto() {
		for _, p := range k.toSearchPorts(0, candidates.MaxSearchPorts) {
			k.manager.Opened(p)
		}
	}
	k.manager.Urged = now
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
