package mesh

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	// The search for a direct or preferred address slows from firstScout to lastScout.
	firstScout = 100 * time.Millisecond
	lastScout  = 3200 * time.Millisecond
	maxMoves   = 8
)

// course is the pilot's part of a tunnel.
type course struct {
	left   netip.AddrPort
	leftAt mono.Time
	moves  []lanes.Move

	scout    *timer.Timer
	scoutGap time.Duration
	queried  mono.Time
}

// pilot follows a peer that roams, and looks for a direct or preferred address.
type pilot struct {
	self      *self
	out       *outbox
	timers    *timer.Queue
	lanes     *lanes.Manager
	discovery *lighthouse.Discovery
	query     func(netip.Addr, mono.Time)
	drain     func(*tunnel, mono.Time)
}

func (p *pilot) adopt(t *tunnel, now mono.Time) {
	c := &t.course
	c.scout = p.timers.New(func(now mono.Time) { p.scout(t, now) })
	c.queried, c.scoutGap = now, firstScout
	p.arm(t, now)
}

func (p *pilot) release(t *tunnel) { t.course.scout.Stop() }

// arm starts the search for a better address, if a primary's present path calls for one.
func (p *pilot) arm(t *tunnel, now mono.Time) {
	if c := &t.course; p.couldBeBetter(t) && !c.scout.Armed() {
		at := now.Add(c.scoutGap)
		if c.scoutGap == lastScout {
			at = onGrid(at)
		}
		c.scout.Set(at)
	}
}

// moved records why a tunnel has come to its present path.
func (p *pilot) moved(t *tunnel, from plane.Path, why string, now mono.Time) {
	c := &t.course
	m := lanes.Move{At: now, From: p.name(from), To: p.name(t.Path()), Reason: why}
	c.moves = append(c.moves[max(0, len(c.moves)-maxMoves+1):], m)
	p.out.log.Info("Tunnel moved", "peer", t.cert.Name, "addr", t.peer.addr, "from", m.From, "to", m.To, "reason", why)
	if t.primary() {
		p.arm(t, now)
		p.discovery.Roamed(t.cert, t.Path().Addr)
	}
}

func (p *pilot) name(path plane.Path) string {
	if path.Relay != nil {
		return "relay"
	} else if path.Link != 0 {
		return fmt.Sprintf("%s to %s", netip.AddrPortFrom(path.Local, p.self.ports[path.Port]), path.Addr)
	}
	return fmt.Sprintf(":%d to %s", p.self.ports[path.Port], path.Addr)
}

// roam follows an authentic packet that came straight from a new address, or to another of ours.
func (p *pilot) roam(t *tunnel, from plane.Path, now mono.Time) {
	c, old, watch := &t.course, t.Path(), t.watched.watch
	if old.Relay == nil && old.Addr == from.Addr && old.Local == from.Local || from.Addr == c.left && now.Sub(c.leftAt) < compat.RoamBack ||
		watch != nil && watch.Expects(from, now) || p.self.links.Barred(from.Local) || !p.self.reachable(t, from.Addr.Addr()) {
		return
	}
	why := "a direct path works"
	if old.Relay == nil {
		why = "the peer roamed"
		if t.Laneway() { // whose lanes come to any of our ports
			from.Port = old.Port
		}
	}
	p.out.count.Roams++
	c.left, c.leftAt = old.Addr, now
	if old.Relay != nil || p.onStandby(t) || p.discovery.Preferred(from.Addr.Addr()) && !p.discovery.Preferred(old.Addr.Addr()) { // which our scouts have found
		p.drain(t, now)
	}
	t.move(from, now)
	p.moved(t, old, why, now)
	if t.Laneway() {
		p.lanes.Wake(t.Tunnel, now)
	}
}

func (p *pilot) couldBeBetter(t *tunnel) bool {
	return t.relayed() || len(p.self.cfg.PreferredRanges) > 0 && !p.self.cfg.Lighthouse.AmLighthouse &&
		!p.discovery.Preferred(t.Path().Addr.Addr()) || p.onStandby(t)
}

// scout tests the better addresses of a tunnel that is new or in use. A reply
// from one of them is a roam like any other.
func (p *pilot) scout(t *tunnel, now mono.Time) {
	c := &t.course
	if !p.couldBeBetter(t) {
		return
	}
	if c.scoutGap < lastScout || t.flowing(lastScout, now) {
		for _, remote := range p.discovery.Candidates(t.peer.addr) {
			if t.relayed() || p.discovery.Preferred(remote.Addr()) || p.leavesStandby(t, remote) {
				for _, route := range p.self.routes(remote, 1) {
					p.out.testOn(t, route, now)
				}
			}
		}
		if now.Sub(c.queried) >= p.self.cfg.Timers.RequeryWait {
			c.queried = now
			p.query(t.peer.addr, now)
		}
	}
	c.scoutGap = min(2*c.scoutGap, lastScout)
	p.arm(t, now)
}
