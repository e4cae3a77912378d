package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// Why a lane changed port pair.
const (
	ReasonDead    = "path dead"
	ReasonDeaf    = "the peer's port is silent"
	ReasonLossy   = "path lossy"
	ReasonShared  = "shared a bottleneck"
	ReasonTrial   = "trying another path"
	ReasonBack    = "the last path was faster"
	ReasonSwapped = "swapped paths with another lane"
	ReasonQuicker = "found a quicker path"
	ReasonRoamed  = "peer moved"
	ReasonRekey   = "rekey"
)

const (
	maxMoves = 16
	// cleanDrain is how long a receiver waits for a leg that loses nothing. Its
	// markers will come, so the wait is long enough for a busy host.
	cleanDrain = 200 * time.Millisecond
	// fullLoss is the loss at which a lane is taken to be pushing against a limit.
	fullLoss = 0.002
)

// lane is the sending direction of a lane.
type lane struct {
	*plane.Lane
	number  int
	attempt uint32 // of the handshake that made it
	pair    *pair  // nil while it has none
	movedAt mono.Time

	health
	sampled        mono.Time
	traffic        plane.Traffic // at sampled
	txRate, rxRate float64       // bit/s
	reported       uint64        // datagrams received, at the last report

	received wire.Progress // at the last beat

	trial trial
	// behind is as in place.Lane.
	behind time.Duration
}

// full reports whether the lane's path is queueing or dropping.
func (l *lane) full() bool { return l.pair.queued() || l.loss > fullLoss }

// drain returns how long the peer should wait for the lane's leg when it is left for a reason.
func (k *link) drain(l *lane, reason string) time.Duration {
	switch {
	case reason == ReasonDead:
		return 0
	case reason == ReasonLossy || reason == ReasonRoamed || l.loss > fullLoss:
		return k.rtt + 10*time.Millisecond
	}
	return k.rtt + cleanDrain
}

// salvage sends again, on a path that works, the ends of the TCP flows that a bad one may have cut short.
func (l *lane) salvage(path plane.Path, reason string, now mono.Time) {
	if reason == ReasonDead || reason == ReasonLossy || reason == ReasonDeaf {
		l.Resend(path, uint64(l.reached), now)
	}
}

// steer starts a new leg on p. The reason is empty for a lane that had no pair.
func (k *link) steer(l *lane, p *pair, reason string, now mono.Time) {
	l.salvage(p.path, reason, now)
	if !l.Steer(p.path, k.drain(l, reason)) {
		return
	}
	k.record(l, p, reason, now)
	l.pair, l.movedAt = p, now
	l.health = health{lossChecks: l.lossChecks}
}

// unsteer leaves a lane without a pair, so that its flows take the others.
func (k *link) unsteer(l *lane, reason string, now mono.Time) {
	l.salvage(k.tunnel.Base().Path(), reason, now)
	l.Retire(k.drain(l, reason))
	k.record(l, nil, reason, now)
	l.pair, l.health, l.trial = nil, health{}, trial{}
	k.opening.furnishing = backoff{}
}

func (k *link) record(l *lane, to *pair, reason string, now mono.Time) {
	if reason == "" {
		return
	}
	move := Move{At: now, Lane: l.number, From: k.describe(l.pair), To: k.describe(to), Reason: reason}
	if len(k.moves) == maxMoves {
		k.moves = append(k.moves[:0], k.moves[1:]...)
	}
	k.moves = append(k.moves, move)

	log := k.m.opts.Log.Debug
	switch reason {
	case ReasonDead, ReasonDeaf:
		k.m.stats.Failovers++
		log = k.m.opts.Log.Info
	case ReasonRekey:
		k.m.stats.Rekeys++
	case ReasonRoamed:
	default:
		k.m.stats.Searches++
	}
	log("lane moved", "peer", k.name, "lane", l.number, "from", move.From, "to", move.To, "reason", reason)
}
