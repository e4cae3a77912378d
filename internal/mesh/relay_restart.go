package mesh

import (
	"time"

	"laneway/internal/compat"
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
func unmoved(t *tunnel) (entries []*relayEntry) {
	for _, far := range sortedAddrs(entriesOf(t).byFar) {
		if e := entriesOf(t).byFar[far]; e.role == Forwarder && e.successor() == nil {
			entries = append(entries, e)
		}
	}
	return entries
}

// mayBeLost reports whether Nebula has been silent on a hop since it was replaced, though frames still leave on it or its ways are to move.
func (r *relays) mayBeLost(t *tunnel) bool {
	p := t.peer.primary
	return p != nil && p != t && t.Quirks().HidesRestart && t.Activity().Heard < p.confirmed && (p.confirmed < t.Framed() || r.renewedByNebula(t)) && len(unmoved(t)) > 0
}

// renewedByNebula reports whether a hop's Nebula has come with another certificate, as it may after a reload or a restart alike.
func (r *relays) renewedByNebula(t *tunnel) bool {
	p := t.peer.primary
	if p.Initiator() && p.Quirks().DropsTunnelOnRehandshake && !r.mesh.Health(t).ResetReceived { // so a test would prove nothing
		return false
	}
	return t.stage == live && t.Quirks().HidesRestart && p.Quirks().HidesRestart && !p.relayed() && t.own.Fingerprint == p.own.Fingerprint && t.cert.Fingerprint != p.cert.Fingerprint
}

// checkReplaced is one round of those tests. It moves a renewed Nebula's ways once it has shown that it still has its tunnels.
func (r *relays) checkReplaced(hop *tunnel, now mono.Time) {
	h, p := entriesOf(hop), hop.peer.primary
	if r.renewedByNebula(hop) && (!r.mayBeLost(hop) || now.Sub(p.created) >= proofTime) {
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
	r.Out.count.Tx.TestRequest++
	hop.SendAlong(hop.guide().Tunnel, wire.TypeTest, wire.SubtypeTestRequest, nil, now)
	r.Out.test(p, now)
}

// onRecvError shows the loss sooner, once a test has had time to be answered.
func (r *relays) onRecvError(hop *tunnel, now mono.Time) {
	if p := hop.peer.primary; r.mayBeLost(hop) && now.Sub(p.confirmed) >= compat.CloseAfter+quickGap+2*p.roundTrip() {
		r.endUnmoved(hop, 0, now)
	}
}

func (r *relays) endUnmoved(hop *tunnel, usedSince, now mono.Time) {
	for _, e := range unmoved(hop) {
		if e.relay.LastUsed() >= usedSince {
			r.remove(e, now)
		}
	}
}
