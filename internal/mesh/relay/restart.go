package relay

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A Nebula's handshake does not show a restart. So this host, as its relay, tests the tunnel that has been replaced,
// and ends the entries of one that is lost. Their senders are then told, as in EndedHere and endInner.

const (
	// lostAfter is how many rounds of tests only the new relay tunnel must answer, before the old one counts as lost.
	lostAfter = 4
	// proofTime is how long the entries of a renewed Nebula wait for the outcome, before they move anyway.
	proofTime = 2 * time.Second
)

// unmoved returns the entries of a replaced relay tunnel that we are the relay for, and that nobody has asked for on the new one.
func unmoved(t *hostmap.Tunnel) (entries []*Entry) {
	for _, target := range hostmap.SortedAddrs(entriesOf(t).byTarget) {
		if e := entriesOf(t).byTarget[target]; e.role == Forwarder && e.successor() == nil {
			entries = append(entries, e)
		}
	}
	return entries
}

// mayBeLost reports whether Nebula has been silent on a relay tunnel since it was replaced, though it still has entries.
func (r *Manager) mayBeLost(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	return p != nil && p != t && t.Quirks().HidesRestart && t.Activity().Heard < p.ConfirmedAt && len(unmoved(t)) > 0
}

// renewedByNebula reports whether a relay tunnel's Nebula has come with another certificate, as it may after a reload or a restart alike.
func (r *Manager) renewedByNebula(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	return t.Stage() == hostmap.Live && t.Quirks().HidesRestart && p.Quirks().HidesRestart && !p.Relayed() && t.Own.Fingerprint == p.Own.Fingerprint && t.Cert.Fingerprint != p.Cert.Fingerprint
}

// movesOnProof reports whether an entry of a renewed peer is left to CheckReplaced. If our call may have made it drop
// only the old relay tunnel, the tests prove nothing. They then end the entry, which is right only if its pair is told.
func (r *Manager) movesOnProof(e *Entry, now mono.Time) bool {
	p := e.tunnel.Peer.Primary()
	inVain := p.Initiator() && p.Quirks().DropsTunnelOnRehandshake && !r.mesh.Health(e.tunnel).ResetReceived
	return !r.Self.AsNebula && r.renewedByNebula(e.tunnel) && (!inVain || len(r.stranded(e, now)) > 0)
}

// awaitsProof reports whether those tests may yet have an outcome. They begin once the new relay tunnel has been heard.
func awaitsProof(primary *hostmap.Tunnel, now mono.Time) bool {
	return primary.ConfirmedAt == 0 || now.Sub(primary.ConfirmedAt) < proofTime
}

// CheckReplaced is one round of those tests. It moves a renewed Nebula's entries once it has shown that it still has its tunnels.
func (r *Manager) CheckReplaced(relayTunnel *hostmap.Tunnel, now mono.Time) {
	h, p := entriesOf(relayTunnel), relayTunnel.Peer.Primary()
	if r.renewedByNebula(relayTunnel) && p.ConfirmedAt != 0 && (!r.mayBeLost(relayTunnel) || !awaitsProof(p, now)) {
		for _, e := range unmoved(relayTunnel) {
			r.replay(e, now)
			if next := e.successor(); next != nil {
				r.repeatUntilAnswered(next, now)
			}
		}
	}
	if !r.mayBeLost(relayTunnel) {
		return
	}
	if h.tests > 0 && entriesOf(p).answered >= h.tested {
		h.misses++
	}
	if h.misses >= lostAfter { // loss can look the same, and only a sender that is busy or is told would make its entry again
		r.endUnmoved(relayTunnel, h.tested, now)
	}
	h.tests, h.tested = h.tests+1, now
	r.Out.Count.Tx.TestRequest++
	relayTunnel.SendAlong(relayTunnel.Guide().Tunnel, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
	r.Out.Test(p, now)
}

// OnRecvError shows the loss sooner, once a test has had time to be answered.
func (r *Manager) OnRecvError(relayTunnel *hostmap.Tunnel, now mono.Time) {
	if p := relayTunnel.Peer.Primary(); r.mayBeLost(relayTunnel) && now.Sub(p.ConfirmedAt) >= compat.CloseAfter+hostmap.QuickGap+2*p.RoundTrip() {
		r.endUnmoved(relayTunnel, 0, now)
	}
}

func (r *Manager) endUnmoved(relayTunnel *hostmap.Tunnel, usedSince, now mono.Time) {
	for _, e := range unmoved(relayTunnel) {
		if e.relay.LastUsed() >= usedSince || len(r.stranded(e, now)) > 0 {
			r.remove(e, now)
		}
	}
}
