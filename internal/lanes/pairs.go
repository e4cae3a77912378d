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
	known  map[plane.Path]*pair
	cursor int // the last pool slot used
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
		if ps.known == nil {
			ps.known = map[plane.Path]*pair{}
		}
		p = &pair{path: path}
		ps.known[path] = p
	}
	return p
}

// reset forgets all but the pairs in use.
func (ps *pairs) reset(lanes []*lane) {
	maps.DeleteFunc(ps.known, func(_ plane.Path, p *pair) bool { return !inUse(lanes, p.path) })
	ps.known, ps.learnt, ps.poolWorks = maps.Clone(ps.known), nil, false
	ps.fallen = fallen{}
}

func inUse(lanes []*lane, path plane.Path) bool {
	return slices.ContainsFunc(lanes, func(l *lane) bool { return l.pair != nil && l.pair.path == path })
}

// learn notes the reverse of a pair that an authentic probe came on.
func (k *link) learn(from plane.Path) {
	ps := &k.pairs
	if from.Relay != nil || slices.Contains(ps.learnt, from) || !k.m.opts.AllowRemote(k.tunnel, from.Addr.Addr()) {
		return
	}
	if len(ps.learnt) == maxLearnt {
		ps.learnt = append(ps.learnt[:0], ps.learnt[1:]...)
	}
	ps.learnt = append(ps.learnt, from)
	if !ps.poolWorks && k.opening.furnishing.tries > 0 {
		k.opening.learnt = true
	}
}

// poolPath returns the next pair from our pool. The peer's home is its
// listen.port as we see it, unless it answered from another port; so if that
// differs from what it declares, both are tried.
func (k *link) poolPath() plane.Path {
	ps := &k.pairs
	ps.cursor++
	path := plane.Path{Port: ps.cursor % len(k.m.opts.Ports), Addr: k.home.Addr}
	if port := k.greeting.peer.Port; port != 0 && (ps.cursor+ps.cursor/len(k.m.opts.Ports))%4 == 0 {
		path.Addr = netip.AddrPortFrom(k.home.Addr.Addr(), port)
	}
	return path
}

// candidates returns up to n pairs that no lane uses, different ones each time.
func (k *link) candidates(n int) []*pair {
	ps := &k.pairs
	if k.home.Relay != nil {
		return nil
	}
	if len(ps.known) > maxPairs {
		ps.reset(k.lanes)
	}
	var found []*pair
	add := func(path plane.Path) {
		if p := ps.get(path); path != k.home && !inUse(k.lanes, path) && !slices.Contains(found, p) {
			found = append(found, p)
		}
	}
	for i := 0; ps.fallen.risen != 0 && i < len(k.m.opts.Ports) && len(found) < n/2; i++ {
		if p := ps.known[k.poolPath()]; p != nil && ps.fallen.safe(p) {
			add(p.path)
		}
	}
	for i := 0; i < len(k.m.opts.Ports) && len(found) < n; i++ {
		add(k.poolPath())
	}
	for i := 0; i < len(ps.learnt) && (len(found) < n || !ps.poolWorks && i < n); i++ {
		ps.learntCursor++
		add(ps.learnt[ps.learntCursor%len(ps.learnt)])
	}
	return found
}

// judgePool notes how our pool fared in a survey, and asks the peer to open pairs if it did badly.
func (k *link) judgePool(s *survey, now mono.Time) {
	tried, answered := 0, 0
	for _, t := range s.targets {
		if t.lane == nil && t.witness == 0 && t.pair.path.Port != 0 {
			tried++
			answered += min(t.got, 1)
		}
	}
	ps := &k.pairs
	if ps.poolWorks = 2*answered > tried; ps.poolWorks || now.Sub(ps.punched) < punchGap || k.home.Relay != nil || k.frugal(now) {
		return
	}
	ps.punched = now
	// Our probes have just opened our side for these.
	punch := &wire.Punch{}
	for _, t := range s.targets {
		if t.lane == nil && t.got == 0 && t.pair.path.Port != 0 && len(punch.Ports) < maxLearnt/2 {
			punch.Ports = append(punch.Ports, k.m.opts.Ports[t.pair.path.Port])
		}
	}
	k.tell(punch, now)
}

func (k *link) heardPunch(msg *wire.Punch, now mono.Time) {
	if k.home.Relay != nil || now.Sub(k.pairs.obliged) < punchGap/2 || k.silent(now) {
		return
	}
	k.pairs.obliged = now
	probe := &wire.Probe{} // no survey has ID 0, so it is not echoed
	for _, port := range msg.Ports[:min(len(msg.Ports), maxLearnt/2)] {
		k.send(plane.Path{Addr: netip.AddrPortFrom(k.home.Addr.Addr(), port)}, probe, 0, now)
	}
	for range min(maxLearnt/2, len(k.m.opts.Ports)) {
		k.send(k.poolPath(), probe, 0, now)
	}
}
