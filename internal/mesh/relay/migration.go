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

// An entry belongs to one relay tunnel. When that is replaced, the entry is made again on the new one.

const (
	// The pause before such a request is repeated doubles from firstRepeat to lastRepeat.
	firstRepeat = 250 * time.Millisecond
	lastRepeat  = 16 * time.Second
	// maxResponseTime allows for two hops by satellite. A longer round trip is that of a test which has waited out a pause.
	maxResponseTime = 2 * time.Second
)

// Migrate asks again, on a peer's new tunnel, for the entries on the older ones that we use. If a new certificate at either
// end is the cause, it also moves those that we are the relay for, since Nebula moves only its busy ones.
func (r *Manager) Migrate(old *hostmap.Tunnel, now mono.Time) {
	relayTunnel := old.Peer.Primary()
	if relayTunnel.Relayed() {
		return
	}
	// Handshakes that cross replace a relay tunnel twice, and the tunnels are then still on the first.
	var entries []*Entry
	renewed := false
	for _, t := range append(slices.DeleteFunc(slices.Clone(relayTunnel.Peer.Tunnels()), func(t *hostmap.Tunnel) bool { return t == relayTunnel || t == old }), old) {
		renewed = renewed || t.Stage() != hostmap.Unconfirmed && (relayTunnel.Own.Fingerprint != t.Own.Fingerprint || relayTunnel.Cert.Fingerprint != t.Cert.Fingerprint)
		for _, target := range hostmap.SortedAddrs(entriesOf(t).byTarget) {
			entries = append(entries, entriesOf(t).byTarget[target])
		}
	}
	for _, e := range entries {
		switch {
		case !r.exists(e): // evicted to make room for an earlier one
			continue
		case len(r.tunnelsVia(e)) > 0:
			if relayTunnel.Quirks().RelayPausesOnRequest {
				e.relay.Hold(now)
			}
			r.requestOn(relayTunnel, e.target, now)
		case e.role == Forwarder && relayTunnel.PeerRestartedSince(e.tunnel.Tunnel): // and so has lost the tunnel that went through it
			r.remove(e, now)
			continue
		case renewed && !r.movesOnProof(e, now):
			r.replay(e, now)
		}
		if next := e.successor(); next != nil {
			r.repeatUntilAnswered(next, now)
		}
	}
}

// replay passes on the request of e's other half again, if it has one.
func (r *Manager) replay(e *Entry, now mono.Time) {
	if in := e.other; in != nil && in.other == e && r.Self.Config.Relay.AmRelay {
		r.passOn(in.tunnel, wire.RelayControl{Type: wire.RelayRequest, Form: in.form, From: e.target, To: in.target, InitiatorIndex: in.remote}, now)
	}
}

// repeatUntilAnswered covers the loss of a request or its response. An idle pair would not
// notice it, and Nebula takes an entry for made once it has answered, and never asks for it itself.
func (r *Manager) repeatUntilAnswered(e *Entry, now mono.Time) {
	gap := firstRepeat
	e.repeat.Stop()
	e.repeat = r.Timers.New(func(now mono.Time) {
		if e.state != Migrating && e.state != AwaitingAck || !e.tunnel.Primary() {
			e.on(repeatsEnd)
			return
		}
		if e.role == Endpoint && e.remote != 0 && !r.asksAfterCrossing(e) { // the relay has asked us meanwhile, and may then never answer
			r.open(e, now)
			return
		}
		if gap *= 2; gap <= lastRepeat {
			e.repeat.Set(now.Add(max(gap, r.responseTime(e)))) // or the answer to this repeat would end the hold of the next
		} else {
			e.on(repeatsEnd)
		}
		if e.role == Forwarder {
			r.replay(e, now)
		} else if len(r.Table.TunnelsTo(e.target)) > 0 {
			if old := e.predecessor(); old != nil && e.tunnel.Quirks().RelayPausesOnRequest {
				old.relay.Hold(now)
			}
			r.requestOn(e.tunnel, e.target, now)
		}
	})
	e.on(repeatsBegin)
	e.repeat.Set(now.Add(r.responseTime(e)))
}

// testEntry sends a test through a migrating entry, when the relay's own request has crossed ours. If both ends
// have asked, Nebula answers only one, so only the target's reply can show the other that the entry is open.
func (r *Manager) testEntry(e *Entry, now mono.Time) {
	if t := r.Table.Primary(e.target); t != nil && t.Relayed() && !t.Quirks().SendsNoReports {
		r.Out.Count.Tx.TestRequest++
		t.SendOn(e.relay.Path(), wire.TypeTest, wire.SubtypeTestRequest, hostmap.EntryLabel.Body(), now)
	}
}

// Replied takes a test reply, which stands for the response if it answers testEntry. from is the entry that brought it, or nil.
func (r *Manager) Replied(t *hostmap.Tunnel, label wire.Label, from *Entry, now mono.Time) {
	entriesOf(t).answered = now
	if label == hostmap.SpareLabel && sparesOf(t).searching(now) {
		r.takeSpare(t, from, now)
	}
	raceReplied(t, label, now)
	if current := r.EntryOf(t.Path()); current != nil && !t.Quirks().SendsNoReports && label == hostmap.EntryLabel {
		if e := current.successor(); e != nil && e.pausesRelay() && e.remote != 0 {
			r.open(e, now)
		}
	}
}

// open puts an entry at an end of a pair to use.
func (r *Manager) open(e *Entry, now mono.Time) {
	e.establish(opened, now)
	// A Nebula that has gone back to the replaced relay tunnel answers there, with the old entry.
	if next := e.successor(); next != nil && next.pausesRelay() {
		e.relay.HandOff(e.relay, now)
	}
	r.moveTunnelsTo(e, now)
	r.testSpare(e, now)
	r.mesh.Ready(e.target, e.tunnel, e.relay.Path(), now)
}

// responseTime is how long a request for a moving entry is given. It goes to the target and back, and a new relay tunnel may not have been timed.
func (r *Manager) responseTime(e *Entry) time.Duration {
	var rtt time.Duration
	for _, relayTunnel := range e.tunnel.Peer.Tunnels() {
		rtt = max(rtt, 2*relayTunnel.RoundTrip())
	}
	for _, t := range r.Table.TunnelsTo(e.target) {
		if t.Relayed() {
			rtt = max(rtt, t.RoundTrip())
		}
	}
	return min(firstRepeat+rtt, maxResponseTime)
}

// sendRequest asks for e. An old Nebula relay is first rid of its older tunnels to this host. It panics if,
// at its check of one, an entry of that tunnel has been asked for on the new one and the target has yet to answer.
func (r *Manager) sendRequest(e *Entry, msg wire.RelayControl, now mono.Time) {
	relayTunnel := e.tunnel
	if !relayTunnel.Primary() || !relayTunnel.Quirks().RelayPanicsOnMigration {
		r.send(relayTunnel, msg, now)
		return
	}
	for _, t := range relayTunnel.Peer.Tunnels() {
		if t != relayTunnel && t.Stage() != hostmap.Unconfirmed && t.Quirks().KeepsOldTunnels {
			t.MarkClosed(now)
			r.mesh.EnsureClosed(t, now)
		}
	}
	r.mesh.AfterCloses(relayTunnel, e.target, func(now mono.Time) {
		if r.exists(e) && relayTunnel.Primary() {
			r.send(relayTunnel, msg, now)
		}
	}, now)
}

// moveTunnelsTo moves the tunnels to e's target off an older tunnel to the same relay.
func (r *Manager) moveTunnelsTo(e *Entry, now mono.Time) {
	for _, relayTunnel := range e.tunnel.Peer.Tunnels() {
		if old := entriesOf(relayTunnel).byTarget[e.target]; old != nil && old.successor() == e {
			old.relay.HandOff(e.relay, now)
		}
	}
	for _, t := range r.Table.TunnelsTo(e.target) {
		if old := r.EntryOf(t.Path()); old != nil && old.successor() == e {
			mode := hostmap.AfterDrain
			if old.relay.HandedOff() { // so its data is on the new entry already, and a drain could only fail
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

// successor returns the entry that takes e's place on the tunnel that has replaced its relay tunnel, or nil.
func (e *Entry) successor() *Entry {
	if relayTunnel := e.tunnel.Peer.Primary(); relayTunnel != nil && relayTunnel != e.tunnel {
		if next := entriesOf(relayTunnel).byTarget[e.target]; next != nil && next.role == e.role {
			return next
		}
	}
	return nil
}

// predecessor returns the established entry that e takes the place of, or nil.
func (e *Entry) predecessor() *Entry {
	for _, t := range slices.Backward(e.tunnel.Peer.Tunnels()) {
		if earlier := entriesOf(t).byTarget[e.target]; earlier != nil && earlier != e && earlier.usable() && earlier.role == e.role {
			return earlier
		}
	}
	return nil
}

// StillRelays reports whether a replaced tunnel has an entry that is in use, or whose successor may yet be established.
func (r *Manager) StillRelays(t *hostmap.Tunnel, now mono.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(entriesOf(t).byTarget)), func(e *Entry) bool {
		next := e.successor()
		switch {
		case next == nil && e.role == Forwarder && r.renewedByNebula(t) && awaitsProof(t.Peer.Primary(), now):
			return true
		case next != nil && (!next.usable() || next.state == AwaitingAck) && now.Sub(next.tunnel.Created) < hostmap.FollowTime:
			return true
		case next != nil && next.usable() && t.Quirks().FramesFollowPrimary:
			return now.Sub(next.responded) < compat.CloseAfter
		}
		return now.Sub(e.relay.LastUsed()) < idleTime
	})
}
