package compat

import (
	"maps"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// maxPaths bounds the records of one tunnel's paths.
const maxPaths = 512

// ProbePrefix returns the part of a probe's index that names the Monitor.
func ProbePrefix(index wire.Index) wire.Index { return index &^ plane.ProbeIDs }

// prober encodes probes and tests, and matches their answers: a probe's by its index, a test's on the
// path in use by its label, and a test's on any other path by the port that the answer comes to.
type prober struct {
	prefix    wire.Index
	ledger    *path.Probes
	paths     map[plane.Path]*path.Path
	elsewhere map[*path.Path]uint32
	// labels holds the latest test that had each, and next is the one to use next. The last label is not
	// among them: it marks the tests that found no other free, whose answers cannot be timed. sent counts them all.
	labels [Labels - 1]labelled
	next   int
	sent   uint64
	// lost counts those that a later one's answer has passed, and the last of them left at lastLost.
	// runs counts the answers that have passed more than one.
	lost, runs uint64
	lastLost   mono.Time
	// lostThere counts those known to be lost on the way there. The last reply had counter, and answered the test with number.
	lostThere       int
	number, counter uint64
	// answers says that the peer has ever answered a probe. With listen.send_recv_error it may not.
	answers bool
	// roamed is when a test last left on another path than the one in use.
	roamed mono.Time
}

type labelled struct {
	id      uint32
	number  uint64
	left    mono.Time
	awaited bool
}

// path returns the record of a route. A new one takes its round trip from like, which may be nil.
func (pr *prober) path(route plane.Path, like *path.Path) *path.Path {
	if pr.paths == nil {
		pr.paths, pr.elsewhere = map[plane.Path]*path.Path{}, map[*path.Path]uint32{}
	}
	if pr.paths[route] == nil {
		if len(pr.paths) >= maxPaths { // a busy peer may roam for ever
			maps.DeleteFunc(pr.paths, func(_ plane.Path, p *path.Path) bool { return !p.InUse })
			clear(pr.elsewhere)
		}
		pr.paths[route] = &path.Path{Route: route}
		if like != nil {
			pr.paths[route].RTT = like.RTT.Guess()
		}
	}
	return pr.paths[route]
}

// find returns the path on which something arrived. The network chooses the link that it comes in by.
func (pr *prober) find(from plane.Path) (found *path.Path) {
	if p := pr.paths[from]; p != nil {
		return p
	}
	for route, p := range pr.paths {
		if route.SameEnds(from) && (found == nil || p.InUse) {
			found = p
		}
	}
	return found
}

// lastTested returns p, or else the path between the same ports, but by another next hop, whose unanswered test is the latest.
func (pr *prober) lastTested(p *path.Path) *path.Path {
	for other, id := range pr.elsewhere {
		if other.Route.SameEnds(p.Route) && id > pr.elsewhere[p] {
			p = other
		}
	}
	return p
}

// onlyTestedFrom returns the path with an unanswered test from a port, unless there are several.
func (pr *prober) onlyTestedFrom(port int) (only *path.Path) {
	for p := range pr.elsewhere {
		if p.Route.Port != port {
			continue
		}
		if only != nil {
			return nil
		}
		only = p
	}
	return only
}

// forget drops the records that say nothing any longer.
func (pr *prober) forget(current *path.Path, now mono.Time) {
	maps.DeleteFunc(pr.paths, func(_ plane.Path, p *path.Path) bool { return p != current && p.State(now) != path.Failed })
	clear(pr.elsewhere)
}

// mayHaveStranded reports whether the peer may be sending to a path that we only tested, and refusing to roam back.
func (pr *prober) mayHaveStranded(now mono.Time) bool { return now.Sub(pr.roamed) < RoamBack }

func (pr *prober) probe(p *path.Path, size int, now mono.Time) Action {
	return pr.send(path.Probe{Path: p, Sent: now, Left: now, Size: size, Long: size > 0})
}

// probeBeforeTest returns a long probe that validates nothing. A test is to follow its answer.
func (pr *prober) probeBeforeTest(p *path.Path, size int, now mono.Time) Action {
	return pr.send(path.Probe{Path: p, Sent: now, Left: now, Size: size})
}

func (pr *prober) send(probe path.Probe) Action {
	index := pr.prefix | wire.Index(pr.ledger.NextID()&plane.ProbeIDs)
	probe.Nonce = uint32(index)
	pr.ledger.Add(probe)
	return Action{Kind: Probe, Route: probe.Path.Route, Index: index, Size: max(probe.Size, wire.Overhead)}
}

// test returns one for the path in use.
func (pr *prober) test(p *path.Path, now mono.Time) Action {
	label, i := Labels, pr.next
	if old := &pr.labels[i]; !old.awaited || now.Sub(old.left) > path.MaxQueue {
		*old, label, pr.next = labelled{id: pr.ledger.NextID(), number: pr.sent, left: now, awaited: true}, wire.Label(i+1), (i+1)%len(pr.labels)
	}
	pr.sent++
	pr.ledger.Add(path.Probe{Path: p, Sent: now, Left: now})
	return Action{Kind: Test, Route: p.Route, Label: label}
}

// replied takes the answer to a test. It returns when that left, by rtt if need be, and how many later ones are awaited, since when.
func (pr *prober) replied(label wire.Label, counter uint64, rtt time.Duration, now mono.Time) (left mono.Time, later int, since mono.Time) {
	if left, since = now.Add(-rtt), mono.Never; label < Labels {
		test := &pr.labels[label-1]
		pr.ledger.Answer(test.id, 0, now, now)
		// Each reply takes a counter. If too few lie between two, the tests between never reached the peer.
		if counter > pr.counter && pr.counter != 0 {
			pr.lostThere += max(0, int(test.number-pr.number)-int(counter-pr.counter))
		}
		pr.number, pr.counter = test.number, counter
		left, test.awaited = test.left, false
	} else {
		pr.ledger.Heard(left, now)
	}
	before := pr.lost
	for i := range pr.labels {
		if other := &pr.labels[i]; other.awaited && (other.left < left || label < Labels && other.number < pr.number) {
			other.awaited, pr.lost, pr.lastLost = false, pr.lost+1, max(pr.lastLost, other.left)
		} else if other.awaited {
			later, since = later+1, min(since, other.left)
		}
	}
	if pr.lost > before+1 {
		pr.runs++
	}
	return left, later, since
}

// testElsewhere returns a test for another path than the one in use, to which the peer will roam. No longer probe can follow that, so it validates the path.
func (pr *prober) testElsewhere(p *path.Path, now mono.Time) Action {
	pr.elsewhere[p], pr.roamed = pr.ledger.NextID(), now
	pr.ledger.Add(path.Probe{Path: p, Sent: now, Left: now, Long: true})
	return Action{Kind: Test, Route: p.Route}
}

// probeAnswered takes a recv_error. Only probes have a nonce, so it cannot pass for the reply to a test.
func (pr *prober) probeAnswered(index wire.Index, now mono.Time) (path.Probe, bool) {
	probe, ok := pr.ledger.Answer(pr.ledger.IDOf(uint32(index)), 0, now, now)
	pr.answers = pr.answers || ok
	return probe, ok
}

func (pr *prober) answeredElsewhere(p *path.Path, now mono.Time) {
	if id, ok := pr.elsewhere[p]; ok {
		pr.ledger.Answer(id, 0, now, now)
		delete(pr.elsewhere, p)
	}
}
