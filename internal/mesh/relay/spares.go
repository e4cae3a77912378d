package relay

import (
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A relayed tunnel whose Laneway peer falls silent is tried through that peer's other relays. A test there says that its
// sender hears nothing, so the peer moves to the relay that brought it, and answers by that. The reply moves the sender.
// The tunnel itself lasts, and repairs what the dead relay has lost. After a new handshake, TCP would have to.
// See journal/killed-relay.md.

const (
	// spareWait is how long after a round of tests an entry that opens is still tested, and a reply still counts.
	spareWait = time.Second
	// spareSettle is how long a tunnel stays with the spare that came first, while the same round's tests come by slower ones.
	spareSettle = 200 * time.Millisecond
)

// spares is a relayed tunnel's search for another relay. Both times are 0 before the first.
type spares struct {
	// tried is when the last round began, and 0 once it has led to a move.
	tried mono.Time
	moved mono.Time
}

func sparesOf(t *hostmap.Tunnel) *spares { return hostmap.StateOf[spares](t) }

func (s *spares) searching(now mono.Time) bool { return s.tried != 0 && now.Sub(s.tried) < spareWait }

// otherRelays returns the direct tunnels to the relays of an entry's target, but for the entry's own.
func (r *Manager) otherRelays(t *hostmap.Tunnel, current *Entry) (others []*hostmap.Tunnel) {
	for _, addr := range r.mesh.RelaysOf(t.Peer.Addr) {
		if relayTunnel := r.Table.Primary(addr); relayTunnel != nil && !relayTunnel.Relayed() && relayTunnel.Peer != current.tunnel.Peer {
			others = append(others, relayTunnel)
		}
	}
	return others
}

// TrySpares sends one round, for a tunnel whose probes go unanswered.
func (r *Manager) TrySpares(t *hostmap.Tunnel, now mono.Time) {
	current := r.EntryOf(t.Path())
	if current == nil || !t.Primary() || !r.Self.Config.Relay.UseRelays {
		return
	}
	repeated := sparesOf(t).searching(now)
	sparesOf(t).tried = now
	for _, relayTunnel := range r.otherRelays(t, current) {
		e := entriesOf(relayTunnel).byTarget[current.target]
		open := e != nil && e.usable() && e.role == Endpoint
		if open {
			r.testSpare(e, now)
		}
		// Its other half may have ended. At a Nebula, where a request stops the entry for a while, that is left to the dial which follows.
		if e == nil || !relayTunnel.Quirks().RelayPausesOnRequest && (repeated || !open) {
			r.requestOn(relayTunnel, current.target, now)
		}
	}
}

// testSpare tests an open entry, if its target's tunnel is looking for another relay.
func (r *Manager) testSpare(e *Entry, now mono.Time) {
	t := r.Table.Primary(e.target)
	if t == nil || !sparesOf(t).searching(now) {
		return
	}
	if current := r.EntryOf(t.Path()); current != nil && current.tunnel.Peer != e.tunnel.Peer {
		r.Out.Count.Tx.TestRequest++
		t.SendOn(e.relay.Path(), wire.TypeTest, wire.SubtypeTestRequest, hostmap.SpareLabel.Body(), now)
	}
}

// Tested takes a test request, before it is answered. from is the entry that brought it, or nil.
func (r *Manager) Tested(t *hostmap.Tunnel, label wire.Label, from *Entry, now mono.Time) {
	if label == hostmap.SpareLabel && !t.Quirks().SendsNoReports {
		r.takeSpare(t, from, now)
	}
}

// takeSpare moves a relayed tunnel to an entry that its peer has just been heard by.
func (r *Manager) takeSpare(t *hostmap.Tunnel, spare *Entry, now mono.Time) {
	s, current := sparesOf(t), r.EntryOf(t.Path())
	if current == nil || spare == nil || spare.tunnel.Peer == current.tunnel.Peer {
		return
	}
	leadsToPeer := spare.role == Endpoint && spare.usable() && r.Table.Primary(spare.target) == t
	if settling := s.moved != 0 && now.Sub(s.moved) < spareSettle; settling || !leadsToPeer {
		return
	}
	*s = spares{moved: now}
	r.Out.Log.Info("Tunnel left a silent relay", "peer", t.Cert.Name, "addr", t.Peer.Addr, "from", current.tunnel.Peer.Addr, "relay", spare.tunnel.Peer.Addr)
	r.moveTunnel(t, spare, hostmap.Forced, now)
}
