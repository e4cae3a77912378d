package lanes

import (
	"cmp"
	"net/netip"
	"slices"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// pairChooser keeps the lanes on the cheapest pairs of addresses that work.
type pairChooser struct {
	*env
	mtuSearch *mtuSearch
	prover    *prover

	// drawn is those that the scheduler's candidates come from. redrawn says that one has come back, and no train has left since.
	drawn   []*candidates.Pair
	redrawn bool
	// lossySince is when the record first called the base's link lossy, or 0.
	lossySince mono.Time
}

// costLimit returns what a lane's path may cost. A search that has not moved the base in time may take any.
func (pc *pairChooser) costLimit(now mono.Time) int {
	if since := pc.manager.ProbedSince(pc.base()); since != 0 && pc.base().MayHaveFailed(now) && now.Sub(since) >= max(pc.timeout(), backupDelay) {
		return candidates.AnyCost
	}
	return pc.baseCost()
}

// baseCost is the limit for a path that is taken by choice.
func (pc *pairChooser) baseCost() int {
	return min(pc.paths.CostOf(pc.base().Route), candidates.AnyCost)
}

func (pc *pairChooser) affordable(p *path.Path, now mono.Time) bool {
	return pc.within(pc.costLimit(now), p.Route)
}

func (pc *pairChooser) within(limit int, route plane.Path) bool {
	return pc.paths.CostOf(route) <= limit && (limit == candidates.AnyCost || !pc.leftForLoss(route))
}

// leftForLoss reports whether the base is on a backup because a route's link was lossy. No lane takes that link before the base is back.
func (pc *pairChooser) leftForLoss(route plane.Path) bool {
	return pc.cheaper(route) && pc.record.Link(route).Fault == path.Lossy
}

// onLossyLink reports whether the base's link loses too much, with no queue to explain it. Each of its paths is then only as bad as the others.
// Data must be lost too, as a filter that admits few ports drops only the probes from the rest.
func (pc *pairChooser) onLossyLink(now mono.Time) bool {
	if !pc.record.LinkIsLossy(pc.base().Route, now) {
		pc.lossySince = 0
		return false
	}
	pc.lossySince = cmp.Or(pc.lossySince, now)
	loses := func(l *lane) bool { return l.path != nil && l.loss() > path.FairLoss/2 }
	queued := func(l *lane) bool {
		return l.path != nil && (l.path.RTT.Queued() || l.isNewlyLoaded(now) && now.Sub(pc.lossySince) < slowStartLoss)
	}
	return slices.ContainsFunc(pc.lanes, loses) && !slices.ContainsFunc(pc.lanes, queued)
}

// usablePairs returns those that lanes may take within a limit of cost.
func (pc *pairChooser) usablePairs(limit int, now mono.Time) []*candidates.Pair {
	used := pc.paths.PairOf(pc.base().Route)
	return slices.DeleteFunc(pc.paths.Open(limit, now), func(pr *candidates.Pair) bool {
		return pr != used && limit != candidates.AnyCost && pc.leftForLoss(pr.Route)
	})
}

func (pc *pairChooser) refreshPairs(now mono.Time) {
	pc.paths.Refresh(func() []netip.AddrPort { return pc.host.Remotes(pc.tunnel.Tunnel) }, now)
}

// obeyRoutes takes the lanes off the paths that are no longer allowed, or that have
// begun to follow the kernel onto another link since old. It reports whether there is work for a step.
func (pc *pairChooser) obeyRoutes(old *uplink.Set, now mono.Time) bool {
	ps, moved := pc.paths, pc.paths.Primary != pc.tunnel.Path()
	pc.followPrimary(now)
	wrong := func(route plane.Path) bool {
		listening := ps.Listening(route)
		return ps.Forbidden(route) || route != ps.Primary && pc.host.Links.Strays(listening) && !old.Strays(listening) && pc.host.Links.Held(listening) != listening
	}
	for number, route := range pc.record.Lanes {
		if route.Addr.IsValid() && pc.tunnel.Primary() && wrong(route) {
			pc.record.Assign(number, plane.Path{})
		}
	}
	for _, l := range slices.Backward(pc.lanes) {
		if l.path == nil || !wrong(l.path.Route) {
			continue
		}
		var to *path.Path
		if l.number == 0 {
			to = ps.Get(pc.replacement(l.path.Route), &l.path.RTT)
		}
		pc.migrate(l, to, reasonRerouted, l.path.RTT.PTO(), now)
		moved = true
	}
	if moved {
		pc.forgetPaths()
	}
	if !ps.Permitted(pc.base().Route) {
		pc.base().MarkPotentiallyFailed() // so that a search looks for another pair
		return true
	}
	return moved
}

// replacement returns where the base goes from a route that it must leave. That is the primary path, unless a failover
// has left the next hop which that is held to, and the kernel's choice costs no more.
func (pc *pairChooser) replacement(left plane.Path) plane.Path {
	links, primary, unheld := pc.host.Links, pc.paths.Primary, pc.paths.Primary
	unheld.Link = 0
	if candidates.SamePair(left, primary) && left.Link != 0 && left.Link != primary.Link && !links.Strays(unheld) && links.Cost(unheld) <= links.Cost(primary) {
		return unheld
	}
	return primary
}

const reasonRerouted = "the links or routes changed"

// reviewHops leaves next hops to the kernel, which follows a change of routes at once, unless a search has had to look beyond its choice.
func (pc *pairChooser) reviewHops() {
	base := pc.base().Route
	pc.paths.ByBackups = pc.paths.Surcharge(base) > 0
	pc.paths.ByHops = pc.paths.ByBackups || pc.manager.Failover().Rounds > 1 || base.Link != 0 && pc.paths.Hops(base) != nil
}

// prepareDraw brings up to date the pairs of addresses, and the next hops, that new paths are drawn from.
func (pc *pairChooser) prepareDraw(now mono.Time) {
	pc.refreshPairs(now)
	pc.reviewHops()
}

// reviewPairs keeps a tunnel on the cheapest pairs of addresses that work. Failover finds a way off a
// dead link like any other path. This finds the way back, and needs no timer: it matters only while data moves.
func (pc *pairChooser) reviewPairs(moving bool, now mono.Time) {
	ps := pc.paths
	if moving || ps.OwnOffer == nil {
		pc.refreshPairs(now)
	}
	onBackupHop := slices.ContainsFunc(pc.lanes, func(l *lane) bool { return l.path != nil && ps.Surcharge(l.path.Route) > 0 })
	lossy := moving && pc.onLossyLink(now)
	if len(ps.Pairs) == 1 && len(pc.drawn) <= 1 && ps.PairOf(pc.base().Route) != nil && !onBackupHop && !lossy || !pc.tunnel.Primary() {
		return
	}
	if moving && (lossy || !pc.base().MayHaveFailed(now)) {
		pc.retryPairs(lossy, now)
	}
	if pc.base().MayHaveFailed(now) {
		return
	}
	for _, l := range pc.lanes[1:] {
		if l.working(now) && !pc.affordable(l.path, now) {
			pc.migrate(l, nil, reasonCheaper, l.drain(), now)
			pc.manager.Reassign()
		}
	}
	if onBackupHop && pc.scheduler != nil {
		pc.scheduler.Prune(func(p *path.Path) bool { return !pc.affordable(p, now) })
	}
	// Candidates are drawn afresh for a pair that has come back, as its old ones are held down or gone.
	if open := pc.usablePairs(pc.baseCost(), now); !slices.Equal(open, pc.drawn) {
		grew := slices.ContainsFunc(open, func(pr *candidates.Pair) bool { return !slices.Contains(pc.drawn, pr) })
		if pc.drawn = open; pc.scheduler != nil {
			pc.scheduler.Prune(func(p *path.Path) bool { return grew || !slices.Contains(open, ps.PairOf(p.Route)) })
			pc.scheduler.Changed(now)
			pc.redrawn = pc.redrawn || grew
		}
	}
	// The primary path is what a lighthouse hands out, and what keeps a NAT open.
	primary, used := ps.Pairs[0], ps.PairOf(pc.base().Route)
	if used != nil && used != primary && used.Answering() && (primary.Silent(now) || ps.Cost(primary) > ps.Cost(used)) {
		pc.raise(Event{Kind: EventMigrate, Path: used.Route}, now)
	} else if used == primary && ps.Surcharge(ps.Primary) > 0 && ps.Surcharge(pc.base().Route) == 0 {
		pc.raise(Event{Kind: EventMigrate, Path: pc.host.Links.ByBestHop(ps.Primary)}, now)
	}
}

// onCheapestPair reports whether the base has no better pair of addresses to return to.
func (pc *pairChooser) onCheapestPair() bool {
	cost := pc.paths.CostOf(pc.base().Route)
	return !slices.ContainsFunc(pc.paths.Pairs, func(pr *candidates.Pair) bool { return pc.paths.Cost(pr) < cost })
}

// retryPairs probes the pairs that would be used if they answered, and moves the base to one that is cheaper, or to any that is better than a lossy link.
func (pc *pairChooser) retryPairs(lossy bool, now mono.Time) {
	ps, base := pc.paths, pc.lanes[0]
	for _, pr := range ps.Pairs {
		gain := ps.CostOf(base.path.Route) - ps.Cost(pr)
		mayMove := gain > 0 || lossy && ps.Cost(pr) <= candidates.AnyCost
		if !mayMove && (gain < 0 || !pr.Silent(now) || !pc.demand.heavy) {
			pr.Trials = nil
			continue
		}
		if mayMove && pc.moveTo(pr, lossy, now) {
			return
		}
		if now < pr.Retry.At {
			continue
		}
		switch {
		case pr.Proved:
			pr.Retry.Forgive(maxRetry, now)
			pr.Retry.Fail(nil, 2*pc.pto(), pairRetry, now)
		case pc.record.HasAnswered(pr.Route): // so it is no stranger's
			pr.Retry.At = now.Add(pairRetry)
		default:
			pr.Retry.Fail(nil, pairRetry, unprovedRetry, now)
		}
		pr.Tried = now
		if pr.Trials = nil; gain > 0 || pr != ps.PairOf(base.path.Route) || pr.Silent(now) {
			pr.Trials = ps.Next([]*candidates.Pair{pr}, candidates.PairTrials, &base.path.RTT, func(p *path.Path) bool { p.Reset(); return ps.Surcharge(p.Route) == 0 })
		}
		if primary := ps.Get(pc.host.Links.ByBestHop(ps.Primary), &base.path.RTT); pr == ps.Pairs[0] && gain > 0 { // it is never drawn, and an ACL may admit no other
			primary.Reset()
			pr.Trials = append(pr.Trials, primary)
		}
		pr.Trials = append(pr.Trials, pc.betterBackups(pr, lossy)...)
		if pc.host.Budget.Spend(path.Handshake, len(pr.Trials), 0, now) {
			for _, p := range pr.Trials {
				pc.probe(p, wire.Probe{}, 0, now)
			}
		}
	}
}

// betterBackups returns a fresh path by each of a pair's backup next hops that costs less than the base's, or by any if the base's link is lossy.
func (pc *pairChooser) betterBackups(pr *candidates.Pair, lossy bool) (paths []*path.Path) {
	ps := pc.paths
	for _, route := range pr.Route.ByOtherHops(pc.host.Links.Hops(pr.Route, true)) {
		if ps.Surcharge(route) == 0 || !pc.mayImprove(route, lossy) {
			continue
		}
		if p := ps.Get(route, &pc.base().RTT); !p.InUse {
			p.Reset()
			paths = append(paths, p)
		}
	}
	return paths
}

func (pc *pairChooser) betterBackup(route plane.Path) bool {
	return pc.paths.Surcharge(route) > 0 && pc.cheaper(route)
}

func (pc *pairChooser) cheaper(route plane.Path) bool {
	return pc.paths.CostOf(route) < pc.paths.CostOf(pc.base().Route)
}

// mayImprove reports whether a route's link may be better than the base's, which may be lossy.
func (pc *pairChooser) mayImprove(route plane.Path, lossy bool) bool {
	return pc.cheaper(route) || lossy && !path.SameLink(route, pc.base().Route)
}

// compareLink compares the loss on a path's link with what the base's calls for. A cheaper link need only be as good.
func (pc *pairChooser) compareLink(p *path.Path, now mono.Time) path.Comparison {
	if pc.cheaper(p.Route) {
		return pc.record.CompareLinks(p.Route, pc.base().Route, now)
	}
	return pc.record.CompareWithLossy(p.Route, pc.base().Route, now)
}

// moveTo moves the base to one of a pair's trials once that is proved, and reports whether it has.
// Trials never end, so a lossy link would pass a proof by luck. The record of the link must decide too.
func (pc *pairChooser) moveTo(pr *candidates.Pair, lossy bool, now mono.Time) bool {
	stable := slices.DeleteFunc(slices.Clone(pr.Trials), func(p *path.Path) bool { return !p.Stable(now) || p.InUse || !pc.mayImprove(p.Route, lossy) })
	wide := slices.DeleteFunc(slices.Clone(stable), (*path.Path).LosingLong)
	proved := func(p *path.Path) bool {
		return p.Validated >= pr.Tried && p.Proved(now) && pc.compareLink(p, now) == path.AsGood
	}
	if i := slices.IndexFunc(wide, proved); i >= 0 {
		why := reasonCheaper
		if !pc.cheaper(wide[i].Route) {
			why = reasonLossy
			pc.record.LeaveLink(pc.base().Route, path.Lossy, now)
		}
		pr.Narrow = 0
		pc.migrate(pc.lanes[0], wide[i], why, pc.lanes[0].drain(), now)
		pc.host.stats.Searches++
		return true
	}
	for _, p := range wide {
		if pc.cheaper(p.Route) {
			pc.prover.prove(p, path.Handshake, now)
		} else if pc.compareLink(p, now) != path.Worse { // a backup may be metered
			pc.prover.proveAt(p, path.ProofRun, pc.sizeOn(p), path.Handshake, now) // as packets that are cut do better than lost ones
		}
	}
	stable = slices.DeleteFunc(stable, func(p *path.Path) bool { return !p.AnsweredRun(path.ProofRun) || !pc.cheaper(p.Route) }) // which may lose probes of any size
	if len(stable) == 0 || len(wide) > 0 {
		return false
	}
	// One narrow path says nothing of the link, and measuring it would narrow the whole tunnel. A NAT may let only one trial of a round through.
	if pr.Trials, pr.Narrow = nil, pr.Narrow+len(stable); pr.Narrow >= candidates.PairTrials {
		pr.Narrow = 0
		pc.mtuSearch.searchMTU(stable[0], now)
	}
	return false
}

// The values of PairStatus.State.
const (
	PairUsed   = "in use"
	PairSpare  = "spare"
	PairBackup = "backup"
	PairSilent = "no answer"
)

// PairStatus describes one of our addresses and one of the peer's.
type PairStatus struct {
	Route plane.Path
	State string
}

func (pc *pairChooser) pairStatus(now mono.Time) (pairs []PairStatus) {
	for _, pr := range pc.paths.Pairs {
		state := PairSpare
		switch {
		case pc.fixed():
			return nil
		case slices.ContainsFunc(pc.lanes, func(l *lane) bool { return l.working(now) && candidates.SamePair(l.path.Route, pr.Route) }):
			state = PairUsed
		case pr.Silent(now):
			state = PairSilent
		case pc.paths.Cost(pr) > pc.costLimit(now):
			state = PairBackup
		}
		pairs = append(pairs, PairStatus{pr.Route, state})
	}
	return pairs
}
