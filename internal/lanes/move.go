package lanes

import (
	"fmt"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

const (
	maxMoves = 16
	// cleanDrain is how long a receiver waits for a leg that loses nothing. Its
	// markers will come, so the wait is long enough for a busy host.
	cleanDrain = 200 * time.Millisecond
)

// reason is why a lane changes port pair, with what follows from that.
type reason struct {
	text string // as status shows it; empty if the move is not recorded
	kind moveKind
	wait drainWait
	// resend says that the old path may have cut TCP flows short.
	resend bool
}

// moveKind says which of Stats' counters a move adds to.
type moveKind uint8

const (
	moveUncounted moveKind = iota
	moveFailover
	moveSearch
	moveRekey
	moveKinds
)

// drainWait is how long the peer waits for the markers on the leg that was left.
type drainWait uint8

const (
	waitClean drainWait = iota // they will come, unless the lane is losing
	waitBrief                  // they may not
	waitNone                   // they cannot
)

var (
	reasonFirst   = reason{} // the lane had no pair
	reasonDead    = reason{text: ReasonDead, kind: moveFailover, wait: waitNone, resend: true}
	reasonDeaf    = reason{text: ReasonDeaf, kind: moveFailover, resend: true}
	reasonLossy   = reason{text: "path lossy", kind: moveSearch, wait: waitBrief, resend: true}
	reasonShared  = reason{text: "shared a bottleneck", kind: moveSearch}
	reasonTrial   = reason{text: "trying another path", kind: moveSearch}
	reasonBack    = reason{text: "the last path was faster", kind: moveSearch}
	reasonSwapped = reason{text: "swapped paths with another lane", kind: moveSearch}
	reasonQuicker = reason{text: "found a quicker path", kind: moveSearch}
	reasonRoamed  = reason{text: "peer moved", wait: waitBrief}
	reasonRekey   = reason{text: "rekey", kind: moveRekey}
)

// The texts of the moves that Stats counts as failovers.
const (
	ReasonDead = "path dead"
	ReasonDeaf = "the peer's port is silent"
)

// mover puts lanes on port pairs, and keeps the record of it.
type mover struct {
	peer  *peer
	moves []Move
}

// drain returns how long the peer should wait for the lane's leg when it is left for a reason.
func (m *mover) drain(l *lane, why reason) time.Duration {
	switch {
	case why.wait == waitNone:
		return 0
	case why.wait == waitBrief || l.loss > fullLoss:
		return m.peer.rtt + 10*time.Millisecond
	}
	return m.peer.rtt + cleanDrain
}

// salvage sends again, on a path that works, the ends of the TCP flows that a bad one may have cut short.
func (l *lane) salvage(path plane.Path, why reason, now mono.Time) {
	if why.resend {
		l.Resend(path, uint64(l.reached), now)
	}
}

// steer starts a new leg on p.
func (m *mover) steer(l *lane, p *pair, why reason, now mono.Time) {
	l.salvage(p.path, why, now)
	if !l.Steer(p.path, m.drain(l, why)) {
		return
	}
	m.record(l, p, why, now)
	l.pair, l.movedAt = p, now
	l.health = health{lossChecks: l.lossChecks}
}

// unsteer leaves a lane without a pair, so that its flows take the others.
func (m *mover) unsteer(l *lane, why reason, now mono.Time) {
	l.salvage(m.peer.tunnel.Base().Path(), why, now)
	l.Retire(m.drain(l, why))
	m.record(l, nil, why, now)
	l.pair, l.health, l.trial, l.rest = nil, health{}, trial{}, backoff{}
}

func (m *mover) record(l *lane, to *pair, why reason, now mono.Time) {
	if why.text == "" {
		return
	}
	move := Move{At: now, Lane: l.number, From: m.describe(l.pair), To: m.describe(to), Reason: why.text}
	if len(m.moves) == maxMoves {
		m.moves = append(m.moves[:0], m.moves[1:]...)
	}
	m.moves = append(m.moves, move)

	log := m.peer.host.Log.Debug
	if m.peer.host.moves[why.kind]++; why.kind == moveFailover {
		log = m.peer.host.Log.Info
	}
	log("lane moved", "peer", m.peer.name, "lane", l.number, "from", move.From, "to", move.To, "reason", why.text)
}

func (m *mover) describe(p *pair) string {
	switch {
	case p == nil:
		return "none"
	case p.path.Relay != nil:
		return "relay"
	}
	return fmt.Sprintf(":%d->%s", m.peer.host.Ports[p.path.Port], p.path.Addr)
}
