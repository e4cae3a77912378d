package lanes

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// failover is a link's search for paths: in place of those in trouble, and for lanes that have none.
type failover struct {
	repair, furnish path.Search
	// tried is the paths that those searches have probed.
	tried []*path.Path
	// resume is the routes that the lanes had when they were last closed. Which share a path changes only with routing.
	resume []plane.Path
	// left is the silent paths that lanes have left, until each is known to be dead or only slow.
	left []leftPath
	// suspicions spaces out the tests that lost data calls for.
	suspicions path.Backoff

	// failed is when a path last failed, which made all validations stale.
	failed           mono.Time
	punched, obliged mono.Time // when we last sent a Punch, and acted on one
}

type leftPath struct {
	*path.Path
	move *Move
	// silent is since when it has not answered. It is probed once more at ask, and judged at judge.
	silent, ask, judge mono.Time
}

func (f *failover) forget() { f.repair, f.furnish, f.tried = path.Search{}, path.Search{}, nil }

// check looks at a lane once a tick. Its own data may be what fills the path, so loss only calls for probes, which tell.
func (k *link) check(l *lane, now mono.Time) {
	p := l.path
	if sent := l.Sent(); sent.Datagrams >= k.host.RekeyPackets || sent.Bytes >= plane.RekeyBytes {
		k.steer(l, p, reasonRekey, l.drain(), now)
		k.host.stats.Rekeys++
	}
	l.await(now)
	lossier := func(other *lane) bool { return other.recentLost > l.recentLost && other.loss() > l.loss() }
	if f := &k.failover; l.dropped && l.loss() > path.FairLoss && now >= f.suspicions.At && !slices.ContainsFunc(k.lanes, lossier) {
		f.suspicions.Forgive(slowInterval, now)
		f.suspicions.Fail(k.host.Rand, path.ReportInterval, slowInterval/2, now)
		p.Suspect()
	}
	long := p.LosingLong() || l.dropped && now.Sub(p.Validated) > path.MaxAckDelay && now.Sub(p.LongSent) > slowInterval
	l.dropped = false
	k.busy = k.busy || l.outstanding() > 0 || long || p.Suspected()
	if p.Unsure(now) || !k.tunnel.Primary() {
		return
	}
	if long = long && k.validate(p, path.Handshake, now); long || p.Suspected() && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
		k.probe(p, wire.Probe{}, 0, now)
	}
}

// validate sends a full-size probe, unless one is on its way, and reports whether it did.
func (k *link) validate(p *path.Path, why path.Priority, now mono.Time) bool {
	if p.Validating(now) || !k.host.Budget.Spend(why, 1, k.mtu.size(), now) {
		return false
	}
	k.probe(p, wire.Probe{}, k.mtu.size(), now)
	return true
}

// mend keeps every lane on a path that works, and returns when it is next due.
func (k *link) mend(now mono.Time) mono.Time {
	// A replaced tunnel is mended only while the peer still sends data on it. The peer has often restarted, and
	// then no path answers: when a whole site has, searching for one would starve the new tunnels.
	if !k.tunnel.Primary() && now.Sub(k.tunnel.Activity().DataHeard) > k.pto() {
		for _, l := range k.lanes {
			if l.unsure(now) {
				l.path.Reset()
				l.settle(l.Sent().Datagrams)
			}
		}
		return mono.Never
	}
	next := min(k.sizeMTU(now), k.repair(now), k.furnish(now), k.confirm(now))
	for _, l := range k.lanes {
		if l.path != nil {
			next = min(next, l.path.Deadline())
		}
	}
	if f := &k.failover; f.repair.Rounds+f.furnish.Rounds == 0 && f.tried != nil {
		f.tried = nil
		// A hub would otherwise keep all that a search has tried, for every peer. Only hold-downs are worth that.
		if k.scheduler == nil {
			k.paths.forget(func(p *path.Path) bool {
				_, failed := p.Fault()
				return p.Route != k.paths.home && (failed == 0 || p.Answered == 0)
			})
		}
	}
	return next
}

// troubled returns the lanes whose paths call for a search, and whether any has yet to be probed.
func (k *link) troubled(now mono.Time) (lanes []*lane, fresh bool) {
	for _, l := range k.lanes {
		if l.path == nil {
			continue
		}
		switch {
		case l.unsure(now):
			lanes, fresh = append(lanes, l), fresh || l.probed == 0
		case l.probed != 0:
			// A probe has got through, so what was out before it and is still unreported was lost.
			if l.probed = 0; l.settled < l.doubted {
				l.recentSent, l.recentLost = l.recentSent+1, l.recentLost+1
				l.settled, l.markedAt, l.dropped = l.doubted, 0, true
				k.stir(now)
			}
		}
	}
	return lanes, fresh
}

// repair probes the paths in trouble beside others, and moves the lanes off those that fail.
func (k *link) repair(now mono.Time) mono.Time {
	search := &k.failover.repair
	k.replaceFailed(now)
	lanes, fresh := k.troubled(now)
	if len(lanes) == 0 || fresh && k.probes.Answered >= search.Began {
		*search = path.Search{}
	}
	if len(lanes) == 0 {
		return mono.Never
	}
	if search.Exhausted() && now >= search.Due(k.patience()) && now.Sub(k.tunnel.Activity().DataSpoke) > giveUp {
		for _, l := range lanes { // the next packet will raise it again
			l.path.Reset()
			l.settle(l.Sent().Datagrams)
		}
		return now
	}
	if round, ok := search.Step(k.patience(), now); ok {
		k.repairRound(lanes, round, now)
	}
	return search.Due(k.patience())
}

func (k *link) repairRound(lanes []*lane, round path.Round, now mono.Time) {
	search := &k.failover.repair
	silent := k.probes.Answered < search.Began
	if silent && search.Rounds > 1 { // one answer is enough to start from
		lanes = lanes[:1]
	}
	// Each probe also repeats what we have heard, in case the peer too is looking for a path.
	// Only data makes it urgent, or two hosts' doubts would keep each other going.
	urgent := silent && search.Rounds > 1 && lanes[0].outstanding() > 0
	msg := wire.Probe{Urgent: urgent, Report: &wire.Report{Sent: int64(now), Echoes: k.echoes.latest(probeEchoes)}}
	if k.host.Budget.Spend(path.Failover, path.OwnProbes*len(lanes), 0, now) {
		for _, l := range lanes {
			if l.probed == 0 {
				l.probed, l.doubted = now, l.Sent().Datagrams
			}
			for range path.OwnProbes {
				k.probe(l.path, msg, 0, now)
			}
		}
	}
	others := k.candidates(round.Others+len(lanes)+len(k.openPairs(now))-2, now)
	if home := k.paths.get(k.paths.home, &k.base().RTT); !home.InUse && k.affordable(home, now) {
		others = append(others, home) // which also shows the peer our address
	}
	k.try(others, msg, 0, round.Priority, now)
	if search.Rounds > 1 {
		k.widen(search, round, now)
	}
	if round.Overdue && silent {
		k.host.Suspect(k.tunnel, now)
	}
}

// candidates returns paths to try. Those that are held down come only if there are no others.
func (k *link) candidates(n int, now mono.Time) []*path.Path {
	pairs := k.openPairs(now)
	found := k.paths.next(pairs, n, &k.base().RTT, func(p *path.Path) bool { return p.State(now) != path.Failed })
	if len(found) == 0 {
		found = k.paths.next(pairs, n, &k.base().RTT, func(p *path.Path) bool { p.Reset(); return true })
	}
	return found
}

func (k *link) try(paths []*path.Path, msg wire.Probe, size int, why path.Priority, now mono.Time) {
	f := &k.failover
	for _, p := range paths {
		if !k.host.Budget.Spend(why, 1, size, now) {
			return
		}
		if k.probe(p, msg, size, now); !slices.Contains(f.tried, p) {
			f.tried = append(f.tried[max(0, len(f.tried)-maxKnownPaths+1):], p)
		}
	}
}

// widen goes with each round after a search's first. It allows for what other ports alone cannot mend: a NAT or firewall, and a narrow network.
func (k *link) widen(search *path.Search, round path.Round, now mono.Time) {
	f := &k.failover
	// A lane that works shows whether the peer is answering at all, and at full size.
	if i := slices.IndexFunc(k.lanes, func(l *lane) bool { return l.working(now) }); i >= 0 && k.mtu.passed < search.Began {
		if k.probe(k.lanes[i].path, wire.Probe{}, 0, now); k.probes.Answered >= search.Began {
			k.validate(k.lanes[i].path, round.Priority, now)
		}
	}
	if k.probes.Answered < search.Began {
		return
	}
	if k.mtu.passed < search.Began && round.Overdue {
		k.searchMTU(k.base(), now)
	}
	if !k.paths.walled() || now.Sub(f.punched) < slowInterval/2 {
		return
	}
	// Our probes have just opened our side for these.
	punch := &wire.Punch{}
	for _, p := range slices.Backward(f.tried) {
		if p.Answered == 0 && p.Route.Port != 0 && len(punch.Ports) < maxLearnt/2 {
			punch.Ports = append(punch.Ports, k.host.Ports[p.Route.Port])
		}
	}
	f.punched = now
	k.tell(punch, now)
}

func (k *link) heardPunch(msg *wire.Punch, now mono.Time) {
	if k.relayed() || now.Sub(k.failover.obliged) < slowInterval/4 {
		return
	}
	k.failover.obliged = now
	for _, port := range msg.Ports[:min(len(msg.Ports), maxLearnt/2)] {
		if !k.host.Budget.Spend(path.Handshake, 2, 0, now) {
			return
		}
		route := k.paths.home
		route.Port, route.Addr = 0, netip.AddrPortFrom(route.Addr.Addr(), port)
		probe := &wire.Probe{Cost: uint8(k.host.Links.Cost(route.Local))} // ID 0 is not echoed
		k.send(route, probe, 0, now)
		k.send(k.paths.nextPoolRoute(), probe, 0, now)
	}
}

// spares returns the paths that a search has tried and found free and validated since a time.
func (k *link) spares(since mono.Time, now mono.Time) (found []*path.Path) {
	for _, p := range k.failover.tried {
		if !p.InUse && p.Validated >= since && p.State(now) == path.Active && k.affordable(p, now) {
			found = append(found, p)
		}
	}
	return found
}

// prospect validates paths that have answered during a search, until n are spare or about to be. Each round
// tries one more than the last.
func (k *link) prospect(n int, search *path.Search, now mono.Time) {
	since, why := search.Began, path.Handshake
	if search.Rounds == 0 {
		return
	} else if search == &k.failover.repair && search.Narrow() {
		why = path.Failover
	}
	n += search.Rounds - 1
	var untried []*path.Path
	for _, p := range k.failover.tried {
		switch {
		case p.InUse || p.Answered < since || p.State(now) != path.Active || !k.affordable(p, now):
		case p.Validated >= since || p.LongSent >= search.Last:
			n--
		case p.LongSent < since:
			untried = append(untried, p)
		}
	}
	for _, p := range untried[:min(max(n, 0), len(untried))] {
		k.validate(p, why, now)
	}
}

// replaceFailed moves lanes off failed paths, the base first. With no spare, a lane leaves its flows to those that work.
func (k *link) replaceFailed(now mono.Time) {
	f := &k.failover
	failed := slices.DeleteFunc(slices.Clone(k.lanes), func(l *lane) bool { return l.probed == 0 || l.path.State(now) != path.Failed })
	if len(failed) == 0 {
		return
	}
	// The only link that still answers may be a narrow one.
	narrow := func(p *path.Path) bool { return min(p.Answered, p.LongSent) >= f.repair.Began && !p.Validating(now) }
	if i := slices.IndexFunc(f.tried, narrow); i >= 0 && k.mtu.passed < f.repair.Began {
		k.searchMTU(f.tried[i], now)
	}
	k.prospect(len(failed), &f.repair, now)
	for _, l := range failed {
		spares := slices.DeleteFunc(k.spares(f.repair.Began, now), func(p *path.Path) bool { return p.Route == k.paths.home && l.number != 0 })
		switch fault, _ := l.path.Fault(); {
		case len(spares) > 0:
			k.leave(l, spares[0], now)
		case fault == path.Narrow:
			k.searchMTU(l.path, now)
		case l.number != 0 && fault == path.Silent && k.lanes[0].working(now) && now.Sub(l.probed) > path.MaxPTO:
			k.leave(l, nil, now)
		case fault == path.Lossy && f.repair.Exhausted() || k.relayed():
			l.path.Reset()
		}
	}
}

// leave takes a lane off its failed path.
func (k *link) leave(l *lane, to *path.Path, now mono.Time) {
	f, from, silent := &k.failover, l.path, l.probed
	fault, _ := from.Fault()
	onward := k.base()
	if to != nil {
		onward = to
	}
	l.Resend(onward.Route, uint64(l.acked), now)
	// The path may only have a sudden queue. The more its delay has varied, the longer its last packets are waited for.
	move := k.steer(l, to, string(fault), min(4*from.RTT.Variation, path.MaxAckDelay), now)
	if fault == path.Silent && move != nil {
		f.left = append(f.left, leftPath{from, move, silent, now.Add(path.MaxPTO / 2), now.Add(path.MaxPTO)})
	} else {
		k.host.stats.Searches++
		f.suspicions.At = now
		if to != nil && fault == path.Lossy {
			to.Suspect()
		}
	}
	// Idle lanes may be on the same path, and a flow that is backing off would pay for each with a doubled wait.
	for _, other := range k.lanes {
		if other.path != nil && other.outstanding() == 0 && other.path.Answered < silent {
			other.path.Doubt()
		}
	}
	if f.failed, f.furnish = now, (path.Search{}); k.scheduler != nil {
		k.scheduler.Changed(now)
	}
}

// confirm counts a move off a silent path as a failover only if the path stays silent, and returns when it is next due.
func (k *link) confirm(now mono.Time) mono.Time {
	f, next := &k.failover, mono.Never
	for i := range f.left {
		if p := &f.left[i]; now >= p.ask {
			p.ask = mono.Never
			if p.Answered < p.silent && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
				k.probe(p.Path, wire.Probe{}, 0, now)
			}
		}
	}
	f.left = slices.DeleteFunc(f.left, func(p leftPath) bool {
		switch {
		case p.Answered >= p.silent:
			k.host.stats.Searches++
		case now >= p.judge:
			p.move.Reason = ReasonDead
			k.host.stats.Failovers++
			k.host.Log.Info("lane moved", "peer", k.name, "lane", p.move.Lane, "from", p.move.From, "to", p.move.To, "reason", ReasonDead)
			k.host.PathFailed(now)
		default:
			next = min(next, p.ask, p.judge)
			return false
		}
		return true
	})
	return next
}

// furnish finds paths for the lanes that have none, and for those still being opened. It returns when it is next due.
func (k *link) furnish(now mono.Time) mono.Time {
	f, search := &k.failover, &k.failover.furnish
	need := k.greeting.wanted()
	if search.Rounds > 0 {
		spares := slices.DeleteFunc(k.spares(search.Began, now), func(p *path.Path) bool { return p.Route == k.paths.home })
		for _, l := range k.lanes {
			if l.path == nil && len(spares) > 0 {
				k.steer(l, spares[0], "", 0, now)
				spares = spares[1:]
			}
		}
	}
	for _, l := range k.lanes[1:] {
		if l.path != nil {
			need--
		}
	}
	if need <= 0 || k.relayed() {
		*search = path.Search{}
		return mono.Never
	}
	k.prospect(need, search, now)
	if need -= len(k.spares(max(search.Began, 1), now)); need <= 0 && search.Rounds > 0 {
		return mono.Never
	}
	round, ok := search.Step(k.openingPatience(), now)
	switch {
	case !ok:
	case search.Rounds == 1: // nothing is known against these, so they skip the small probe
		var paths []*path.Path
		for _, route := range f.resume {
			paths = append(paths, k.paths.get(route, &k.base().RTT))
		}
		f.resume = nil
		k.try(append(paths, k.candidates(max(need, 0)+1-len(paths), now)...), wire.Probe{}, k.mtu.size(), path.Handshake, now)
	default:
		k.try(k.candidates(round.Others+need, now), wire.Probe{}, 0, path.Handshake, now)
		k.widen(search, round, now)
	}
	return search.Due(k.openingPatience())
}

// openingPatience returns how long to wait for what opens lanes. Those that no flow waits for can leave a busy peer in peace.
func (k *link) openingPatience() time.Duration {
	if k.demand.heavy {
		return k.patience()
	}
	return max(k.patience(), path.MaxPTO/2)
}
