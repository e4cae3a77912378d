package mesh

import (
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/compat"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// recvErrorRate bounds what strangers can make us send.
	recvErrorRate = 4000
	// maxTold is how many indexes are answered once, outside the budget, within youthTime of
	// a start. Otherwise the tests of the first peers told use it up, and the rest wait.
	maxTold   = 1 << 16
	youthTime = 20 * time.Second
)

// recvErrors sends and takes the message that says "I do not know this index".
type recvErrors struct {
	hostmap.Env
	dialer      *dial.Dialer
	liveness    *liveness
	relays      *relay.Manager
	nebulaPaths *nebula.Paths
	prober      *nebula.Prober
	closer      *nebula.Closer

	started mono.Time
	budget  *rate.Limiter
	told    map[wire.Index]bool
}

// unknown takes a sealed datagram for an index that the plane lacked.
func (r *recvErrors) unknown(h wire.Header, from plane.Path, now mono.Time) {
	r.dialer.UnknownIndex(h.Index, from, now)
	if addr, ok := r.dialer.Dialling(h.Index); ok {
		if t := r.Table.Primary(addr); t != nil {
			r.liveness.missedReply(t)
		}
		return
	}
	if !r.Plane.IndexFree(h.Index) || !r.Self.Config.Listen.SendRecvError.Allow(from.Addr.Addr()) {
		return
	}
	copies := 1
	if h.Type < wire.TypeLaneData && h.Reserved == 0 && !r.Self.AsNebula {
		// Nebula keeps an idle tunnel for ever. With one for each packet, a new connection would wait for TCP's fourth retry.
		copies = compat.RecvErrors
		r.rehandshake(h.Index, from, now)
	}
	for free := r.first(h.Index, now); copies > 0 && (free || hostmap.Allow(r.budget, now)); copies-- {
		r.Out.RecvError(from, h.Index, now)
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
	for _, t := range r.nebulaPaths.Reverted(from, now) {
		r.dialer.Start(t.Peer.Addr, dial.ForRenewal, t.Own.Cert.Version(), now)
	}
}

func (r *recvErrors) handle(h wire.Header, from plane.Path, now mono.Time) {
	index := h.Index
	r.Out.Count.Rx.RecvError++
	if !r.Self.Config.Listen.AcceptRecvError.Allow(from.Addr.Addr()) {
		return
	}
	if old := r.dialer.Later(h, from, now); old != nil {
		r.liveness.lanes.HeardLater(old.Tunnel, now)
		if r.liveness.awaitsRestartedPeer(old) && !r.relays.HasEntries(old) { // a relay's pairs must find it silent, and go to their spares
			holdData(old)
		}
	}
	r.dialer.ProbeAnswered(index, from, now)
	r.nebulaPaths.ProbeAnswered(index, now)
	r.prober.Answered(index, now)
	r.closer.OnRecvError(index, now)
	for _, t := range r.Table.WithRemoteIndex(index) {
		// The port is not compared, since lanes reach the peer on several.
		if t.Relayed() || t.Path().Addr.Addr() == from.Addr.Addr() {
			r.liveness.onRecvError(t, from, now)
			r.relays.OnRecvError(t, now)
			r.nebulaPaths.Refused(t)
		}
	}
}
