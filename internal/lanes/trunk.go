package lanes

import (
	"cmp"
	"math"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/qos"
	"laneway/internal/trunk"
	"laneway/internal/wire"
)

// Under a trunk's budget the crowd's own trains show which paths are full, so no tunnel surveys them. A lane whose path
// has too many others draws a few at random, and takes the quickest.

const (
	reasonCrowded = "crowded path"
	// A lane moves moveRate times a second, for each factor of e by which its weight is below e to the power of -moveBelow.
	moveRate, moveBelow = 5, 0.2
	// Any whose weight is below 1 moves at least exploreRate times a second, as no weight shows a path that nobody uses.
	exploreRate = 0.3
	// moveChoices paths are probed for one move.
	moveChoices = 4
)

// trunkWatch is a tunnel's part in its trunk.
type trunkWatch struct {
	*env
	pairs  *pairChooser
	prover *prover

	// place was last told at located.
	place   trunk.Place
	located mono.Time
	// rationed is since when a budget has limited its transfers, or 0.
	rationed mono.Time
	// The lanes' weights were last looked at then.
	looked mono.Time
	// moving is nil, or the lane that is to take one of choices by until. They were probed at looked, and the one that is left is being proved.
	moving  *lane
	choices []*path.Path
	until   mono.Time
}

// locate tells the plane where the peer is. It does so again now and then, as transfers may have timed a shorter round trip.
func (w *trunkWatch) locate(now mono.Time) {
	route, rtt := w.paths.Primary, &w.base().RTT
	if !rtt.Known || !w.tunnel.Primary() {
		return
	}
	if route.Relay != nil {
		route = plane.HopOf(route).Path()
	}
	if place := (trunk.Place{Addr: route.Addr.Addr(), RoundTrip: rtt.Min}); place != w.place || now.Sub(w.located) >= slowInterval/4 {
		w.place, w.located = place, now
		w.tunnel.Locate(place)
	}
}

// follow reports whether a budget limits the tunnel's transfers. A crowd's first flights overflow every path, which is no fault of any.
func (w *trunkWatch) follow(now mono.Time) bool {
	if !w.tunnel.Rationed(now) {
		w.rationed, w.manager.Shared = 0, 0
		return false
	}
	if w.rationed = cmp.Or(w.rationed, now); now.Sub(w.rationed) < slowStartLoss {
		for _, l := range w.lanes {
			if l.recentLost = 0; l.path != nil {
				l.path.Excuse(now)
			}
		}
	}
	return true
}

// balance moves one lane at a time off a crowded path. It also passes on what the trunk loses.
func (w *trunkWatch) balance(now mono.Time) {
	if w.moving != nil {
		w.followMove(now)
		return
	}
	span := min(now.Sub(w.looked), slowInterval)
	if span < 2*path.ReportInterval || w.fixed() {
		return
	}
	w.looked = now
	i := slices.IndexFunc(w.lanes, func(l *lane) bool {
		if l.load.Bulk == 0 || !l.working(now) {
			return false
		}
		standing := l.Window().Standing
		w.manager.Shared += path.Gain(span, slowInterval/2) * (standing.TrunkLoss - w.manager.Shared)
		return w.host.Rand.Float64() < movesPerSecond(standing)*span.Seconds()
	})
	if i < 0 {
		return
	}
	w.pairs.prepareDraw(now)
	pairs := w.pairs.usablePairs(w.pairs.baseCost(), now)
	w.choices = w.paths.Spares(pairs, moveChoices, w.demand.transfers, &w.base().RTT, now, func(p *path.Path) bool { return !p.MayHaveFailed(now) })
	if len(w.choices) == 0 || !w.host.Budget.Spend(path.Trial, len(w.choices), 0, now) {
		return
	}
	w.moving, w.until = w.lanes[i], now.Add(3*w.timeout())
	for _, p := range w.choices {
		w.probe(p, wire.Probe{}, 0, now)
	}
}

// movesPerSecond is 0 for an urgent lane. It is what crowds its path, so it is the others that leave.
func movesPerSecond(w trunk.Standing) float64 {
	if w.Weight >= 1 || w.Class == qos.Urgent {
		return 0
	}
	return max(moveRate*(-math.Log(w.Weight)-moveBelow), exploreRate)
}

// followMove proves the choice that is the first to answer, and then takes it. A lossy path that others have left is the emptiest, so
// the proof is long after any tunnel has found one.
func (w *trunkWatch) followMove(now mono.Time) {
	l, wary := w.moving, w.host.lossyPaths.recent(now)
	answered := slices.DeleteFunc(slices.Clone(w.choices), func(p *path.Path) bool { return p.Answered < w.looked || p.InUse })
	switch {
	case now >= w.until: // the queue may be a host's own, which probes only add to
		w.moving, w.choices, w.looked = nil, nil, now.Add(slowInterval)
	case !slices.Contains(w.lanes, l) || !l.working(now):
		w.moving, w.choices = nil, nil
	case len(answered) == 0:
	case len(w.choices) == 1 && answered[0].Proved(now) && (!wary || answered[0].AnsweredLongRun()):
		w.migrate(l, answered[0], reasonCrowded, l.drain(), now)
		w.host.stats.Searches++
		w.moving, w.choices = nil, nil
	default:
		w.choices = append(w.choices[:0], slices.MinFunc(answered, func(a, b *path.Path) int { return cmp.Compare(a.RTT.Latest, b.RTT.Latest) }))
		run := path.ProofRun
		if wary {
			run = path.LossFreeRun
		}
		w.prover.proveAt(w.choices[0], run, w.mtu.size(), path.Trial, now)
	}
}
