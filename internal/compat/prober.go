package compat

import (
	"maps"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// knockIDs is the part of a knock's index that names the probe.
const knockIDs = 1<<12 - 1

// KnockPrefix returns the part of a knock's index that names the Watch.
func KnockPrefix(index wire.Index) wire.Index { return index &^ knockIDs }

// prober keeps the probes whose answers can be matched: a knock's by its index, and
// a test's on any other path than the one in use by the port that it comes to.
type prober struct {
	prefix wire.Index
	ledger path.Probes
	paths  map[plane.Path]*path.Path
	tests  map[*path.Path]uint32
	// answers says that the peer has ever answered a knock. With listen.send_recv_error it may not.
	answers bool
	// roamed is when a test last left on another path than the one in use.
	roamed mono.Time
}

// path returns the record of a route. A new one takes its round trip from like, which may be nil.
func (pr *prober) path(route plane.Path, like *path.Path) *path.Path {
	if pr.paths == nil {
		pr.paths, pr.tests = map[plane.Path]*path.Path{}, map[*path.Path]uint32{}
	}
	if pr.paths[route] == nil {
		pr.paths[route] = &path.Path{Route: route}
		if like != nil {
			pr.paths[route].RTT = like.RTT.Guess()
		}
	}
	return pr.paths[route]
}

// find returns the path on which something arrived. The network chooses the link that it comes in by.
func (pr *prober) find(from plane.Path) *path.Path {
	if p := pr.paths[from]; p != nil {
		return p
	}
	for route, p := range pr.paths {
		if route.Link = from.Link; route == from {
			return p
		}
	}
	return nil
}

// forget drops the records that say nothing any longer.
func (pr *prober) forget(current *path.Path, now mono.Time) {
	maps.DeleteFunc(pr.paths, func(_ plane.Path, p *path.Path) bool { return p != current && p.State(now) != path.Failed })
	clear(pr.tests)
}

// mayHaveStranded reports whether the peer may be sending to a path that we only tested, and refusing to roam back.
func (pr *prober) mayHaveStranded(now mono.Time) bool { return now.Sub(pr.roamed) < RoamBack }

func (pr *prober) knock(p *path.Path, size int, now mono.Time) Action {
	index := pr.prefix | wire.Index(pr.ledger.NextID()&knockIDs)
	pr.ledger.Add(path.Probe{Path: p, Sent: now, Left: now, Size: size, Long: size > 0})
	return Action{Kind: Knock, Route: p.Route, Index: index, Size: max(size, wire.Overhead)}
}

func (pr *prober) test(p *path.Path, now mono.Time) Action {
	pr.tests[p], pr.roamed = pr.ledger.NextID(), now
	pr.ledger.Add(path.Probe{Path: p, Sent: now, Left: now})
	return Action{Kind: Test, Route: p.Route}
}

func (pr *prober) knocked(index wire.Index, now mono.Time) (path.Probe, bool) {
	next := pr.ledger.NextID()
	probe, ok := pr.ledger.Answer(next-(next-uint32(index))&knockIDs, 0, now, now)
	pr.answers = pr.answers || ok
	return probe, ok
}

func (pr *prober) tested(p *path.Path, now mono.Time) {
	if id, ok := pr.tests[p]; ok {
		pr.ledger.Answer(id, 0, now, now)
		delete(pr.tests, p)
	}
}
