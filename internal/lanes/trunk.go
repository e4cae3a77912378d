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
// has too many others, or loses much more than they do, draws another at random. See journal/paths-of-a-trunk.md.

const (
	reasonCrowded = "crowded path"
	// A lane moves moveRate times a second, for each factor of e by which its weight is below e to the power of -moveBelow.
	moveRate, moveBelow = 5, 0.2
	// Any whose weight is below 1 moves once in exploreBits, up to exploreRate times a second, as no weight shows a path that nobody uses.
	exploreBits, exploreRate = 12e6, 0.3
	// A move takes the quickest of moveChoices paths. Where some lose packets it has no choice, as those are the ones that others have left.
	moveChoices = 4
	// No lane returns to the last leftPaths.
	leftPaths = 6
	// So many moves are made for loss, before it calls for a search.
	lossMoves = 3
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
	// move is nil unless one began then. retry spaces out those that find no path, or only another lossy one.
	move  *trunkMove
	retry path.Backoff
	// left has the last paths that lanes have moved off.
	left []plane.Path
}

// trunkMove is a lane that is to take one of some paths by a time.
type trunkMove struct {
	lane *lane
	why  string
	// choices have each been probed once. The one that is left must answer a run of probes, if that is not 0.
	choices []*path.Path
	run     int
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

// balance moves one lane at a time off a crowded or lossy path. It also passes on what the trunk loses.
func (w *trunkWatch) balance(now mono.Time) {
	if w.move != nil {
		w.followMove(now)
		return
	}
	span := min(now.Sub(w.looked), slowInterval)
	if span < 2*path.ReportInterval || w.fixed() {
		return
	}
	w.looked = now
	for _, l := range w.lanes {
		if l.load.Bulk == 0 && l.number != 0 || !l.working(now) { // a slow path keeps the streams on the base too slow to be given lanes
			continue
		}
		standing := l.Window().Standing
		if now.Sub(standing.Heard) > slowInterval {
			continue
		}
		w.manager.Shared += path.Gain(span, slowInterval/2) * (standing.TrunkLoss - w.manager.Shared)
		if now >= w.retry.At && w.host.Rand.Float64() < w.movesPerSecond(standing, l.txRate, now)*span.Seconds() {
			w.beginMove(l, standing, now)
			return
		}
	}
}

// movesPerSecond is 0 for an urgent lane on a sound path. It is what crowds that, so it is the others that leave.
func (w *trunkWatch) movesPerSecond(s trunk.Standing, rate float64, now mono.Time) float64 {
	explore := min(exploreRate, rate/exploreBits)
	switch {
	case s.Lossy:
		return math.Inf(1)
	case s.Weight >= 1 || s.Class == qos.Urgent:
		return 0
	case w.host.lossyPaths.recent(now): // which are those that nobody uses
		explore = 0
	}
	return max(moveRate*(-math.Log(s.Weight)-moveBelow), explore)
}

// mayOutrunLoss reports whether a move is still likely to end a lane's loss. If not, it may be the link's, which takes a search.
func (w *trunkWatch) mayOutrunLoss() bool { return !w.fixed() && w.retry.Tries <= lossMoves }

// beginMove asks no proof of the path that replaces a lossy one. The answers may come back by that too, and the lane's trains are a better test.
func (w *trunkWatch) beginMove(l *lane, s trunk.Standing, now mono.Time) {
	w.retry.Forgive(slowInterval, now)
	w.retry.Fail(w.host.Rand, path.ReportInterval, 2*slowInterval, now)
	m, priority, choices := &trunkMove{lane: l, why: reasonCrowded, run: path.ProofRun, until: now.Add(3 * w.timeout())}, path.Trial, moveChoices
	switch {
	case s.Lossy:
		m.why, m.run, priority, choices = string(path.Lossy), 0, path.Handshake, 1
		w.host.lossyPaths.found(now)
	case w.host.lossyPaths.recent(now): // one that loses 30% passes a ProofRun once in 100 tries
		m.run, choices = path.LossFreeRun, 1
	}
	w.pairs.prepareDraw(now)
	pairs := w.pairs.usablePairs(w.pairs.baseCost(), now)
	m.choices = w.paths.Spares(pairs, choices, w.demand.transfers, &w.base().RTT, now, func(p *path.Path) bool {
		return !p.MayHaveFailed(now) && !slices.Contains(w.left, p.Route)
	})
	if len(m.choices) == 0 || !w.host.Budget.Spend(priority, len(m.choices), 0, now) {
		return
	}
	w.move = m
	for _, p := range m.choices {
		w.probe(p, wire.Probe{}, 0, now)
	}
}

// followMove tests one of the choices that have answered, and then takes it.
func (w *trunkWatch) followMove(now mono.Time) {
	m := w.move
	answered := slices.DeleteFunc(slices.Clone(m.choices), func(p *path.Path) bool { return p.Answered < w.looked || p.InUse })
	if now >= m.until || !slices.Contains(w.lanes, m.lane) || !m.lane.working(now) {
		w.move = nil
		return
	} else if len(answered) == 0 {
		return
	}
	to := slices.MinFunc(answered, func(a, b *path.Path) int { return cmp.Compare(a.RTT.Latest, b.RTT.Latest) })
	switch m.choices = append(m.choices[:0], to); {
	case to.Wide(now) && (m.run == 0 || to.Proved(now) && to.AnsweredRun(m.run)):
		w.left = append(w.left[max(0, len(w.left)-leftPaths+1):], m.lane.path.Route)
		if w.migrate(m.lane, to, m.why, m.lane.drain(), now); m.run > 0 {
			w.retry = path.Backoff{}
		}
		w.host.stats.Searches++
		w.move = nil
	case m.run == 0:
		w.prover.validate(to, path.Handshake, now)
	case to.LongSent < w.looked:
		w.prover.proveAt(to, m.run, w.mtu.size(), path.Trial, now)
	}
}
