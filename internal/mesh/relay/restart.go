package relay

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A Nebula's handshake does not show a restart. So its relay tests the hop that has been replaced,
// and ends the ways of one that is lost. Their senders are then told, as in endedHere.

const (
	// lostAfter is how many rounds of tests only the new hop must answer, before the old one counts as lost.
	lostAfter = 4
	// proofTime is how long the ways of a renewed Nebula wait for the outcome, before they move anyway.
	proofTime = 2 * time.Second
)

// unmoved returns the entries of a replaced hop that we are the relay for, and that nobody has asked for on the new one.
func unmoved(t *hostmap.Tunnel) (entries []*Entry) {
	for _, far := range hostmap.SortedAddrs(entriesOf(t).byFar) {
		if e := entriesOf(t).byFar[far]; e.role == Forwarder && e.successor() == nil {
			entries = append(entries, e)
		}
	}
	return entries
}

// mayBeLost reports whether Nebula has been silent on a hop since it was replaced, though frames still leave on it or its ways are to move.
func (r *Manager) mayBeLost(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	return p != nil && p != t && t.Quirks().HidesRestart && t.Activity().Heard < p.ConfirmedAt && (p.ConfirmedAt < t.Framed() || r.renewedByNebula(t)) && len(unmoved(t)) > 0
}

// renewedByNebula reports whether a hop's Nebula has come with another certificate, as it may after a reload or a restart alike.
func (r *Manager) renewedByNebula(t *hostmap.Tunnel) bool {
	p := t.Peer.Primary()
	if p.Initiator() && p.Quirks().DropsTunnelOnRehandshake && !r.mesh.Health(t).ResetReceived { // so a test would prove nothing
		return false
	}
	return t.Stage() == hostmap.Live && t.Quirks().HidesRestart && p.Quirks().HidesRestart && !p.Relayed() && t.Own.Fingerprint == p.Own.Fingerprint && t.Cert.Fingerprint != p.Cert.Fingerprint
}

// CheckReplaced is one round of those tests. It moves a renewed Nebula's ways once it has shown that it still has its tunnels.
func (r *Manager) CheckReplaced(hop *hostmap.Tunnel, now mono.Time) {
	h, p := entriesOf(hop), hop.Peer.Primary()
	if r.renewedByNebula(hop) && (!r.mayBeLost(hop) || now.Sub(p.Created) >= proofTime) {
		for _, e := range unmoved(hop) {
			r.replay(e, now)
			if next := e.successor(); next != nil {
				r.repeatUntilGranted(next, now)
			}
		}
	}
	if !r.mayBeLost(hop) {
		return
	}
	if h.tests > 0 && entriesOf(p).answered >= h.tested {
		h.misses++
	}
	if h.misses >= lostAfter { // loss can look the same, and only a busy sender would make its way again
		r.endUnmoved(hop, h.tested, now)
	}
	h.tests, h.tested = h.tests+1, now
	r.Out.Count.Tx.TestRequest++
	hop.SendAlong(hop.Guide().Tunnel, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
	r.Out.Test(p, now)
}

// OnRecvError shows the loss sooner, once a test has had time to be answered.
func (r *Manager) OnRecvError(hop *hostmap.Tunnel, now mono.Time) {
	if p := hop.Peer.Primary(); r.mayBeLost(hop) && now.Sub(p.ConfirmedAt) >= compat.CloseAfter+hostmap.QuickGap+2*p.RoundTrip() {
		r.endUnmoved(hop, 0, now)
	}
}

func (r *Manager) endUnmoved(hop *hostmap.Tunnel, usedSince, now mono.Time) {
	for _, e := range unmoved(hop) {
		if e.relay.LastUsed() >= usedSince {
			r.remove(e, now)
		}
	}
}
