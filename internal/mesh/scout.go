package mesh

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
)

func (p *pilot) couldBeBetter(t *tunnel) bool {
	return t.relayed() || len(p.cfg.PreferredRanges) > 0 && !p.cfg.Lighthouse.AmLighthouse &&
		!p.discovery.Preferred(t.Path().Addr.Addr())
}

// scout tests the better addresses of a tunnel that is new or in use. A reply
// from one of them is a roam like any other.
func (p *pilot) scout(t *tunnel, now mono.Time) {
	c := &t.course
	if !p.couldBeBetter(t) {
		return
	}
	if c.scoutGap < lastScout || flowing(t.Activity(), lastScout, now) {
		for _, remote := range p.discovery.Candidates(t.peer.addr) {
			if t.relayed() || p.discovery.Preferred(remote.Addr()) {
				p.testOn(t, plane.Path{Addr: remote}, now)
			}
		}
		if now.Sub(c.queried) >= p.cfg.Timers.RequeryWait {
			c.queried = now
			p.query(t.peer.addr, now)
		}
	}
	c.scoutGap = min(2*c.scoutGap, lastScout)
	p.arm(t, now)
}
