package lanes

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// maxLearnt bounds the pairs remembered from the peer's probes, and so a Punch.
	maxLearnt = 96
	// maxPairs bounds the pairs that a link keeps measurements of.
	maxPairs = 512
	punchGap = 500 * time.Millisecond

	// delayMargin is the least difference in delay that is more than noise.
	delayMargin = 250 * time.Microsecond
	// clockDrift is the most that two hosts' clocks are taken to drift, as one part in so many.
	clockDrift = 10_000
)

// pair is a port pair, and what probes have shown of its outward path.
type pair struct {
	path plane.Path

	// The delays are one-way, and include the offset between the hosts' clocks.
	timed        bool
	delay, floor time.Duration
	floorAt      mono.Time
	// queue is how far the delay has been above its floor, or has varied.
	queue time.Duration
	rtt   time.Duration
	// outlived are the fallen pairs that were silent while this one answered.
	outlived fallenSet
	// failed is when a lane last left it for being dead or lossy.
	failed mono.Time
}

func (p *pair) queued() bool { return p.queue > delayMargin }

// pairs is where a link finds port pairs. It has two sources: our pool ports to
// the peer's listen.port, and the reverse of pairs that the peer has probed,
// which are the only ones open when it is behind a NAT or firewall.
type pairs struct {
	peer  *peer
	lanes *laneList

	known  map[plane.Path]*pair
	fallen fallen

	learnt       []plane.Path
	learntCursor int
	// poolWorks says that most of our pool pairs answered when last tried.
	poolWorks        bool
	punched, obliged mono.Time // when we last sent a Punch, and acted on one
}

func (ps *pairs) get(path plane.Path) *pair {
	p := ps.known[path]
	if p == nil {
		p = &pair{path: path}
		ps.known[path] = p
	}
	return p
}

// reset forgets all but the pairs in use.
func (ps *pairs) reset() {
	maps.DeleteFunc(ps.known, func(_ plane.Path, p *pair) bool { return !ps.lanes.uses(p.path) })
	ps.known, ps.learnt, ps.poolWorks = maps.Clone(ps.known), nil, false
	ps.fallen = fallen{}
}

// learn notes the reverse of a pair that an authentic probe came on, and returns whether it was new.
func (ps *pairs) learn(from plane.Path) bool {
	if from.Relay != nil || slices.Contains(ps.learnt, from) || !ps.peer.host.AllowRemote(ps.peer.tunnel, from.Addr.Addr()) {
		return false
	}
	if len(ps.learnt) == maxLearnt {
		ps.learnt = append(ps.learnt[:0], ps.learnt[1:]...)
	}
	ps.learnt = append(ps.learnt, from)
	return true
}

// nextCandidates returns up to n pairs that no lane uses, different ones each time.
func (ps *pairs) nextCandidates(n int) []*pair {
	if ps.peer.relayed() {
		return nil
	}
	if len(ps.known) > maxPairs {
		ps.reset()
	}
	var found []*pair
	add := func(path plane.Path) {
		if p := ps.get(path); path != ps.peer.home && !ps.lanes.uses(path) && !slices.Contains(found, p) {
			found = append(found, p)
		}
	}
	for i := 0; ps.fallen.risen != 0 && i < len(ps.peer.host.Ports) && len(found) < n/2; i++ {
		if p := ps.known[ps.peer.nextPoolPath()]; p != nil && ps.fallen.safe(p) {
			add(p.path)
		}
	}
	for i := 0; i < len(ps.peer.host.Ports) && len(found) < n; i++ {
		add(ps.peer.nextPoolPath())
	}
	for i := 0; i < len(ps.learnt) && (len(found) < n || !ps.poolWorks && i < n); i++ {
		ps.learntCursor++
		add(ps.learnt[ps.learntCursor%len(ps.learnt)])
	}
	return found
}

// clean returns the candidates that answered every probe and are still free, quickest first.
// Those that failed lately, or may be on a flapping path, come last, and a search does without them.
func (ps *pairs) clean(s *survey) []*target {
	var found, risky []*target
	for _, t := range s.targets {
		switch {
		case t.lane != nil || t.witness != 0 || t.got < t.sent || ps.lanes.uses(t.pair.path):
		case ps.fallen.safe(t.pair) && s.deadline.Sub(t.pair.failed) > holdDown:
			found = append(found, t)
		case s.purpose != searching:
			risky = append(risky, t)
		}
	}
	slices.SortStableFunc(found, byDelay)
	return append(found, risky...)
}

// judgePool notes how our pool fared in a survey, and asks the peer to open pairs if it did badly.
func (ps *pairs) judgePool(s *survey, now mono.Time) {
	tried, answered := 0, 0
	for _, t := range s.targets {
		if t.lane == nil && t.witness == 0 && t.pair.path.Port != 0 {
			tried++
			answered += min(t.got, 1)
		}
	}
	if ps.poolWorks = 2*answered > tried; ps.poolWorks || now.Sub(ps.punched) < punchGap || ps.peer.relayed() || ps.peer.overloaded(now) {
		return
	}
	ps.punched = now
	// Our probes have just opened our side for these.
	punch := &wire.Punch{}
	for _, t := range s.targets {
		if t.lane == nil && t.got == 0 && t.pair.path.Port != 0 && len(punch.Ports) < maxLearnt/2 {
			punch.Ports = append(punch.Ports, ps.peer.host.Ports[t.pair.path.Port])
		}
	}
	ps.peer.tell(punch, now)
}

func (ps *pairs) heardPunch(msg *wire.Punch, now mono.Time) {
	if ps.peer.relayed() || now.Sub(ps.obliged) < punchGap/2 {
		return
	}
	if ps.peer.share.NoteSilence(now); ps.peer.overloaded(now) {
		return
	}
	ps.obliged = now
	probe := &wire.Probe{} // no survey has ID 0, so it is not echoed
	for _, port := range msg.Ports[:min(len(msg.Ports), maxLearnt/2)] {
		ps.peer.send(plane.Path{Addr: netip.AddrPortFrom(ps.peer.home.Addr.Addr(), port)}, probe, 0, now)
	}
	for range min(maxLearnt/2, len(ps.peer.host.Ports)) {
		ps.peer.send(ps.peer.nextPoolPath(), probe, 0, now)
	}
}
