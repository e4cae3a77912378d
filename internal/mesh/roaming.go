package mesh

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/compat"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/rendezvous"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/underlay"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

const (
	// The search for a direct or preferred address slows from firstProbeGap to lastProbeGap.
	firstProbeGap             = 100 * time.Millisecond
	lastProbeGap              = 3200 * time.Millisecond
	firstCallGap, lastCallGap = 40 * time.Second, 10 * time.Minute
	// returnGap spaces the tests of an address that the lanes have left.
	returnGap = 500 * time.Millisecond
)

// roamingState is what roaming keeps for each tunnel.
type roamingState struct {
	left   netip.AddrPort
	leftAt mono.Time
	moves  lanes.History
	// abandoned is the last address that this host itself left, on any tunnel to the peer. back is the path whose test is out, since tested.
	abandoned netip.AddrPort
	back      plane.Path
	tested    mono.Time

	probe    *timer.Timer
	probeGap time.Duration
	queried  mono.Time
	// calls spaces those that ask a relayed peer to scan for a direct path.
	calls path.Backoff
}

func roamingOf(t *hostmap.Tunnel) *roamingState { return hostmap.StateOf[roamingState](t) }

// roaming follows a peer that roams, and looks for a direct or preferred address.
type roaming struct {
	hostmap.Env
	lanes       *lanes.Manager
	discovery   *lighthouse.Discovery
	discoverer  *discoverer
	rendezvous  *rendezvous.Agent
	nebulaPaths *nebula.Paths
	prober      *nebula.Prober
}

func (r *roaming) adopt(t *hostmap.Tunnel, now mono.Time) {
	c := roamingOf(t)
	c.probe = r.Timers.New(func(now mono.Time) { r.probeBetter(t, now) })
	c.queried, c.probeGap = now, firstProbeGap
	r.prober.Adopt(t, now)
	r.arm(t, now)
}

func (r *roaming) release(t *hostmap.Tunnel) {
	roamingOf(t).probe.Stop()
	r.prober.Forget(t)
}

// arm starts the search for a better address, if a primary's present path calls for one.
func (r *roaming) arm(t *hostmap.Tunnel, now mono.Time) {
	if c := roamingOf(t); c.probe != nil && r.couldBeBetter(t) && !c.probe.Armed() { // an inherited tunnel has no timer until it resumes
		at := now.Add(c.probeGap)
		if c.probeGap == lastProbeGap {
			at = hostmap.OnGrid(at)
		}
		c.probe.Set(at)
	}
}

// replaced takes a tunnel that was primary until now.
func (r *roaming) replaced(old *hostmap.Tunnel) {
	r.release(old)
	roamingOf(old.Peer.Primary()).abandoned = abandoned(old)
}

// leaving precedes a move, so that the peer's stragglers from the old address do not undo it.
func (r *roaming) leaving(t *hostmap.Tunnel, now mono.Time) {
	c := roamingOf(t)
	c.left, c.leftAt = t.Path().Addr, now
}

// moved records why a tunnel has come to its present path.
func (r *roaming) moved(t *hostmap.Tunnel, from plane.Path, why string, now mono.Time) {
	c := roamingOf(t)
	m := lanes.Move{At: now, From: r.name(from), To: r.name(t.Path()), Reason: why}
	c.moves.Add(m)
	r.Out.Log.Info("Tunnel moved", "peer", t.Cert.Name, "addr", t.Peer.Addr, "from", m.From, "to", m.To, "reason", why)
	if t.Primary() {
		r.arm(t, now)
		r.discovery.Roamed(t.Cert, udpAddr(t))
	}
}

// udpAddr returns where other hosts might reach t's peer, which is nowhere for a fixed path.
func udpAddr(t *hostmap.Tunnel) netip.AddrPort {
	if t.Fixed() {
		return netip.AddrPort{}
	}
	return t.Path().Addr
}

func (r *roaming) name(path plane.Path) string {
	if path.Relay != nil {
		return "relay"
	} else if path.OverTCP() {
		return hostmap.Describe(path)
	} else if path.Link != 0 {
		return fmt.Sprintf("%s to %s", netip.AddrPortFrom(path.Local, r.Self.Ports[path.Port]), path.Addr)
	}
	return fmt.Sprintf(":%d to %s", r.Self.Ports[path.Port], path.Addr)
}

// roam follows an authentic packet that came straight from a new address, or to another of ours.
func (r *roaming) roam(t *hostmap.Tunnel, from plane.Path, now mono.Time) {
	r.follow(t, from, false, now)
}

// follow is roam, for a path that may just have answered a test.
func (r *roaming) follow(t *hostmap.Tunnel, from plane.Path, answered bool, now mono.Time) {
	c, old := roamingOf(t), t.Path()
	if from.OverTCP() {
		r.followConnection(t, from, now)
		return
	}
	if !old.Fixed() && old.Addr == from.Addr && old.Local == from.Local || from.Addr == c.left && now.Sub(c.leftAt) < compat.RoamBack ||
		r.nebulaPaths.Expects(t, from, now) || r.nebulaPaths.HasAlias(t.Peer.Primary(), from.Addr) || !r.allows(t, from) {
		return
	}
	// Each direction has its own path, so a Laneway peer may well stay on a link of its own that only sends, or on one of ours that only receives.
	otherLink := old.Relay == nil && old.Link != 0 && from.Addr.Addr() == old.Addr.Addr() && !r.Self.Links.SameLink(from.Local, old.Local)
	if !t.Quirks().SinglePath && !answered && (from.Addr == c.abandoned || otherLink) {
		if now.Sub(c.tested) >= returnGap {
			c.back, c.tested = from, now
			r.Out.Count.Tx.TestRequest++
			t.SendOn(from, wire.TypeTest, wire.SubtypeTestRequest, hostmap.ReturnLabel.Body(), now)
		}
		return
	}
	why := "a direct path works"
	if !old.Fixed() {
		why = "the peer roamed"
		if !t.Quirks().SinglePath { // its lanes come to any of our ports
			from.Port = old.Port
		}
	}
	r.Out.Count.Roams++
	r.leaving(t, now)
	mode := hostmap.Forced
	if old.Fixed() || r.onStandby(t) || r.discovery.Preferred(from.Addr.Addr()) && !r.discovery.Preferred(old.Addr.Addr()) { // which probeBetter has found
		mode = hostmap.AfterDrain
	}
	t.Move(from, mode, now)
	r.moved(t, old, why, now)
	r.lanes.Wake(t.Tunnel, now)
}

// followConnection takes a peer that has connected anew, as after this host's upgrade.
func (r *roaming) followConnection(t *hostmap.Tunnel, from plane.Path, now mono.Time) {
	old := t.Path()
	from.Channel = 0
	if old.Carrier != underlay.AcceptedTCP || from.Carrier != old.Carrier || from == old || !r.Self.Allows(t.Cert.Addrs, from.Addr.Addr()) {
		return
	}
	for _, other := range t.Peer.Tunnels() { // the peer may not yet send on our primary
		if other.Path() == old && other.Stage() == hostmap.Live {
			other.Move(from, hostmap.Forced, now)
			r.moved(other, old, "the peer connected again", now)
			r.lanes.Wake(other.Tunnel, now)
		}
	}
}

// replied takes a test reply. If it answers the test of a path that follow would not take unproven, the tunnel moves there.
func (r *roaming) replied(t *hostmap.Tunnel, label wire.Label, now mono.Time) {
	c, back := roamingOf(t), roamingOf(t).back
	if label != hostmap.ReturnLabel || !back.Addr.IsValid() {
		return
	}
	if c.back = (plane.Path{}); back.Addr == c.abandoned {
		c.abandoned = netip.AddrPort{}
	}
	r.follow(t, back, true, now)
}

func (r *roaming) allows(t *hostmap.Tunnel, from plane.Path) bool {
	links, remote, port := r.Self.Links, from.Addr.Addr(), t.Path().Addr.Port()
	if t.Fixed() { // so it has no port of its own
		port = from.Addr.Port()
	}
	return links.Cost(from) != uplink.Gone && r.Self.Allows(t.Cert.Addrs, remote) && len(links.Routes(netip.AddrPortFrom(remote, port))) > 0
}

// answerTest replies to a test request. One that came straight from the peer is answered that way, if it is looking for a path.
func (r *roaming) answerTest(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	switch {
	case e.From.Relay != nil:
	case e.From.OverTCP():
		r.followConnection(t, e.From, now)
	case t.Quirks().SinglePath && (!t.Fixed() || r.Self.AsNebula): // the plane spaces out its roam events
		r.roam(t, e.From, now)
	case t.Fixed() && r.allows(t, e.From):
		t.SendOn(r.Self.Links.Answer(e.From), wire.TypeTest, wire.SubtypeTestReply, e.Body, now)
		return
	}
	t.Send(wire.TypeTest, wire.SubtypeTestReply, e.Body, now)
}

func (r *roaming) couldBeBetter(t *hostmap.Tunnel) bool {
	return t.Fixed() || len(r.Self.Config.PreferredRanges) > 0 && !r.Self.Config.Lighthouse.AmLighthouse &&
		!r.discovery.Preferred(t.Path().Addr.Addr()) || r.onStandby(t)
}

// probeBetter tests the better addresses of a tunnel that is new or in use. A reply
// from one of them is a roam like any other.
func (r *roaming) probeBetter(t *hostmap.Tunnel, now mono.Time) {
	c := roamingOf(t)
	if !r.couldBeBetter(t) {
		return
	}
	// The dialler of a connection keeps it open, and never stops looking for UDP.
	dialled := t.Path().Carrier == underlay.DialledTCP
	if dialled && now.Sub(t.Activity().Heard) >= lastProbeGap {
		r.Out.Test(t, now)
	}
	if c.probeGap < lastProbeGap || t.Flowing(lastProbeGap, now) || dialled {
		var routes []plane.Path
		for _, remote := range r.discovery.Candidates(t.Peer.Addr) {
			if t.Fixed() || r.discovery.Preferred(remote.Addr()) || r.leavesStandby(t, remote) {
				routes = append(routes, r.Self.Routes(remote, 1)...)
			}
		}
		r.prober.Try(t, routes, now)
		if t.Relayed() && t.Laneway() && c.probeGap == lastProbeGap && now >= c.calls.At { // so plain hole punches have failed
			c.calls.Fail(r.Rand, firstCallGap, lastCallGap, now)
			r.rendezvous.Call(t.Peer.Addr, wire.NeedDirect, now)
		}
		if now.Sub(c.queried) >= r.Self.Config.Timers.RequeryWait {
			c.queried = now
			r.discoverer.query(t.Peer.Addr, now)
		}
	}
	c.probeGap = min(2*c.probeGap, lastProbeGap)
	r.arm(t, now)
}

// migrate puts a tunnel on another pair of addresses, and has the peer follow.
func (r *roaming) migrate(t *hostmap.Tunnel, to plane.Path, mode hostmap.MoveMode, why string, now mono.Time) {
	old := t.Path()
	r.leaving(t, now)
	if old.Addr != to.Addr {
		roamingOf(t).abandoned = old.Addr
	}
	t.Move(to, mode, now)
	r.moved(t, old, why, now)
	r.Out.TestOn(t, to, now)
}

// abandoned returns the last of the peer's addresses that this host itself has left, if only with its base.
func abandoned(t *hostmap.Tunnel) netip.AddrPort {
	if primary := t.Path().Addr; t.BasePath().Addr.Addr() != primary.Addr() {
		return primary
	}
	return roamingOf(t).abandoned
}

// onStandby reports whether a tunnel with Nebula goes through a VPN or a backup link although another of the peer's addresses costs less.
// Between Laneway hosts the lanes see to that.
func (r *roaming) onStandby(t *hostmap.Tunnel) bool {
	return t.Quirks().SinglePath && (!r.Self.Links.Offered(t.Path().Local) || r.Self.Links.Cost(t.Path()) > 0) &&
		slices.ContainsFunc(r.discovery.Candidates(t.Peer.Addr), func(remote netip.AddrPort) bool { return r.leavesStandby(t, remote) })
}

func (r *roaming) leavesStandby(t *hostmap.Tunnel, remote netip.AddrPort) bool {
	links, current, best := r.Self.Links, t.Path(), r.Self.Routes(remote, 1)
	// The monitor sees to the address that a failover has left, and knows when that must be held down.
	if r.nebulaPaths.Monitors(t) && links.Offered(current.Local) {
		current = r.nebulaPaths.Preferred(t)
	}
	elsewhere := remote.Addr() != current.Addr.Addr() && remote.Addr() != t.Path().Addr.Addr()
	return t.Quirks().SinglePath && (elsewhere || !links.Offered(current.Local)) && len(best) > 0 && links.Offered(best[0].Local) &&
		links.Cost(best[0]) < links.Cost(current) && links.PairCost(best[0], 0) < links.PairCost(current, 0)
}

// pairs lists the pairs of addresses that may reach a tunnel's peer. Unless it is told to, it leaves out those that cost more than its current path.
func (r *roaming) pairs(t *hostmap.Tunnel, costly bool) (pairs []plane.Path) {
	links, current := r.Self.Links, t.Path()
	pairs = links.Routes(current.Addr)
	for _, remote := range r.discovery.Candidates(t.Peer.Addr) {
		if remote.Addr() != current.Addr.Addr() {
			pairs = append(pairs, links.Routes(remote)...)
		}
	}
	return slices.DeleteFunc(pairs, func(p plane.Path) bool {
		return links.MayLoop(p, current) || !r.Self.Allows(t.Cert.Addrs, p.Addr.Addr()) ||
			!costly && !t.Forbidden() && links.PairCost(p, 0) > links.PairCost(current, 0)
	})
}
