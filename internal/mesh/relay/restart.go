package relay

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A Nebula's handshake does not show a restart. So this host, as its relay, tests the tunnel that has been replaced,
// and ends the entries of one that is lost. Their senders are then told, as in EndedHere.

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

// mayBeLost reports whether Nebula has been silent on a relay tunnel since it was replaced, though frames still leave on it or its entries are to move.
func (r *Manager) mayBeLost(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	return p != nil && p != t && t.Quirks().HidesRestart && t.Activity().Heard < p.ConfirmedAt && (p.ConfirmedAt < t.Framed() || r.renewedByNebula(t)) && len(unmoved(t)) > 0
}

// renewedByNebula reports whether a relay tunnel's Nebula has come with another certificate, as it may after a reload or a restart alike.
func (r *Manager) renewedByNebula(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	if p.Initiator() && p.Quirks().DropsTunnelOnRehandshake && !r.mesh.Health(t).ResetReceived { // so a test would prove nothing
		return false
	}
	return t.Stage() == hostmap.Live && t.Quirks().HidesRestart && p.Quirks().HidesRestart && !p.Relayed() && t.Own.Fingerprint == p.Own.Fingerprint && t.Cert.Fingerprint != p.Cert.Fingerprint
}

// CheckReplaced is one round of those tests. It moves a renewed Nebula's entries once it has shown that it still has its tunnels.
func (r *Manager) CheckReplaced(relayTunnel *hostmap.Tunnel, now mono.Time) {
	h, p := entriesOf(relayTunnel), relayTunnel.Peer.Primary()
	if r.renewedByNebula(relayTunnel) && (!r.mayBeLost(relayTunnel) || now.Sub(p.Created) >= proofTime) {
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
	if h.misses >= lostAfter { // loss can look the same, and only a busy sender would make its entry again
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
		if e.relay.LastUsed() >= usedSince {
			r.remove(e, now)
		}
	}
}
