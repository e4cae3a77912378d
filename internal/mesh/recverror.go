package mesh

import (
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// recvErrorRate bounds what strangers can make us send.
	recvErrorRate = 4000
	// maxTold is how many indexes are answered once, outside the budget, within youthTime of
	// a start. Otherwise the tests of the first peers told use it up, and the rest wait.
	maxTold   = 16384
	youthTime = 20 * time.Second
	// settleTime is how long a tunnel must have had no data, before packets for a lost one are taken to be in its place.
	settleTime = 300 * time.Millisecond
)

// recvErrors sends and takes the message that says "I do not know this index".
type recvErrors struct {
	self        *self
	out         *messenger
	plane       *plane.Plane
	table       *table
	dialer      *dialer
	liveness    *liveness
	nebulaPaths *nebulaPaths
	scouts      *scouts
	closer      *closer

	departed departed
	started  mono.Time
	budget   *rate.Limiter
	told     map[wire.Index]bool
}

// unknown takes a sealed datagram for an index that the plane lacked.
func (r *recvErrors) unknown(h wire.Header, from plane.Path, now mono.Time) {
	if dl := r.dialer.byIndex[h.Index]; dl != nil {
		// The peer has answered, and its reply is lost or still being read.
		if t := r.table.primaries[dl.addr]; t != nil {
			t.liveness.replyLost = true
		}
		if len(dl.replies) == 0 && r.self.cfg.Lighthouse.RemoteAllow.Allow(dl.addr, from.Addr.Addr()) {
			r.dialer.retransmit(dl, from, now)
		}
		return
	}
	if peer, ok := r.departed.byIndex[h.Index]; ok && from.Relay == nil && r.self.cfg.Lighthouse.RemoteAllow.Allow(peer, from.Addr.Addr()) {
		r.dialer.retransmit(r.dialer.sending(peer), from, now)
	}
	if !r.plane.IndexFree(h.Index) || !r.self.cfg.Listen.SendRecvError.Allow(from.Addr.Addr()) {
		return
	}
	copies := 1
	if h.Type < wire.TypeLaneData && h.Reserved == 0 && !r.self.asNebula {
		// Nebula keeps an idle tunnel for ever. With one for each packet, a new connection would wait for TCP's fourth retry.
		copies = compat.RecvErrors
		r.rehandshake(h.Index, from, now)
	}
	for free := r.first(h.Index, now); copies > 0 && (free || allow(r.budget, now)); copies-- {
		r.out.recvError(from, h.Index, now)
	}
}

// first reports whether this is the first word of an index since a recent start.
func (r *recvErrors) first(index wire.Index, now mono.Time) bool {
	if now.Sub(r.started) >= youthTime || r.told[index] || len(r.told) == maxTold {
		return false
	}
	if r.told == nil {
		r.told = map[wire.Index]bool{}
	}
	r.told[index] = true
	return true
}

// sweep frees what only a recent start needs.
func (r *recvErrors) sweep(now mono.Time) {
	if now.Sub(r.started) >= youthTime {
		r.told = nil
	}
}

// rehandshake makes one more tunnel to a Nebula peer that has gone back to one that our restart
// lost. Our recv_errors are not reaching it, but it takes up each new tunnel at once.
func (r *recvErrors) rehandshake(index wire.Index, from plane.Path, now mono.Time) {
	if !r.told[index] || now.Sub(r.started) >= youthTime {
		return
	}
	for _, t := range r.table.byUnderlay[from.Addr] {
		if !t.Quirks().RevertsToOldTunnel || t.peer.rehandshaken || t.Path().Port == from.Port {
			continue
		}
		// Anyone can send such packets, so the peer's own must have stopped.
		if now.Sub(max(t.created, t.Activity().DataHeard)) >= settleTime {
			t.peer.rehandshaken = true
			r.dialer.start(t.peer.addr, forRenewal, t.own.Cert.Version(), now)
		}
	}
}

func (r *recvErrors) handle(index wire.Index, from plane.Path, now mono.Time) {
	r.out.count.Rx.RecvError++
	if !r.self.cfg.Listen.AcceptRecvError.Allow(from.Addr.Addr()) {
		return
	}
	r.dialer.later(index, from)
	r.nebulaPaths.probeAnswered(index, now)
	r.scouts.answered(index, now)
	r.closer.onRecvError(index, now)
	for _, t := range r.table.byRemote[index] {
		// The port is not compared, since lanes reach the peer on several.
		if t.relayed() || t.Path().Addr.Addr() == from.Addr.Addr() {
			r.liveness.onRecvError(t, from, now)
			r.dialer.relays.onRecvError(t, now)
			if t.stage == closing { // our close has arrived, so there is nothing left to call
				t.nebula.spare.Settled()
			}
		}
	}
}
