package relay

import (
	"net/netip"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// If a pair's first requests cross at the oldest Nebula relay, it drops both entries, and keeps only the index in the second
// request. A later Nebula has by then taken its entry for made. It never says its index again, and refuses to have ours changed.
// So the relay must get that host's request last, and then be made to answer it. See journal/bugs/calls-cross-at-a-1-6-relay.md.

const (
	// seekerLead is how long a host that has looked this one up is given to ask first, beside two round trips to the relay.
	seekerLead = 300 * time.Millisecond
	// seekerMemory is how long its further queries earn it no more.
	seekerMemory = 10 * time.Second
)

// seekers is the last hosts that have looked this one up.
type seekers struct {
	last [64]seeker
	next int
}

type seeker struct {
	addr netip.Addr
	at   mono.Time
}

// since returns how long ago a host began to seek, or seekerMemory if it has not.
func (s *seekers) since(addr netip.Addr, now mono.Time) time.Duration {
	least := seekerMemory
	for _, each := range s.last {
		if each.addr == addr {
			least = min(least, now.Sub(each.at))
		}
	}
	return least
}

// Sought takes a lighthouse's word that a host is looking for this one.
func (r *Manager) Sought(addr netip.Addr, now mono.Time) {
	if s := &r.seekers; s.since(addr, now) == seekerMemory {
		s.last[s.next], s.next = seeker{addr, now}, (s.next+1)%len(s.last)
	}
}

// awaitsTargetsRequest reports whether a first request could reach the relay just behind the target's.
func (r *Manager) awaitsTargetsRequest(relayTunnel *hostmap.Tunnel, target netip.Addr, now mono.Time) bool {
	return relayTunnel.Quirks().RelayDropsCrossedEntries && r.entryFor(relayTunnel, target) == nil &&
		r.seekers.since(target, now) < min(seekerLead+2*relayTunnel.RoundTrip(), seekerMemory)
}

// noteCrossing takes the relay's request for an entry, which may be nil, before that is answered.
func noteCrossing(e *Entry, now mono.Time) {
	if e != nil && e.state == Requested && e.tunnel.Quirks().RelayDropsCrossedEntries {
		e.crossed = now
	}
}

// repairsCrossing reports whether it has asked for the relay's side of an entry that has carried no handshake since its requests crossed.
// The relay names its new index only in a request to us. It sends one if we ask for the way from the target to this host.
func (r *Manager) repairsCrossing(e *Entry, now mono.Time) bool {
	if e == nil || e.crossed == 0 || len(r.tunnelsVia(e)) > 0 {
		return false
	}
	h, wait := entriesOf(e.tunnel), r.responseTime(e)
	if now.Sub(e.crossed) < wait || r.exists(h.repairing) && now.Sub(h.repairing.crossed) < wait {
		return false
	}
	e.crossed, h.repairing = now, e
	r.requestOn(e.tunnel, e.target, now) // so that the relay's entry has our index, or our next request would drop it again
	r.sendRequest(e, wire.RelayControl{Type: wire.RelayRequest, Form: wire.OldForm, From: e.target, To: r.Self.Identity.Addrs()[0], InitiatorIndex: e.local}, now)
	return true
}

// acceptRepair takes that request from the oldest relay, which names this host as both ends. Our response has it answer the target.
func (r *Manager) acceptRepair(relayTunnel *hostmap.Tunnel, msg wire.RelayControl, now mono.Time) {
	h := entriesOf(relayTunnel)
	if e := h.repairing; r.exists(e) {
		h.repairing, msg.From = nil, e.target
		r.accept(relayTunnel, msg, now)
		r.mesh.Ready(e.target, e.tunnel, e.relay.Path(), now)
	}
}

// asksAfterCrossing reports whether a moving entry is to be asked for again, though the relay's request has crossed ours.
// A Laneway's reply to testEntry would have opened it, so the relay may have dropped it. If both ends asked, they would cross again.
func (r *Manager) asksAfterCrossing(e *Entry) bool {
	t := r.Table.Primary(e.target)
	return e.tunnel.Quirks().RelayDropsCrossedEntries && t != nil && !t.Quirks().SendsNoReports && r.Self.Identity.Addrs()[0].Less(t.Peer.Addr)
}
