package relay

import (
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Through a relay an unknown index draws no recv_error, and no message ends a relay entry. So a Nebula goes on using
// a tunnel or an entry that we have lost, and it falls to us to tell it, to call it, or to make the entry again.

// Patience returns how long a tunnel may be silent before it is ended. One that is relayed, or is a hop,
// is given as long as Nebula may give it, which spends up to two checks before its test.
func (r *Manager) Patience(t *hostmap.Tunnel) time.Duration {
	timers := r.Self.Config.Timers
	if t.Relayed() || r.HasEntries(t) {
		return timers.PendingDeletion + 2*timers.ConnectionAlive
	}
	return timers.PendingDeletion
}

// SayGoodbye precedes the end of a silent tunnel. A relay that is only paused will pass these closes on.
func (r *Manager) SayGoodbye(t *hostmap.Tunnel, now mono.Time) {
	for _, far := range hostmap.SortedAddrs(entriesOf(t).byFar) {
		for _, inner := range r.tunnelsVia(entriesOf(t).byFar[far]) {
			r.Out.Close(inner, now)
		}
	}
	if t.Relayed() || r.HasEntries(t) {
		r.Out.Close(t, now)
	}
}

// lose ends a tunnel whose way is gone. Its peer cannot be told, so if it is busy it is called by any other way.
// A Nebula is then sent the close, or it could go back to the lost tunnel.
func (r *Manager) lose(t *hostmap.Tunnel, now mono.Time) {
	if t.Primary() && t.Flowing(relayIdle, now) {
		r.mesh.EnsureClosed(t, now)
		r.mesh.Dial(t.Peer.Addr, now) // while the tunnel still shows how the peer was reached
	}
	r.mesh.Remove(t, "its relay is gone", now)
}

// outlivesFar reports whether a middle entry stays when its other half, on farHop, ends. A Nebula asks
// again only for the way that is named after the far host's first address, and takes any other for made.
func (e *Entry) outlivesFar(farHop *hostmap.Tunnel) bool {
	return e.hop.Quirks().RequestsEntryOnce && e.usable() && e.far != farHop.Peer.Addr
}

// repeatGrant precedes a call by a way that has worked. A 1.6.1 relay does not answer the first request on the far host's new hop, and
// a Nebula that is called before its second sends with index 0 from then on. Our response has the relay answer it.
// None is sent after a request of ours, as the relay would no longer repeat that to the far host.
func (r *Manager) repeatGrant(e *Entry, via []*hostmap.Tunnel, now mono.Time) {
	worked := func(t *hostmap.Tunnel) bool { return t.Quirks().UsesUnansweredEntry && t.Activity().Heard > e.asked }
	if e.usable() && e.hop.Quirks().RelayIgnoresFirstRequest && slices.ContainsFunc(via, worked) {
		r.send(e.hop, wire.RelayControl{
			Type: wire.RelayResponse, Form: wire.OldForm, From: e.far, To: r.Self.Identity.Addrs()[0],
			InitiatorIndex: e.remote, ResponderIndex: e.local,
		}, now)
	}
}

// EndedHere reports whether this host is a relay whose way under an index is gone, and not merely awaited.
func (r *Manager) EndedHere(index wire.Index) bool {
	e := r.byIndex[index]
	return r.Self.Config.Relay.AmRelay && (e == nil || e.role == Forwarder && !r.holds(e.other) && !r.holds(e.onward))
}

// Revive takes a handshake datagram that came in a frame which led nowhere. For a message 1 it has the way
// made again, so that the sender's next retry arrives. An entry at an end is known by the index that one of the sender's addresses had.
func (r *Manager) Revive(index wire.Index, from plane.Path, datagram []byte, now mono.Time) {
	h, _ := wire.ParseHeader(datagram) // as the plane has
	body := datagram[wire.HeaderLen:]
	if e := r.byIndex[index]; e != nil {
		if e.role == Forwarder && e.usable() && h.Counter == 1 && r.Self.Config.Relay.AmRelay {
			r.passOn(e.hop, wire.RelayControl{Type: wire.RelayRequest, Form: e.form, From: e.hop.Peer.Addr, To: e.far, InitiatorIndex: e.remote}, now)
		}
		return
	}
	for _, hop := range r.lapsed {
		if hop.Stage() == hostmap.Closing || hop.Path().Addr.Addr() != from.Addr.Addr() {
			continue
		}
		if h.Counter != 1 {
			r.relayedReply(hop, h, body, now)
			continue
		}
		for _, network := range r.Self.Handshakes.ClaimedNetworks(body) {
			if entriesOf(hop).indexFor(network.Addr()) == index {
				r.requestOn(hop, network.Addr(), now)
				return
			}
		}
	}
}

// relayedReply passes on a message 2 as if it had come by the way that its message 1 took on a hop.
func (r *Manager) relayedReply(hop *hostmap.Tunnel, h wire.Header, body []byte, now mono.Time) {
	if far, ok := r.mesh.Dialling(h.Index); ok {
		if e := entriesOf(hop).byFar[far]; e != nil && e.role == Endpoint && e.usable() {
			r.mesh.HandleReply(plane.Event{Header: h, Body: body, From: e.relay.Path()}, now)
		}
	}
}

// Adopt takes a new primary. A Nebula relay sends its frames by the entry of the first of the peer's addresses that
// has one, which may have lapsed here. So each address ahead of the one that was called gets its entry, as a second name for that way.
func (r *Manager) Adopt(t *hostmap.Tunnel, now mono.Time) {
	way := r.EntryOf(t.Path())
	if way == nil || !way.hop.Quirks().RelayUsesFirstAddress || !slices.Contains(r.lapsed, way.hop) {
		return
	}
	for _, addr := range t.Cert.Addrs[:max(0, slices.Index(t.Cert.Addrs, way.far))] {
		if e := r.entry(way.hop, addr, Endpoint, now); e != nil && !e.usable() {
			e.setRemote(way.remote)
			if way.usable() {
				e.establish(opened, way.granted)
			}
		}
	}
}
