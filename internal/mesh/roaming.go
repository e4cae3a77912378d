package mesh

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/compat"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

const (
	// The search for a direct or preferred address slows from firstProbeGap to lastProbeGap.
	firstProbeGap = 100 * time.Millisecond
	lastProbeGap  = 3200 * time.Millisecond
	maxMoves      = 8
	// returnLabel marks the tests of an address that the lanes have left. They are returnGap apart.
	returnLabel = wayLabel + 1
	returnGap   = 500 * time.Millisecond
)

// roamingState is what roaming keeps for each tunnel.
type roamingState struct {
	left   netip.AddrPort
	leftAt mono.Time
	moves  []lanes.Move
	// abandoned is the last address that this host itself left, on any tunnel to the peer. back is the path whose test is out, since tested.
	abandoned netip.AddrPort
	back      plane.Path
	tested    mono.Time

	probe    *timer.Timer
	probeGap time.Duration
	queried  mono.Time
	scouting scouting
}

// roaming follows a peer that roams, and looks for a direct or preferred address.
type roaming struct {
	self      *self
	out       *messenger
	timers    *timer.Queue
	lanes     *lanes.Manager
	discovery *lighthouse.Discovery
	query     func(netip.Addr, mono.Time)
	scouts    *scouts
}

func (r *roaming) adopt(t *tunnel, now mono.Time) {
	c := &t.roaming
	c.probe = r.timers.New(func(now mono.Time) { r.probeBetter(t, now) })
	c.queried, c.probeGap = now, firstProbeGap
	r.scouts.adopt(t, now)
	r.arm(t, now)
}

func (r *roaming) release(t *tunnel) {
	t.roaming.probe.Stop()
	r.scouts.forget(t)
}

// arm starts the search for a better address, if a primary's present path calls for one.
func (r *roaming) arm(t *tunnel, now mono.Time) {
	if c := &t.roaming; r.couldBeBetter(t) && !c.probe.Armed() {
		at := now.Add(c.probeGap)
		if c.probeGap == lastProbeGap {
			at = onGrid(at)
		}
		c.probe.Set(at)
	}
}

// moved records why a tunnel has come to its present path.
func (r *roaming) moved(t *tunnel, from plane.Path, why string, now mono.Time) {
	c := &t.roaming
	m := lanes.Move{At: now, From: r.name(from), To: r.name(t.Path()), Reason: why}
	c.moves = append(c.moves[max(0, len(c.moves)-maxMoves+1):], m)
	r.out.log.Info("Tunnel moved", "peer", t.cert.Name, "addr", t.peer.addr, "from", m.From, "to", m.To, "reason", why)
	if t.primary() {
		r.arm(t, now)
		r.discovery.Roamed(t.cert, t.Path().Addr)
	}
}

func (r *roaming) name(path plane.Path) string {
	if path.Relay != nil {
		return "relay"
	} else if path.Link != 0 {
		return fmt.Sprintf("%s to %s", netip.AddrPortFrom(path.Local, r.self.ports[path.Port]), path.Addr)
	}
	return fmt.Sprintf(":%d to %s", r.self.ports[path.Port], path.Addr)
}

// roam follows an authentic packet that came straight from a new address, or to another of ours.
func (r *roaming) roam(t *tunnel, from plane.Path, now mono.Time) { r.follow(t, from, false, now) }

// follow is roam, for a path that may just have answered a test.
func (r *roaming) follow(t *tunnel, from plane.Path, answered bool, now mono.Time) {
	c, old, monitor := &t.roaming, t.Path(), t.nebula.monitor
	if old.Relay == nil && old.Addr == from.Addr && old.Local == from.Local || from.Addr == c.left && now.Sub(c.leftAt) < compat.RoamBack ||
		monitor != nil && monitor.Expects(from, now) || t.peer.primary.hasAlias(from.Addr) || !r.allows(t, from) {
		return
	}
	// Each direction has its own path, so a Laneway peer may well stay on a link of its own that only sends, or on one of ours that only receives.
	otherLink := old.Relay == nil && old.Link != 0 && from.Addr.Addr() == old.Addr.Addr() && !r.self.links.SameLink(from.Local, old.Local)
	if !t.Quirks().SinglePath && !answered && (from.Addr == c.abandoned || otherLink) {
		if now.Sub(c.tested) >= returnGap {
			c.back, c.tested = from, now
			r.out.count.Tx.TestRequest++
			t.SendOn(from, wire.TypeTest, wire.SubtypeTestRequest, returnLabel.Body(), now)
		}
		return
	}
	why := "a direct path works"
	if old.Relay == nil {
		why = "the peer roamed"
		if !t.Quirks().SinglePath { // its lanes come to any of our ports
			from.Port = old.Port
		}
	}
	r.out.count.Roams++
	c.left, c.leftAt = old.Addr, now
	mode := Forced
	if old.Relay != nil || r.onStandby(t) || r.discovery.Preferred(from.Addr.Addr()) && !r.discovery.Preferred(old.Addr.Addr()) { // which probeBetter has found
		mode = AfterDrain
	}
	t.Move(from, mode, now)
	r.moved(t, old, why, now)
	r.lanes.Wake(t.Tunnel, now)
}

// replied takes the path that roam had doubted, if its test has been answered.
func (r *roaming) replied(t *tunnel, label wire.Label, now mono.Time) {
	c, back := &t.roaming, t.roaming.back
	if label != returnLabel || !back.Addr.IsValid() {
		return
	}
	if c.back = (plane.Path{}); back.Addr == c.abandoned {
		c.abandoned = netip.AddrPort{}
	}
	r.follow(t, back, true, now)
}

func (r *roaming) allows(t *tunnel, from plane.Path) bool {
	links, remote, port := r.self.links, from.Addr.Addr(), t.Path().Addr.Port()
	if t.relayed() { // so it has no port of its own
		port = from.Addr.Port()
	}
	return links.Cost(from) != uplink.Gone && r.self.allows(t.cert.Addrs, remote) && len(links.Routes(netip.AddrPortFrom(remote, port))) > 0
}

// answerTest replies to a test request. One that came straight from the peer is answered that way, if it is looking for a path.
func (r *roaming) answerTest(t *tunnel, e plane.Event, now mono.Time) {
	switch {
	case e.From.Relay != nil:
	case t.Quirks().SinglePath && (!t.relayed() || r.self.asNebula): // the plane spaces out its roam events
		r.roam(t, e.From, now)
	case t.relayed() && r.allows(t, e.From):
		t.SendOn(r.self.links.Answer(e.From), wire.TypeTest, wire.SubtypeTestReply, e.Body, now)
		return
	}
	t.Send(wire.TypeTest, wire.SubtypeTestReply, e.Body, now)
}

func (r *roaming) couldBeBetter(t *tunnel) bool {
	return t.relayed() || len(r.self.cfg.PreferredRanges) > 0 && !r.self.cfg.Lighthouse.AmLighthouse &&
		!r.discovery.Preferred(t.Path().Addr.Addr()) || r.onStandby(t)
}

// probeBetter tests the better addresses of a tunnel that is new or in use. A reply
// from one of them is a roam like any other.
func (r *roaming) probeBetter(t *tunnel, now mono.Time) {
	c := &t.roaming
	if !r.couldBeBetter(t) {
		return
	}
	if c.probeGap < lastProbeGap || t.flowing(lastProbeGap, now) {
		var routes []plane.Path
		for _, remote := range r.discovery.Candidates(t.peer.addr) {
			if t.relayed() || r.discovery.Preferred(remote.Addr()) || r.leavesStandby(t, remote) {
				routes = append(routes, r.self.routes(remote, 1)...)
			}
		}
		r.scouts.try(t, routes, now)
		if now.Sub(c.queried) >= r.self.cfg.Timers.RequeryWait {
			c.queried = now
			r.query(t.peer.addr, now)
		}
	}
	c.probeGap = min(2*c.probeGap, lastProbeGap)
	r.arm(t, now)
}
