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
// a tunnel or an entry that we have lost, and it falls to us to tell it, to dial it, or to make the entry again.

// Patience returns how long a tunnel may be silent before it is ended. One that is relayed, or is a relay tunnel,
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
	for _, target := range hostmap.SortedAddrs(entriesOf(t).byTarget) {
		for _, inner := range r.tunnelsVia(entriesOf(t).byTarget[target]) {
			r.Out.Close(inner, now)
		}
	}
	if t.Relayed() || r.HasEntries(t) {
		r.Out.Close(t, now)
	}
}

// lose ends a tunnel whose entry is gone. Its peer cannot be told, so if it is busy it is dialled by any other path.
// A Nebula is then sent the close, or it could go back to the lost tunnel. After a pause of ours it is not known
// whether the pair is busy, and a Nebula may be calling already, so the dial is left to that close.
func (r *Manager) lose(t *hostmap.Tunnel, now mono.Time) {
	if t.Primary() && t.Flowing(idleTime+t.Paused(), now) {
		r.mesh.EnsureClosed(t, now)
	}
	if t.Primary() && t.Flowing(idleTime, now) {
		r.mesh.Dial(t.Peer.Addr, now) // while the tunnel still shows how the peer was reached
	}
	r.mesh.Remove(t, "its relay is gone", now)
}

// outlivesOther reports whether a forwarder's entry stays when its other half ends. A target may have several addresses, with an entry for each.
// A Nebula that has lost its tunnel to the target asks again only for the entry of the first. It would go on using any other, and nothing would make that again.
func (e *Entry) outlivesOther(targetTunnel *hostmap.Tunnel) bool {
	return e.tunnel.Quirks().RequestsEntryOnce && e.usable() && e.target != targetTunnel.Peer.Addr
}

// repeatResponse precedes a handshake through an entry that has worked. If the target has a new tunnel to an old Nebula relay, the relay leaves
// its first request there unanswered. A Nebula that our handshake reaches before its second then sends with index 0 for good. Our response, sent again,
// makes the relay answer it. None is sent after a request of ours, as the relay would no longer repeat that to the target.
func (r *Manager) repeatResponse(e *Entry, via []*hostmap.Tunnel, now mono.Time) {
	worked := func(t *hostmap.Tunnel) bool { return t.Quirks().UsesUnansweredEntry && t.Activity().Heard > e.asked }
	if e.usable() && e.tunnel.Quirks().RelayIgnoresFirstRequest && slices.ContainsFunc(via, worked) {
		r.send(e.tunnel, wire.RelayControl{
			Type: wire.RelayResponse, Form: wire.OldForm, From: e.target, To: r.Self.Identity.Addrs()[0],
			InitiatorIndex: e.remote, ResponderIndex: e.local,
		}, now)
	}
}

// EndedHere reports whether this host is a relay whose entry under an index is gone, and not merely awaited.
func (r *Manager) EndedHere(index wire.Index) bool {
	e := r.byIndex[index]
	return r.Self.Config.Relay.AmRelay && (e == nil || e.role == Forwarder && !r.exists(e.other) && !r.exists(e.onward))
}

// Revive takes a handshake datagram that came in a frame which led nowhere. For a message 1 it has the entry
// made again, so that the sender's next retry arrives. An entry at an end is known by the index that one of the sender's addresses had.
func (r *Manager) Revive(index wire.Index, from plane.Path, datagram []byte, now mono.Time) {
	h, _ := wire.ParseHeader(datagram) // as the plane has
	body := datagram[wire.HeaderLen:]
	if e := r.byIndex[index]; e != nil {
		if e.role == Forwarder && e.usable() && h.Counter == 1 && r.Self.Config.Relay.AmRelay {
			r.passOn(e.tunnel, wire.RelayControl{Type: wire.RelayRequest, Form: e.form, From: e.tunnel.Peer.Addr, To: e.target, InitiatorIndex: e.remote}, now)
		}
		return
	}
	for _, relayTunnel := range r.lapsed {
		if relayTunnel.Stage() == hostmap.Closing || relayTunnel.Path().Addr.Addr() != from.Addr.Addr() {
			continue
		}
		if h.Counter != 1 {
			r.relayedReply(relayTunnel, h, body, now)
			continue
		}
		for _, network := range r.Self.Handshakes.ClaimedNetworks(body) {
			if entriesOf(relayTunnel).indexFor(network.Addr()) == index {
				r.requestOn(relayTunnel, network.Addr(), now)
				return
			}
		}
	}
}

// relayedReply passes on a message 2 as if it had come by the entry that its message 1 took on a relay tunnel.
func (r *Manager) relayedReply(relayTunnel *hostmap.Tunnel, h wire.Header, body []byte, now mono.Time) {
	if target, ok := r.mesh.Dialling(h.Index); ok {
		if e := entriesOf(relayTunnel).byTarget[target]; e != nil && e.role == Endpoint && e.usable() {
			r.mesh.HandleReply(plane.Event{Header: h, Body: body, From: e.relay.Path()}, now)
		}
	}
}

// Adopt takes a new primary. A Nebula relay sends its frames by the entry of the first of the peer's addresses that
// has one, which may have lapsed here. So each address ahead of the one that was dialled gets its entry, as a second name for the one in use.
func (r *Manager) Adopt(t *hostmap.Tunnel, now mono.Time) {
	current := r.EntryOf(t.Path())
	if current == nil {
		return
	}
	if current.crossed = 0; !current.tunnel.Quirks().RelayUsesFirstAddress || !slices.Contains(r.lapsed, current.tunnel) {
		return
	}
	for _, addr := range t.Cert.Addrs[:max(0, slices.Index(t.Cert.Addrs, current.target))] {
		if e := r.entry(current.tunnel, addr, Endpoint, now); e != nil && !e.usable() {
			e.setRemote(current.remote)
			if current.usable() {
				e.establish(opened, current.responded)
			}
		}
	}
}
