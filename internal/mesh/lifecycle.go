package mesh

import (
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/firewall"
	"laneway/internal/handshake"
	"laneway/internal/lanes"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// lifecycle makes and ends tunnels, and chooses each peer's primary.
type lifecycle struct {
	hostmap.Env
	lastHops lastHops
	lanes    *lanes.Manager
	relays   *relay.Manager
	// lanePaths and nebulaPaths are the controllers of the two kinds of peer.
	lanePaths   *lanePaths
	nebulaPaths *nebula.Paths

	// promoted is told of each new primary, and of the one before it, if any.
	promoted func(t, old *hostmap.Tunnel, now mono.Time)
	// removed is told of each tunnel that ends, while it is still in the plane.
	// last says that it leaves the peer without a primary.
	removed func(t *hostmap.Tunnel, last bool, now mono.Time)
	// trusted closes a tunnel whose certificate no longer passes, and reports whether it stays.
	trusted func(t *hostmap.Tunnel, now mono.Time) bool
}

// agreement is a handshake's result, with all of its tunnel that depends on nothing else.
type agreement struct {
	handshake.Result
	spec plane.TunnelSpec
}

// agree may be called from any goroutine.
func agree(p *plane.Plane, res handshake.Result) *agreement {
	a := &agreement{res, plane.TunnelSpec{
		LocalIndex: res.LocalIndex, RemoteIndex: res.PeerIndex, Send: res.Keys.Send, Recv: res.Keys.Recv,
		Initiator: res.Initiator, Addrs: res.Peer.Addrs, Peer: firewall.PeerOf(res.Peer),
	}}
	// An offer that we cannot read leaves a tunnel like Nebula's.
	if offer, err := wire.ParseOffer(res.Offer); res.Offer != nil && err == nil {
		a.spec.Offer = offer
	}
	a.spec.Keys = p.KeysFor(&a.spec)
	a.spec.Keys.Expand()
	return a
}

// install adds a tunnel that receives, but that nothing is sent on yet.
func (r *lifecycle) install(res *agreement, path plane.Path, now mono.Time) (*hostmap.Tunnel, error) {
	spec := res.spec
	spec.Path = r.firstPath(res.Peer.Addrs[0], res.Offer != nil, path, now)
	pt, err := r.Plane.AddTunnel(spec, now)
	if err != nil {
		return nil, fmt.Errorf("adding the tunnel: %w", err)
	}
	t := &hostmap.Tunnel{Tunnel: pt, Cert: res.Peer, Own: res.Local, PeerTime: res.PeerTime, NamedVersion: res.NamedVersion, Created: now}
	r.Table.Insert(t)
	return t, nil
}

// accept takes a tunnel on which the peer has just proved its key.
func (r *lifecycle) accept(t *hostmap.Tunnel, now mono.Time) {
	t.Accept(r.controllerFor(t))
	var last *plane.Tunnel
	if t.Peer.Primary() != nil {
		last = t.Peer.Primary().Tunnel
	}
	t.TakeFlows(last, now)
	if t.Laneway() {
		r.lanes.Add(t.Tunnel, last, lanePeer(t), t.Retried, now)
	}
	if old := t.Peer.Primary(); old != nil && r.outranks(old, t) {
		r.retire(t, now)
	} else {
		r.promote(t, now)
	}
	spare := slices.DeleteFunc(slices.Clone(t.Peer.Tunnels()), func(o *hostmap.Tunnel) bool {
		return o.Stage() == hostmap.Unconfirmed || o.Primary()
	})
	if len(spare) >= hostmap.MaxLivePerPeer {
		r.close(spare[0], "too many tunnels", now)
	}
}

func (r *lifecycle) controllerFor(t *hostmap.Tunnel) hostmap.PathController {
	switch {
	case t.Laneway():
		return r.lanePaths
	case r.Self.AsNebula:
		return hostmap.Unwatched{}
	}
	return r.nebulaPaths
}

// outranks settles two handshakes that crossed between Laneway hosts: both ends
// keep the one that the lower address began. Otherwise the newer tunnel wins.
func (r *lifecycle) outranks(old, t *hostmap.Tunnel) bool {
	if !old.Laneway() || !t.Laneway() || old.Initiator() == t.Initiator() || t.PeerRestartedSince(old.Tunnel) {
		return false
	}
	// Both ends must judge alike, so the time that our answer took does not count.
	began := t.Created
	if !t.Initiator() {
		began = t.Asked
	}
	crossed := old.ConfirmedAt == 0 || began <= old.ConfirmedAt
	return crossed && old.Initiator() == r.leads(t)
}

// leads reports whether it falls to this host to close a spare tunnel first. If
// both did at once, each might close the one that the other sends on.
func (r *lifecycle) leads(t *hostmap.Tunnel) bool {
	return r.Self.Identity.Addrs()[0].Less(t.Peer.Addr)
}

func (r *lifecycle) promote(t *hostmap.Tunnel, now mono.Time) {
	old := t.Peer.Primary()
	retirementOf(t).timer.Stop()
	r.nebulaPaths.Succeeds(t, old, now)
	r.Table.SetPrimary(t.Peer, t)
	r.Plane.SetPrimary(t.Tunnel, now)
	if old != nil && old.Stage() == hostmap.Live {
		r.retire(old, now)
	}
	r.Out.Log.Info("Tunnel is up", "peer", t.Cert.Name, "addr", t.Peer.Addr, "remote", hostmap.Describe(t.Path()),
		"laneway", t.Laneway(), "initiator", t.Initiator(), "replaces", old != nil)
	r.promoted(t, old, now)
}

// close tells the peer, and removes the tunnel.
func (r *lifecycle) close(t *hostmap.Tunnel, why string, now mono.Time) {
	if t.Stage() == hostmap.Live || t.Stage() == hostmap.Unconfirmed {
		r.Out.Close(t, now)
	}
	r.remove(t, why, now)
}

// closePeer closes the primary last, so that no spare takes its place meanwhile.
func (r *lifecycle) closePeer(p *hostmap.Peer, why string, now mono.Time) {
	for _, t := range slices.Clone(p.Tunnels()) {
		if !t.Primary() {
			r.close(t, why, now)
		}
	}
	if p.Primary() != nil {
		r.close(p.Primary(), why, now)
	}
}

// remove is the one way in which a tunnel ends.
func (r *lifecycle) remove(t *hostmap.Tunnel, why string, now mono.Time) {
	if t.Stage() == hostmap.Gone {
		return
	}
	retirementOf(t).timer.Stop()
	r.Table.Delete(t)
	last := t.Primary() && !r.succeed(t, now)
	if last {
		r.Out.Log.Info("Tunnel is down", "peer", t.Cert.Name, "addr", t.Peer.Addr, "reason", why)
	}
	r.removed(t, last, now)
	r.Plane.RemoveTunnel(t.Tunnel)
}

// succeed hands a removed primary's place to the newest spare, if there is one.
func (r *lifecycle) succeed(t *hostmap.Tunnel, now mono.Time) bool {
	for _, spare := range slices.Backward(t.Peer.Tunnels()) {
		if spare.Stage() == hostmap.Live && !t.PeerRestartedSince(spare.Tunnel) {
			r.promote(spare, now)
			return true
		}
	}
	r.Table.SetPrimary(t.Peer, nil)
	for _, spare := range slices.Clone(t.Peer.Tunnels()) {
		if spare.Stage() != hostmap.Unconfirmed {
			r.remove(spare, "replaced", now)
		}
	}
	return false
}

// firstPath returns where a new tunnel begins.
func (r *lifecycle) firstPath(peer netip.Addr, laneway bool, arrival plane.Path, now mono.Time) plane.Path {
	if old := r.Table.Primary(peer); !laneway && r.nebulaPaths.SharesPath(old, arrival, now) {
		return old.Path()
	}
	return r.keepHop(peer, arrival, now)
}

// keepHop holds a new tunnel's path to the next hop that a failover has put its peer's last one on. What arrives does not show which hop works.
func (r *lifecycle) keepHop(peer netip.Addr, path plane.Path, now mono.Time) plane.Path {
	held := r.lastHops.find(peer, now)
	if old := r.Table.Primary(peer); old != nil {
		held = old.Path()
	}
	if held.Local == path.Local && held.Addr == path.Addr && held.Addr.IsValid() && r.Self.HeldToHop(held) {
		path.Link = held.Link
	}
	return path
}

// departed takes a peer's last tunnel as it ends.
func (r *lifecycle) departed(t *hostmap.Tunnel, now mono.Time) {
	if r.Self.HeldToHop(t.Path()) {
		r.lastHops.add(t.Peer.Addr, t.Path(), now)
	}
}
