package mesh

import (
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/firewall"
	"laneway/internal/handshake"
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// maxLivePerPeer is Nebula's own bound.
const maxLivePerPeer = 5

// lifecycle makes and ends tunnels, and chooses each peer's primary.
type lifecycle struct {
	Env
	lanes  *lanes.Manager
	relays *relays
	// lanePaths and nebulaPaths are the controllers of the two kinds of peer.
	lanePaths   *lanePaths
	nebulaPaths *nebulaPaths

	// promoted is told of each new primary, and of the one before it, if any.
	promoted func(t, old *tunnel, now mono.Time)
	// removed is told of each tunnel that ends, while it is still in the plane.
	// last says that it leaves the peer without a primary.
	removed func(t *tunnel, last bool, now mono.Time)
	// trusted closes a tunnel whose certificate no longer passes, and reports whether it stays.
	trusted func(t *tunnel, now mono.Time) bool
}

// install adds a tunnel that receives, but that nothing is sent on yet.
func (r *lifecycle) install(res handshake.Result, path plane.Path, now mono.Time) (*tunnel, error) {
	spec := plane.TunnelSpec{
		LocalIndex: res.LocalIndex, RemoteIndex: res.PeerIndex, Send: res.Keys.Send, Recv: res.Keys.Recv,
		Initiator: res.Initiator, Addrs: res.Peer.Addrs, Peer: firewall.PeerOf(res.Peer), Path: r.firstPath(res.Peer.Addrs[0], res.Offer != nil, path, now),
	}
	// An offer that we cannot read leaves a tunnel like Nebula's.
	if offer, err := wire.ParseOffer(res.Offer); res.Offer != nil && err == nil {
		spec.Offer = offer
	}
	pt, err := r.Plane.AddTunnel(spec, now)
	if err != nil {
		return nil, fmt.Errorf("adding the tunnel: %w", err)
	}
	t := &tunnel{Tunnel: pt, cert: res.Peer, own: res.Local, peerTime: res.PeerTime, namedVersion: res.NamedVersion, created: now}
	r.Table.insert(t)
	return t, nil
}

// accept takes a tunnel on which the peer has just proved its key.
func (r *lifecycle) accept(t *tunnel, now mono.Time) {
	t.Accept(r.controllerFor(t))
	var last *plane.Tunnel
	if t.peer.primary != nil {
		last = t.peer.primary.Tunnel
	}
	t.TakeFlows(last, now)
	if t.Laneway() {
		r.lanes.Add(t.Tunnel, last, t.cert.Name, t.retried, now)
	}
	if old := t.peer.primary; old != nil && r.outranks(old, t) {
		r.retire(t, now)
	} else {
		r.promote(t, now)
	}
	spare := slices.DeleteFunc(slices.Clone(t.peer.tunnels), func(o *tunnel) bool {
		return o.stage == unconfirmed || o.primary()
	})
	if len(spare) >= maxLivePerPeer {
		r.close(spare[0], "too many tunnels", now)
	}
}

func (r *lifecycle) controllerFor(t *tunnel) PathController {
	switch {
	case t.Laneway():
		return r.lanePaths
	case r.Self.asNebula:
		return Unwatched{}
	}
	return r.nebulaPaths
}

// outranks settles two handshakes that crossed between Laneway hosts: both ends
// keep the one that the lower address began. Otherwise the newer tunnel wins.
func (r *lifecycle) outranks(old, t *tunnel) bool {
	if !old.Laneway() || !t.Laneway() || old.Initiator() == t.Initiator() || t.PeerRestartedSince(old.Tunnel) {
		return false
	}
	// Both ends must judge alike, so the time that our answer took does not count.
	began := t.created
	if !t.Initiator() {
		began = t.asked
	}
	crossed := old.confirmed == 0 || began <= old.confirmed
	return crossed && old.Initiator() == r.leads(t)
}

// leads reports whether it falls to this host to close a spare tunnel first. If
// both did at once, each might close the one that the other sends on.
func (r *lifecycle) leads(t *tunnel) bool { return r.Self.id.Addrs()[0].Less(t.peer.addr) }

func (r *lifecycle) promote(t *tunnel, now mono.Time) {
	old := t.peer.primary
	retirementOf(t).timer.Stop()
	if old != nil && old.stage == live && old.Path() != t.Path() && t.Quirks().DeliversOutOfOrder {
		r.nebulaPaths.drain(old, now)
	}
	r.Table.setPrimary(t.peer, t)
	r.Plane.SetPrimary(t.Tunnel, now)
	if old != nil && old.stage == live {
		r.retire(old, now)
	}
	r.Out.log.Info("Tunnel is up", "peer", t.cert.Name, "addr", t.peer.addr, "remote", describe(t.Path()),
		"laneway", t.Laneway(), "initiator", t.Initiator(), "replaces", old != nil)
	r.promoted(t, old, now)
}

// close tells the peer, and removes the tunnel.
func (r *lifecycle) close(t *tunnel, why string, now mono.Time) {
	if t.stage == live || t.stage == unconfirmed {
		r.Out.close(t, now)
		r.closeAheadOfHandshake(t, now)
	}
	r.remove(t, why, now)
}

// closePeer closes the primary last, so that no spare takes its place meanwhile.
func (r *lifecycle) closePeer(p *peer, why string, now mono.Time) {
	for _, t := range slices.Clone(p.tunnels) {
		if !t.primary() {
			r.close(t, why, now)
		}
	}
	if p.primary != nil {
		r.close(p.primary, why, now)
	}
}

// remove is the one way in which a tunnel ends.
func (r *lifecycle) remove(t *tunnel, why string, now mono.Time) {
	if t.stage == gone {
		return
	}
	retirementOf(t).timer.Stop()
	r.Table.delete(t)
	last := t.primary() && !r.succeed(t, now)
	if last {
		r.Out.log.Info("Tunnel is down", "peer", t.cert.Name, "addr", t.peer.addr, "reason", why)
	}
	r.removed(t, last, now)
	r.Plane.RemoveTunnel(t.Tunnel)
}

// succeed hands a removed primary's place to the newest spare, if there is one.
func (r *lifecycle) succeed(t *tunnel, now mono.Time) bool {
	for _, spare := range slices.Backward(t.peer.tunnels) {
		if spare.stage == live && !t.PeerRestartedSince(spare.Tunnel) {
			r.promote(spare, now)
			return true
		}
	}
	r.Table.setPrimary(t.peer, nil)
	for _, spare := range slices.Clone(t.peer.tunnels) {
		if spare.stage != unconfirmed {
			r.remove(spare, "replaced", now)
		}
	}
	return false
}

// firstPath returns where a new tunnel begins.
func (r *lifecycle) firstPath(peer netip.Addr, laneway bool, arrival plane.Path, now mono.Time) plane.Path {
	if old := r.Table.primaries[peer]; !laneway && r.nebulaPaths.sharesPath(old, arrival, now) {
		return old.Path()
	}
	return r.keepHop(peer, arrival)
}

// keepHop holds a new tunnel's path to the next hop that a failover has put its peer's primary on. What arrives does not show which hop works.
func (r *lifecycle) keepHop(peer netip.Addr, path plane.Path) plane.Path {
	if old := r.Table.primaries[peer]; old != nil {
		if held := old.Path(); r.Self.heldToHop(held) && held.Local == path.Local && held.Addr == path.Addr {
			path.Link = held.Link
		}
	}
	return path
}
