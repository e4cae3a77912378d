package lanes

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/underlay"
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
func (en *env) sessions(now mono.Time) candidates.Limit {
	limit := candidates.Unlimited
	if !en.manager.Lasting() {
		limit = en.paths.Brief(en.greeting.wanted(), en.manager.Unanswered(), now)
	} else if !en.outage(now) {
		limit = en.paths.Lasting(en.greeting.wanted(), now)
	}
	if en.paths.Peer.NAT != wire.NoNAT && en.paths.Closed() && !en.manager.Unanswered() {
		return limit.Token()
	}
	return limit
}

// outage reports whether the base's path is in trouble, and of next to no use.
func (en *env) outage(now mono.Time) bool {
	base := en.base()
	if !base.MayHaveFailed(now) {
		return false
	}
	fault, _ := base.Fault()
	// One lost Report takes many echoes with it, so the probes' loss must be borne out by the data's.
	losing := en.record.Link(base.Route).Loss.Rate() > outageLoss && slices.ContainsFunc(en.lanes, func(l *lane) bool { return l.loss() > outageLoss })
	return base.Answered < en.manager.ProbedSince(base) || base.State(now) == path.Failed && fault != path.Lossy || losing
}

// puncher opens paths in this host's NAT or firewall, and has the peer open them in its own.
type puncher struct {
	*env
	senderWatch *senderWatch
}

// openForSearch has a peer behind a NAT open the paths that the lanes lack, and more the longer the search lasts.
func (pu *puncher) openForSearch(now mono.Time) {
	most := max(2*pu.greeting.wanted(), candidates.SearchPaths)
	switch {
	case !pu.manager.Lasting():
		pu.askToOpen(min(pu.paths.Enough(2+pu.greeting.wanted()), most), false, now)
	case pu.outage(now):
		pu.askToOpen(min(pu.paths.Requested()+candidates.MaxLearnt, maxOutagePaths), true, now)
	case pu.manager.LastFailure != 0 && now.Sub(pu.manager.LastFailure) < idleClose && pu.manager.Stuck(): // so most paths are dead, and the next fault may take the rest
		pu.askToOpen(min(pu.paths.Requested()+most, maxOutagePaths), true, now)
	default:
		pu.askToOpen(most, false, now)
	}
}

// awaitsOpening reports whether a path that the peer opens should be tried before a search's next round.
func (pu *puncher) awaitsOpening() bool {
	return pu.manager.Failover().Overdue() || pu.demand.heavy && pu.manager.Assigning() && pu.paths.Closed()
}

// askToOpen asks the peer to hold so many paths open in its NAT or firewall.
func (pu *puncher) askToOpen(total int, urgent bool, now mono.Time) {
	request, own := pu.paths.Request(total, pu.timeout(), now)
	if request == nil || !pu.host.Budget.Spend(path.Handshake, 1+len(own), 0, now) {
		return
	}
	pu.punch(own, now)
	if pu.paths.Repeating() && pu.paths.NeedsScan(now) {
		pu.raise(Event{Kind: EventScanNear, Path: pu.paths.Primary}, now)
	}
	request.Urgent = urgent
	var msg wire.LaneMessage = request
	if !pu.paths.Peer.Seen.IsValid() { // so it knows no OpenPaths
		msg = &wire.Punch{Ports: request.Ports}
	}
	copies := 1
	if pu.firstWorking(now) == nil {
		copies = punchCopies
	}
	for range copies {
		pu.tell(msg, now)
	}
}

// punch opens some routes in our NAT or firewall, and shows them to the peer.
func (pu *puncher) punch(routes []plane.Path, now mono.Time) {
	for _, route := range routes {
		pu.send(route, &wire.Probe{Cost: pu.paths.OwnCost(route)}, 0, now) // ID 0 is not echoed
	}
}

// heardPunch opens the paths from the ports that a Punch names. If it names none, it keeps open the one that it came by.
func (pu *puncher) heardPunch(msg *wire.Punch, from plane.Path, now mono.Time) {
	if len(msg.Ports) == 0 {
		pu.punch([]plane.Path{from}, now)
	} else {
		pu.openPaths(&wire.OpenPaths{Pool: uint8(min(batchLanes+len(msg.Ports), candidates.MaxLearnt)), Ports: msg.Ports}, now)
	}
}

func (pu *puncher) openPaths(msg *wire.OpenPaths, now mono.Time) {
	if pu.paths.NeedsScan(now) {
		pu.raise(Event{Kind: EventScanNear, Path: pu.paths.Primary}, now)
	}
	if routes := pu.paths.Grant(msg, now); pu.host.Budget.Spend(path.Handshake, len(routes), 0, now) {
		pu.punch(routes, now)
	}
}

// waysIn returns how many more paths the last wide round of an unanswered search opens, if lanes lead through our NAT.
// The peer can answer only on a path that it has heard, so one must work in both directions, which takes more tries.
func (pu *puncher) waysIn() int {
	if pu.paths.OwnNAT == wire.NoNAT || len(pu.lanes) == 1 || !pu.manager.Unanswered() || !pu.manager.Failover().LastWideRound() {
		return 0
	}
	return 2 * batchLanes
}

// widening returns how many more paths each of the last two wide rounds of such a search opens, where our NAT has room.
func (pu *puncher) widening(now mono.Time) int {
	if !pu.manager.Unanswered() || !pu.manager.Failover().Widest() {
		return 0
	}
	return pu.paths.Widening(now)
}

// seekersPaths returns, for a round of n, the paths that the peer's own search has opened in its NAT or firewall, if that keeps ports,
// and how many others the round is to have. A request would name them, but needs a path that works. A peer that is not searching has
// opened none, and may be paused. So without a sign that it is, only a few are tried, and only if it is behind a NAT.
func (pu *puncher) seekersPaths(n int, now mono.Time) (paths []*path.Path, others int) {
	switch seeking, round := max(pu.senderWatch.listener.Sought, pu.manager.Urged), pu.manager.Failover().Rounds; {
	case !pu.manager.Unanswered() || pu.fixed():
	case now.Sub(seeking) < giveUp && pu.manager.SilentSince(seeking): // a peer that has heard us since has stopped
		return pu.toSearchPorts(0, candidates.MaxSearchPorts), n
	case round >= unsoughtRound && pu.peerIsTranslated():
		first := (round - unsoughtRound) * unsoughtPorts
		if now.Sub(pu.manager.Failover().Began) >= briefPause { // the rounds are now rare, and too narrow to share
			return pu.toSearchPorts(first, unsoughtPorts), n
		}
		paths = pu.toSearchPorts(first, min(unsoughtPorts, (n+round%2)/2))
	}
	return paths, n - len(paths)
}

// urged takes a probe by which the peer says that it hears nothing. Its search has opened more of the ports that its Hello
// names than we have heard from, if its NAT keeps them, and our next round may be over a second away.
func (pu *puncher) urged(now mono.Time) {
	if pu.paths.Peer.NAT == wire.KeepsPorts && pu.manager.Unanswered() && now.Sub(pu.manager.Urged) >= pu.pto() {
		for _, p := range pu.toSearchPorts(0, candidates.MaxSearchPorts) {
			pu.manager.Opened(p)
		}
	}
	pu.manager.Urged = now
}

// toSearchPorts returns up to n free paths to the ports that the peer's Hello names, in turn from the first given.
func (pu *puncher) toSearchPorts(first, n int) (paths []*path.Path) {
	ports := pu.greeting.peer.SearchPorts
	for i := 0; i < len(ports) && len(paths) < n; i++ {
		if p := pu.paths.Get(pu.paths.ToPort(ports[(first+i)%len(ports)]), &pu.base().RTT); !p.InUse && !slices.Contains(paths, p) {
			paths = append(paths, p)
		}
	}
	return paths
}

// peerIsTranslated reports whether the peer has a private address, and is reached at another that it does not offer.
func (pu *puncher) peerIsTranslated() bool {
	return !pu.paths.Pairs[0].Offered && slices.ContainsFunc(pu.host.Remotes(pu.tunnel.Tunnel), func(remote netip.AddrPort) bool {
		return underlay.Private(remote.Addr()) && remote.Addr() != pu.paths.Primary.Addr.Addr()
	})
}
