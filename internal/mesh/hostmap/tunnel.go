package hostmap

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
)

// Stage is where a base tunnel is in its life.
type Stage uint8

const (
	// Unconfirmed: we answered a message 1, which anyone can replay or forge.
	Unconfirmed Stage = iota
	// Live: the peer has proved its key. One live tunnel per peer is primary.
	Live
	// Closing: we have sent a close, and only receive what was in flight.
	Closing
	// Gone: it has left the Table.
	Gone
)

// Tunnel is one base tunnel. It has only what several machines need to know. Each attaches the rest, by StateOf.
type Tunnel struct {
	*plane.Tunnel
	table      *Table
	stage      Stage
	controller PathController
	attached   []any

	Peer *Peer
	// Cert is the peer's certificate, and Own the one that this host sent.
	Cert    *pki.Peer
	Own     *pki.Credential
	Created mono.Time
	// ConfirmedAt is when the peer's first sealed packet came, or 0.
	ConfirmedAt mono.Time
	// PeerTime is the Time field of the peer's handshake message.
	PeerTime uint64
	// Asked is when the first copy of message 1 came, if this host is the responder.
	Asked mono.Time
	// NamedVersion is as in handshake.Result.
	NamedVersion bool
	// RTT is the round trip of the handshake, or 0 if unknown. Retried is its whole time, if the peer may have been too busy to answer.
	RTT, Retried time.Duration
}

// Stage returns where the tunnel is in its life.
func (t *Tunnel) Stage() Stage { return t.stage }

// Primary reports whether data for the peer takes this tunnel.
func (t *Tunnel) Primary() bool { return t.Peer.primary == t }

// Relayed reports whether the tunnel's path leads through a relay.
func (t *Tunnel) Relayed() bool { return t.Path().Relay != nil }

// Fixed reports whether the tunnel's path has no ports to choose, and nothing to punch.
func (t *Tunnel) Fixed() bool { return t.Path().Fixed() }

// Flowing reports whether data has passed within some time.
func (t *Tunnel) Flowing(within time.Duration, now mono.Time) bool {
	act := t.Activity()
	last := max(act.DataHeard, act.DataSpoke)
	return last != 0 && now.Sub(last) < within
}

// Guide returns the tunnel whose path t had best take. Only a primary is kept on
// a path that works, so a spare follows it if both go straight to one host.
func (t *Tunnel) Guide() *Tunnel {
	p := t.Peer.primary
	if p == nil || p.Quirks().SinglePath != t.Quirks().SinglePath || p.Fixed() || t.Fixed() {
		return t
	}
	if a, b := p.Path().Addr, t.Path().Addr; a == b || !t.Quirks().SinglePath && a.Addr() == b.Addr() {
		return p
	}
	return t
}

// Accept makes an unconfirmed tunnel live, and gives it its controller.
func (t *Tunnel) Accept(controller PathController) {
	t.stage, t.controller, t.Peer.time = Live, controller, t.PeerTime
}

// MarkClosed follows the close of a tunnel that still receives.
func (t *Tunnel) MarkClosed(now mono.Time) {
	t.stage = Closing
	t.Nebula().Closed(now)
}

// BasePath returns the path that the tunnel's messages take. With a Laneway peer that need not be the primary path.
func (t *Tunnel) BasePath() plane.Path {
	if !t.Quirks().SinglePath {
		return t.Lanes().Base().Path()
	}
	return t.Path()
}
