package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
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
func (k *link) drain(l *lane, why reason) time.Duration {
	switch {
	case why.wait == waitNone:
		return 0
	case why.wait == waitBrief || l.loss > fullLoss:
		return k.rtt + 10*time.Millisecond
	}
	return k.rtt + cleanDrain
}

// salvage sends again, on a path that works, the ends of the TCP flows that a bad one may have cut short.
func (l *lane) salvage(path plane.Path, why reason, now mono.Time) {
	if why.resend {
		l.Resend(path, uint64(l.reached), now)
	}
}

// steer starts a new leg on p.
func (k *link) steer(l *lane, p *pair, why reason, now mono.Time) {
	l.salvage(p.path, why, now)
	if !l.Steer(p.path, k.drain(l, why)) {
		return
	}
	k.record(l, p, why, now)
	l.pair, l.movedAt = p, now
	l.health = health{lossChecks: l.lossChecks}
}

// unsteer leaves a lane without a pair, so that its flows take the others.
func (k *link) unsteer(l *lane, why reason, now mono.Time) {
	l.salvage(k.tunnel.Base().Path(), why, now)
	l.Retire(k.drain(l, why))
	k.record(l, nil, why, now)
	l.pair, l.health, l.trial = nil, health{}, trial{}
	k.opening.furnishing = backoff{}
}

func (k *link) record(l *lane, to *pair, why reason, now mono.Time) {
	if why.text == "" {
		return
	}
	move := Move{At: now, Lane: l.number, From: k.describe(l.pair), To: k.describe(to), Reason: why.text}
	if len(k.moves) == maxMoves {
		k.moves = append(k.moves[:0], k.moves[1:]...)
	}
	k.moves = append(k.moves, move)

	log := k.m.opts.Log.Debug
	switch why.kind {
	case moveFailover:
		k.m.stats.Failovers++
		log = k.m.opts.Log.Info
	case moveRekey:
		k.m.stats.Rekeys++
	case moveSearch:
		k.m.stats.Searches++
	case moveUncounted:
	}
	log("lane moved", "peer", k.name, "lane", l.number, "from", move.From, "to", move.To, "reason", why.text)
}
