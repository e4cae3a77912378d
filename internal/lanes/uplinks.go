package lanes

import (
	"net/netip"
	"slices"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// costLimit returns what a lane's path may cost, which is as much as the base's. A search
// that has not moved the base within a timeout may take any.
func (k *driver) costLimit(now mono.Time) int {
	if since := k.manager.ProbedSince(k.base()); since != 0 && k.base().MayHaveFailed(now) && now.Sub(since) >= k.timeout() {
		return candidates.AnyCost
	}
	return min(k.paths.CostOf(k.base().Route), candidates.AnyCost)
}

func (k *driver) affordable(p *path.Path, now mono.Time) bool {
	limit := k.costLimit(now)
	return k.paths.CostOf(p.Route) <= limit && (limit == candidates.AnyCost || !k.leftForLoss(p.Route))
}

// leftForLoss reports whether the base is on a backup because a route's link was lossy. No lane takes that link before the base is back.
func (k *driver) leftForLoss(route plane.Path) bool {
	return k.cheaper(route) && k.record.Link(route).Fault == path.Lossy
}

// onLossyLink reports whether the base's link loses too much, with no queue to explain it. Each of its paths is then only as bad as the others.
// Data must be lost too, as a filter that admits few ports drops only the probes from the rest.
func (k *driver) onLossyLink(now mono.Time) bool {
	loses := func(l *lane) bool { return l.path != nil && l.loss() > path.FairLoss/2 }
	queued := func(l *lane) bool { return l.path != nil && l.path.RTT.Queued() }
	return k.record.LinkIsLossy(k.base().Route, now) && slices.ContainsFunc(k.lanes, loses) && !slices.ContainsFunc(k.lanes, queued)
}

// usablePairs returns those that lanes may take now.
func (k *driver) usablePairs(now mono.Time) []*candidates.Pair {
	limit, used := k.costLimit(now), k.paths.PairOf(k.base().Route)
	return slices.DeleteFunc(k.paths.Open(limit, now), func(pr *candidates.Pair) bool {
		return pr != used && limit != candidates.AnyCost && k.leftForLoss(pr.Route)
	})
}

func (k *driver) refreshPairs(now mono.Time) {
	k.paths.Refresh(func() []netip.AddrPort { return k.host.Remotes(k.tunnel) }, now)
}

// obeyRoutes takes the lanes off the paths that are no longer allowed, or that have
// begun to follow the kernel onto another link since old. It reports whether there is work for a step.
func (k *driver) obeyRoutes(old *uplink.Set, now mono.Time) bool {
	ps, moved := k.paths, k.paths.Primary != k.tunnel.Path()
	k.followPrimary(now)
	wrong := func(route plane.Path) bool {
		listening := ps.Listening(route)
		return ps.Forbidden(route) || route != ps.Primary && k.host.Links.Strays(listening) && !old.Strays(listening) && k.host.Links.Held(listening) != listening
	}
	for number, route := range k.record.Lanes {
		if route.Addr.IsValid() && k.tunnel.Primary() && wrong(route) {
			k.record.Assign(number, plane.Path{})
		}
	}
	for _, l := range slices.Backward(k.lanes) {
		if l.path == nil || !wrong(l.path.Route) {
			continue
		}
		var to *path.Path
		if l.number == 0 {
			to = ps.Get(k.replacement(l.path.Route), &l.path.RTT)
		}
		k.migrate(l, to, reasonRerouted, l.path.RTT.PTO(), now)
		moved = true
	}
	if moved {
		k.forgetPaths()
	}
	if !ps.Permitted(k.base().Route) {
		k.base().MarkPotentiallyFailed() // so that a search looks for another pair
		return true
	}
	return moved
}

// replacement returns where the base goes from a route that it must leave. That is the primary path, unless a failover
// has left the next hop which that is held to, and the kernel's choice costs no more.
func (k *driver) replacement(left plane.Path) plane.Path {
	links, primary, unheld := k.host.Links, k.paths.Primary, k.paths.Primary
	unheld.Link = 0
	if candidates.SamePair(left, primary) && left.Link != 0 && left.Link != primary.Link && !links.Strays(unheld) && links.Cost(unheld) <= links.Cost(primary) {
		return unheld
	}
	return primary
}

const reasonRerouted = "the links or routes changed"

// reviewHops leaves next hops to the kernel, which follows a change of routes at once, unless a search has had to look beyond its choice.
func (k *driver) reviewHops() {
	base := k.base().Route
	k.paths.ByBackups = k.paths.Surcharge(base) > 0
	k.paths.ByHops = k.paths.ByBackups || k.manager.Failover().Rounds > 1 || base.Link != 0 && k.paths.Hops(base) != nil
}

// openPairs returns the pairs of addresses that new paths are drawn from.
func (k *driver) openPairs(now mono.Time) []*candidates.Pair {
	k.refreshPairs(now)
	k.reviewHops()
	return k.usablePairs(now)
}

// reviewPairs keeps a tunnel on the cheapest pairs of addresses that work. Failover finds a way off a
// dead link like any other path. This finds the way back, and needs no timer: it matters only while data moves.
func (k *driver) reviewPairs(moving bool, now mono.Time) {
	ps := k.paths
	if moving || ps.OwnOffer == nil {
		k.refreshPairs(now)
	}
	onBackupHop := slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.path != nil && ps.Surcharge(l.path.Route) > 0 })
	lossy := moving && k.onLossyLink(now)
	if len(ps.Pairs) == 1 && len(k.drawn) <= 1 && ps.PairOf(k.base().Route) != nil && !onBackupHop && !lossy || !k.tunnel.Primary() {
		return
	}
	if moving && (lossy || !k.base().MayHaveFailed(now)) {
		k.retryPairs(lossy, now)
	}
	if k.base().MayHaveFailed(now) {
		return
	}
	for _, l := range k.lanes[1:] {
		if l.working(now) && !k.affordable(l.path, now) {
			k.migrate(l, nil, reasonCheaper, l.drain(), now)
			k.manager.Reassign()
		}
	}
	if onBackupHop && k.scheduler != nil {
		k.scheduler.Prune(func(p *path.Path) bool { return !k.affordable(p, now) })
	}
	// Candidates are drawn afresh for a pair that has come back, as its old ones are held down or gone.
	if open := k.usablePairs(now); !slices.Equal(open, k.drawn) {
		grew := slices.ContainsFunc(open, func(pr *candidates.Pair) bool { return !slices.Contains(k.drawn, pr) })
		if k.drawn = open; k.scheduler != nil {
			k.scheduler.Prune(func(p *path.Path) bool { return grew || !slices.Contains(open, ps.PairOf(p.Route)) })
			k.scheduler.Changed(now)
			k.survey.redrawn = k.survey.redrawn || grew
		}
	}
	// The primary path is what a lighthouse hands out, and what keeps a NAT open.
	primary, used := ps.Pairs[0], ps.PairOf(k.base().Route)
	if used != nil && used != primary && used.Answering() && (primary.Silent(now) || ps.Cost(primary) > ps.Cost(used)) {
		k.host.Rehome(k.tunnel, used.Route, now)
	} else if used == primary && ps.Surcharge(ps.Primary) > 0 && ps.Surcharge(k.base().Route) == 0 {
		k.host.Rehome(k.tunnel, k.host.Links.ByBestHop(ps.Primary), now)
	}
}

// onCheapestPair reports whether the base has no better pair of addresses to return to.
func (k *driver) onCheapestPair() bool {
	cost := k.paths.CostOf(k.base().Route)
	return !slices.ContainsFunc(k.paths.Pairs, func(pr *candidates.Pair) bool { return k.paths.Cost(pr) < cost })
}

// retryPairs probes the pairs that would be used if they answered, and moves the base to one that is cheaper, or to any that is better than a lossy link.
func (k *driver) retryPairs(lossy bool, now mono.Time) {
	ps, base := k.paths, k.lanes[0]
	for _, pr := range ps.Pairs {
		gain := ps.CostOf(base.path.Route) - ps.Cost(pr)
		mayMove := gain > 0 || lossy && ps.Cost(pr) <= candidates.AnyCost
		if !mayMove && (gain < 0 || !pr.Silent(now) || !k.demand.heavy) {
			pr.Trials = nil
			continue
		}
		if mayMove && k.moveTo(pr, lossy, now) {
			return
		}
		if now < pr.Retry.At {
			continue
		}
		switch {
		case pr.Proved:
			pr.Retry.Forgive(maxRetry, now)
			pr.Retry.Fail(nil, 2*k.pto(), pairRetry, now)
		case k.record.HasAnswered(pr.Route): // so it is no stranger's
			pr.Retry.At = now.Add(pairRetry)
		default:
			pr.Retry.Fail(nil, pairRetry, unprovedRetry, now)
		}
		pr.Tried = now
		if pr.Trials = nil; gain > 0 || pr != ps.PairOf(base.path.Route) || pr.Silent(now) {
			pr.Trials = ps.Next([]*candidates.Pair{pr}, candidates.PairTrials, &base.path.RTT, func(p *path.Path) bool { p.Reset(); return ps.Surcharge(p.Route) == 0 })
		}
		if primary := ps.Get(k.host.Links.ByBestHop(ps.Primary), &base.path.RTT); pr == ps.Pairs[0] && gain > 0 { // it is never drawn, and an ACL may admit no other
			primary.Reset()
			pr.Trials = append(pr.Trials, primary)
		}
		pr.Trials = append(pr.Trials, k.betterBackups(pr, lossy)...)
		if k.host.Budget.Spend(path.Handshake, len(pr.Trials), 0, now) {
			for _, p := range pr.Trials {
				k.probe(p, wire.Probe{}, 0, now)
			}
		}
	}
}

// betterBackups returns a fresh path by each of a pair's backup next hops that costs less than the base's, or by any if the base's link is lossy.
func (k *driver) betterBackups(pr *candidates.Pair, lossy bool) (paths []*path.Path) {
	ps := k.paths
	for _, route := range pr.Route.ByOtherHops(k.host.Links.Hops(pr.Route, true)) {
		if ps.Surcharge(route) == 0 || !k.mayImprove(route, lossy) {
			continue
		}
		if p := ps.Get(route, &k.base().RTT); !p.InUse {
			p.Reset()
			paths = append(paths, p)
		}
	}
	return paths
}

func (k *driver) betterBackup(route plane.Path) bool {
	return k.paths.Surcharge(route) > 0 && k.cheaper(route)
}

func (k *driver) cheaper(route plane.Path) bool {
	return k.paths.CostOf(route) < k.paths.CostOf(k.base().Route)
}

// mayImprove reports whether a route's link may be better than the base's, which may be lossy.
func (k *driver) mayImprove(route plane.Path, lossy bool) bool {
	return k.cheaper(route) || lossy && !path.SameLink(route, k.base().Route)
}

// compareLink compares the loss on a path's link with what the base's calls for. A cheaper link need only be as good.
func (k *driver) compareLink(p *path.Path, now mono.Time) path.Comparison {
	if k.cheaper(p.Route) {
		return k.record.CompareLinks(p.Route, k.base().Route, now)
	}
	return k.record.CompareWithLossy(p.Route, k.base().Route, now)
}

// moveTo moves the base to one of a pair's trials once that is proved, and reports whether it has.
// Trials never end, so a lossy link would pass a proof by luck. The record of the link must decide too.
func (k *driver) moveTo(pr *candidates.Pair, lossy bool, now mono.Time) bool {
	stable := slices.DeleteFunc(slices.Clone(pr.Trials), func(p *path.Path) bool { return !p.Stable(now) || p.InUse || !k.mayImprove(p.Route, lossy) })
	wide := slices.DeleteFunc(slices.Clone(stable), (*path.Path).LosingLong)
	proved := func(p *path.Path) bool {
		return p.Validated >= pr.Tried && p.Proved(now) && k.compareLink(p, now) == path.AsGood
	}
	if i := slices.IndexFunc(wide, proved); i >= 0 {
		why := reasonCheaper
		if !k.cheaper(wide[i].Route) {
			why = reasonLossy
			k.record.LeaveLink(k.base().Route, path.Lossy, now)
		}
		pr.Narrow = 0
		k.migrate(k.lanes[0], wide[i], why, k.lanes[0].drain(), now)
		k.host.stats.Searches++
		return true
	}
	for _, p := range wide {
		if k.cheaper(p.Route) || k.compareLink(p, now) != path.Worse { // a backup may be metered
			k.prove(p, path.Handshake, now)
		}
	}
	stable = slices.DeleteFunc(stable, func(p *path.Path) bool { return !p.AnsweredRun() || !k.cheaper(p.Route) }) // which may lose probes of any size
	if len(stable) == 0 || len(wide) > 0 {
		return false
	}
	// One narrow path says nothing of the link, and measuring it would narrow the whole tunnel. A NAT may let only one trial of a round through.
	if pr.Trials, pr.Narrow = nil, pr.Narrow+len(stable); pr.Narrow >= candidates.PairTrials {
		pr.Narrow = 0
		k.searchMTU(stable[0], now)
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

func (k *driver) pairStatus(now mono.Time) (pairs []PairStatus) {
	for _, pr := range k.paths.Pairs {
		state := PairSpare
		switch {
		case k.relayed():
			return nil
		case slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.working(now) && candidates.SamePair(l.path.Route, pr.Route) }):
			state = PairUsed
		case pr.Silent(now):
			state = PairSilent
		case k.paths.Cost(pr) > k.costLimit(now):
			state = PairBackup
		}
		pairs = append(pairs, PairStatus{pr.Route, state})
	}
	return pairs
}
