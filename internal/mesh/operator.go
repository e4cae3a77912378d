package mesh

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

const pingTimeout = time.Second

// Peers describes every peer that has a confirmed tunnel, in the order of their addresses.
func (m *Mesh) Peers(now mono.Time) []PeerStatus {
	var peers []PeerStatus
	for _, t := range m.table.All() {
		if t.Primary() {
			peers = append(peers, m.status(t, now))
		}
	}
	return peers
}

// Certificates lists those of the peers that Peers would describe, in the same order, at a small part of its cost.
func (m *Mesh) Certificates() []*pki.Peer {
	var certs []*pki.Peer
	for _, p := range m.table.Peers() {
		if t := p.Primary(); t != nil {
			certs = append(certs, t.Cert)
		}
	}
	return certs
}

// AppendPeers describes those of the holders of some certificates that have a tunnel.
func (m *Mesh) AppendPeers(peers []PeerStatus, certs []*pki.Peer, now mono.Time) []PeerStatus {
	for _, c := range certs {
		if t := m.table.PrimaryOf(c); t != nil {
			peers = append(peers, m.status(t, now))
		}
	}
	return peers
}

// Peer describes the peer that has an overlay address.
func (m *Mesh) Peer(addr netip.Addr, now mono.Time) (PeerStatus, bool) {
	if t := m.table.Primary(addr); t != nil {
		return m.status(t, now), true
	}
	return PeerStatus{}, false
}

// IsSilent is the Suspect of Peer, or false if there is no tunnel.
func (m *Mesh) IsSilent(addr netip.Addr) bool {
	t := m.table.Primary(addr)
	return t != nil && suspect(t)
}

func (m *Mesh) status(t *hostmap.Tunnel, now mono.Time) PeerStatus {
	path := t.Path()
	s := PeerStatus{
		Peer: t.Cert, Laneway: t.Laneway(), Lighthouse: m.discovery.IsLighthouse(t.Peer.Addr),
		Initiator: t.Initiator(), Confirmed: t.Confirmed(), Since: t.Created, Tunnels: len(t.Peer.Tunnels()),
		LocalIndex: t.LocalIndex(), RemoteIndex: t.RemoteIndex(),
		Local: path.Local, LocalPort: m.self.Ports[path.Port], Remote: path.Remote(), Carrier: path.Carrier, RTT: t.RoundTrip(), Forbidden: m.whyNot(t),
		Suspect: suspect(t), Duplicate: holdersOf(t.Peer).duplicate(now),
		Activity: t.Activity(), Moves: roamingOf(t).moves.Moves(), FullCap: t.FullCap(now), Loss: m.nebulaPaths.Loss(t, now),
	}
	if why, dropping := t.Dropping(now); dropping {
		s.Dropping = why.String()
	}
	if t.Quirks().SendsNoReports {
		_, lost := t.Gaps()
		s.Lost = uint64(lost)
	}
	if e := m.relays.EntryOf(path); e != nil {
		s.Relay = e.Tunnel().Peer.Addr
	}
	if status, ok := m.lanes.Status(t.Tunnel, now); ok {
		s.Lanes = &status
	}
	return s
}

// Pending lists the handshakes under way, then those that timed out in the last minute.
func (m *Mesh) Pending() []PendingStatus { return m.dialer.Pending() }

// Connect starts a handshake with addr, unless there is a tunnel already.
func (m *Mesh) Connect(addr netip.Addr, now mono.Time) error {
	if m.self.Identity.IsOwn(addr) {
		return ErrOwnAddress
	}
	if m.table.Primary(addr) == nil && !m.dialer.Start(addr, dial.ForData, 0, now) {
		return fmt.Errorf("%d handshakes are already under way", dial.MaxDials)
	}
	return nil
}

// ClosePeer closes every tunnel to the peer that has an overlay address.
func (m *Mesh) ClosePeer(addr netip.Addr, now mono.Time) error {
	t := m.table.Primary(addr)
	if t == nil {
		return ErrNoTunnel
	}
	m.lifecycle.closePeer(t.Peer, "closed by the operator", now)
	return nil
}

// ping is an operator's test request to a Nebula peer.
type ping struct {
	sent    mono.Time
	timeout *timer.Timer
	waiting []func([]lanes.PingResult, error)
}

// Ping measures the round trip on each lane to addr, or on a Nebula peer's one
// tunnel, after a handshake if need be. It calls done exactly once.
func (m *Mesh) Ping(addr netip.Addr, now mono.Time, done func([]lanes.PingResult, error)) {
	if m.self.Identity.IsOwn(addr) {
		done(nil, ErrOwnAddress)
		return
	}
	m.dialer.Reach(addr, dial.ForData, func(t *hostmap.Tunnel, now mono.Time) {
		switch {
		case t == nil:
			done(nil, fmt.Errorf("%w: the handshake was not answered", ErrNoTunnel))
		case t.Laneway():
			m.lanes.Ping(t.Tunnel, now, func(results []lanes.PingResult) { done(results, nil) })
		default:
			m.pingNebula(t, now, done)
		}
	}, now)
}

// pingNebula keeps one request under way, since the replies to two could not be told apart.
func (m *Mesh) pingNebula(t *hostmap.Tunnel, now mono.Time, done func([]lanes.PingResult, error)) {
	p := hostmap.StateOf[ping](t)
	if p.waiting = append(p.waiting, done); len(p.waiting) > 1 {
		return
	}
	p.sent, p.timeout = now, m.timers.New(func(mono.Time) { endPings(t, 0) })
	p.timeout.Set(now.Add(max(pingTimeout, 2*t.RoundTrip())))
	m.out.Test(t, now)
}

// pingReplied passes over a reply with a label, which answers another machine's test.
func pingReplied(t *hostmap.Tunnel, label wire.Label, now mono.Time) {
	if label == 0 {
		endPings(t, now)
	}
}

// endPings reports the time of a test reply, or 0 for none, to whoever waits for one.
func endPings(t *hostmap.Tunnel, answered mono.Time) {
	state := hostmap.StateOf[ping](t)
	p := *state
	*state = ping{}
	for _, done := range p.waiting {
		p.timeout.Stop()
		done([]lanes.PingResult{{RTT: max(0, answered.Sub(p.sent)), Lost: answered == 0}}, nil)
	}
}

// Stats returns the tables' sizes and the counters.
func (m *Mesh) Stats() Stats {
	found, table := m.discovery.Stats(), m.table.Sizes()
	s := Stats{Counters: m.out.Count, Lanes: m.lanes.Stats(), Tables: Tables{
		Peers: table.Peers, LanewayPeers: table.LanewayPeers, Tunnels: table.Tunnels, Unconfirmed: m.responder.waiting.Len(),
		Pending: m.dialer.Len(), Relays: m.relays.Len(), Queued: m.gate.Len(), Timers: m.timers.Len(),
		Lookups: table.Lookups + m.dialer.Indexes() + len(m.responder.answers) + m.nebulaPaths.Len() + m.relays.Len() + found.Tunnels,
		Hints:   found.Hints,
	}}
	s.Counters.LighthouseRx, s.Counters.LighthouseTx = found.Received, found.Sent
	// Lighthouse messages are counted where they are made, since a QueryHandler's never pass through here.
	s.Counters.Rx.Lighthouse += found.ByHandlers
	for _, sent := range found.Sent {
		s.Counters.Tx.Lighthouse += sent
	}
	return s
}
