package relay

import (
	"maps"
	"slices"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A relay entry belongs to one tunnel, its hop. When that is replaced, the entry is made again on the new one.

const (
	// The pause before such a request is repeated doubles from firstRepeat to lastRepeat.
	firstRepeat = 250 * time.Millisecond
	lastRepeat  = 16 * time.Second
)

// Migrate asks again, on a peer's new tunnel, for the ways on the older ones that we use. If a new certificate at either
// end is the cause, it also moves those that we are the relay for, since Nebula moves only its busy ones.
func (r *Manager) Migrate(old *hostmap.Tunnel, now mono.Time) {
	hop := old.Peer.Primary()
	if hop.Relayed() {
		return
	}
	// Handshakes that cross replace a hop twice, and the tunnels are then still on the first.
	var entries []*Entry
	renewed := false
	for _, t := range append(slices.DeleteFunc(slices.Clone(hop.Peer.Tunnels()), func(t *hostmap.Tunnel) bool { return t == hop || t == old }), old) {
		renewed = renewed || t.Stage() != hostmap.Unconfirmed && (hop.Own.Fingerprint != t.Own.Fingerprint || hop.Cert.Fingerprint != t.Cert.Fingerprint)
		for _, far := range hostmap.SortedAddrs(entriesOf(t).byFar) {
			entries = append(entries, entriesOf(t).byFar[far])
		}
	}
	for _, e := range entries {
		switch {
		case !r.holds(e): // evicted to make room for an earlier one
			continue
		case len(r.tunnelsVia(e)) > 0:
			if hop.Quirks().RelayPausesOnRequest {
				e.relay.Hold(now)
			}
			r.requestOn(hop, e.far, now)
		case e.role == Forwarder && hop.PeerRestartedSince(e.hop.Tunnel): // and so has lost the tunnel that went this way
			r.remove(e, now)
			continue
		case renewed && (r.Self.AsNebula || !r.renewedByNebula(e.hop)): // which is left to checkReplaced
			r.replay(e, now)
		}
		if next := e.successor(); next != nil {
			r.repeatUntilGranted(next, now)
		}
	}
}

// replay passes on the request of e's opposite hop again, if it has one.
func (r *Manager) replay(e *Entry, now mono.Time) {
	if in := e.other; in != nil && in.other == e && r.Self.Config.Relay.AmRelay {
		r.passOn(in.hop, wire.RelayControl{Type: wire.RelayRequest, Form: in.form, From: e.far, To: in.far, InitiatorIndex: in.remote}, now)
	}
}

// repeatUntilGranted covers the loss of a request or its response. An idle pair would not
// notice it, and Nebula takes a way for made once it has answered, and never asks for it itself.
func (r *Manager) repeatUntilGranted(e *Entry, now mono.Time) {
	gap := firstRepeat
	e.repeat.Stop()
	e.repeat = r.Timers.New(func(now mono.Time) {
		if e.state != Migrating && e.state != AwaitingAck || !e.hop.Primary() {
			e.on(repeatsEnd)
			return
		}
		if e.role == Endpoint && e.remote != 0 { // the relay has asked us meanwhile, and may then never answer
			r.open(e, now)
			return
		}
		if gap *= 2; gap <= lastRepeat {
			e.repeat.Set(now.Add(max(gap, r.grantTime(e)))) // or the answer to this repeat would end the hold of the next
		} else {
			e.on(repeatsEnd)
		}
		if e.role == Forwarder {
			r.replay(e, now)
		} else if len(r.Table.TunnelsTo(e.far)) > 0 {
			if old := e.predecessor(); old != nil && e.hop.Quirks().RelayPausesOnRequest {
				old.relay.Hold(now)
			}
			r.requestOn(e.hop, e.far, now)
		}
	})
	e.on(repeatsBegin)
	e.repeat.Set(now.Add(r.grantTime(e)))
}

// tryWay sends a test through such an entry, when the relay's own request has crossed ours. If both ends
// have asked, Nebula answers only one, so only the far host's reply can show the other that the way is open.
func (r *Manager) tryWay(e *Entry, now mono.Time) {
	if t := r.Table.Primary(e.far); t != nil && t.Relayed() && !t.Quirks().SendsNoReports {
		r.Out.Count.Tx.TestRequest++
		t.SendOn(e.relay.Path(), wire.TypeTest, wire.SubtypeTestRequest, hostmap.EntryLabel.Body(), now)
	}
}

// Replied takes a test reply, which stands for the grant if it answers tryWay.
func (r *Manager) Replied(t *hostmap.Tunnel, label wire.Label, now mono.Time) {
	entriesOf(t).answered = now
	if way := r.EntryOf(t.Path()); way != nil && !t.Quirks().SendsNoReports && label == hostmap.EntryLabel {
		if e := way.successor(); e != nil && e.pausesRelay() && e.remote != 0 {
			r.open(e, now)
		}
	}
}

// open puts an entry at an end of a pair to use.
func (r *Manager) open(e *Entry, now mono.Time) {
	e.establish(opened, now)
	// A Nebula that has gone back to the replaced hop answers there, with the old entry.
	if next := e.successor(); next != nil && next.pausesRelay() {
		e.relay.HandOff(e.relay, now)
	}
	r.moveTunnelsTo(e, now)
	r.mesh.Ready(e.far, e.hop, e.relay.Path(), now)
}

// grantTime is how long a request for a moving entry is given. It goes to the far host and back, and a new hop may not have been timed.
func (r *Manager) grantTime(e *Entry) time.Duration {
	var rtt time.Duration
	for _, hop := range e.hop.Peer.Tunnels() {
		rtt = max(rtt, 2*hop.RoundTrip())
	}
	for _, t := range r.Table.TunnelsTo(e.far) {
		if t.Relayed() {
			rtt = max(rtt, t.RoundTrip())
		}
	}
	return firstRepeat + rtt
}

// sendRequest asks for e. A relay that may be Nebula 1.9 is first rid of its older tunnels to this host. It panics if,
// at its check of one, an entry of that tunnel has been asked for on the new one and the far host has yet to answer.
func (r *Manager) sendRequest(e *Entry, msg wire.RelayControl, now mono.Time) {
	hop := e.hop
	if !hop.Primary() || !hop.Quirks().RelayPanicsOnMigration {
		r.send(hop, msg, now)
		return
	}
	for _, t := range hop.Peer.Tunnels() {
		if t != hop && t.Stage() != hostmap.Unconfirmed && t.Quirks().KeepsOldTunnels {
			t.MarkClosed(now)
			r.mesh.EnsureClosed(t, now)
		}
	}
	r.mesh.AfterCloses(hop, e.far, func(now mono.Time) {
		if r.holds(e) && hop.Primary() {
			r.send(hop, msg, now)
		}
	}, now)
}

// moveTunnelsTo moves the tunnels to e's far host off an older tunnel to the same relay.
func (r *Manager) moveTunnelsTo(e *Entry, now mono.Time) {
	for _, hop := range e.hop.Peer.Tunnels() {
		if old := entriesOf(hop).byFar[e.far]; old != nil && old.successor() == e {
			old.relay.HandOff(e.relay, now)
		}
	}
	for _, t := range r.Table.TunnelsTo(e.far) {
		if old := r.EntryOf(t.Path()); old != nil && old.successor() == e {
			mode := hostmap.AfterDrain
			if old.relay.HandedOff() { // so its data is on the new way already, and a drain could only fail
				mode = hostmap.Immediate
			}
			r.moveTunnel(t, e, mode, now)
		}
	}
}

func (r *Manager) moveTunnel(t *hostmap.Tunnel, to *Entry, mode hostmap.MoveMode, now mono.Time) {
	t.Move(to.relay.Path(), mode, now)
	r.mesh.WakeLanes(t, now)
}

// successor returns the entry that takes e's place on the tunnel that has replaced its hop, or nil.
func (e *Entry) successor() *Entry {
	if hop := e.hop.Peer.Primary(); hop != nil && hop != e.hop {
		if next := entriesOf(hop).byFar[e.far]; next != nil && next.role == e.role {
			return next
		}
	}
	return nil
}

// predecessor returns the granted entry that e takes the place of, or nil.
func (e *Entry) predecessor() *Entry {
	for _, t := range slices.Backward(e.hop.Peer.Tunnels()) {
		if earlier := entriesOf(t).byFar[e.far]; earlier != nil && earlier != e && earlier.usable() && earlier.role == e.role {
			return earlier
		}
	}
	return nil
}

// StillRelays reports whether a replaced tunnel has an entry that is in use, or whose successor may yet be granted.
func (r *Manager) StillRelays(t *hostmap.Tunnel, now mono.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(entriesOf(t).byFar)), func(e *Entry) bool {
		next := e.successor()
		switch {
		case next == nil && e.role == Forwarder && r.renewedByNebula(t) && now.Sub(t.Peer.Primary().Created) < proofTime:
			return true
		case next != nil && (!next.usable() || next.state == AwaitingAck) && now.Sub(next.hop.Created) < hostmap.FollowTime:
			return true
		case next != nil && next.usable() && t.Quirks().FramesFollowPrimary:
			return now.Sub(next.granted) < compat.CloseAfter
		}
		return now.Sub(e.relay.LastUsed()) < relayIdle
	})
}
