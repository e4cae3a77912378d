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

// balance moves one lane at a time off a crowded path. It waits after any tunnel has found a faulty one, which is then the emptiest.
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
		return l.load.Bulk > 0 && l.working(now) && w.host.Rand.Float64() < movesPerSecond(l.Window())*span.Seconds()
	})
	if i < 0 || w.host.faultyPaths.recent(now) {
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
func movesPerSecond(w plane.Window) float64 {
	if w.Weight >= 1 || w.Class == qos.Urgent {
		return 0
	}
	return max(moveRate*(-math.Log(w.Weight)-moveBelow), exploreRate)
}

// followMove proves the choice that is the first to answer, and then takes it.
func (w *trunkWatch) followMove(now mono.Time) {
	l := w.moving
	answered := slices.DeleteFunc(slices.Clone(w.choices), func(p *path.Path) bool { return p.Answered < w.looked || p.InUse })
	switch {
	case now >= w.until: // the queue may be a host's own, which probes only add to
		w.moving, w.choices, w.looked = nil, nil, now.Add(slowInterval)
	case !slices.Contains(w.lanes, l) || !l.working(now):
		w.moving, w.choices = nil, nil
	case len(answered) == 0:
	case len(w.choices) == 1 && answered[0].Proved(now):
		w.migrate(l, answered[0], reasonCrowded, l.drain(), now)
		w.host.stats.Searches++
		w.moving, w.choices = nil, nil
	default:
		w.choices = append(w.choices[:0], slices.MinFunc(answered, func(a, b *path.Path) int { return cmp.Compare(a.RTT.Latest, b.RTT.Latest) }))
		w.prover.prove(w.choices[0], path.Trial, now)
	}
}
