package mesh

import (
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// recvErrorRate lets a restarted hub tell a thousand peers within a second.
	recvErrorRate = 4000
	// Nebula 1.9.6 and older drop a tunnel only at the fourth recv_error. Just
	// after a start, when peers do hold tunnels that we lack, each is sent that often.
	youngCopies = 4
	youthTime   = 20 * time.Second
)

// recvErrors sends and takes the message that says "I do not know this index".
type recvErrors struct {
	*local
	table  *table
	dialer *dialer
	keeper *keeper
	pilot  *pilot

	started mono.Time
	budget  *rate.Limiter
}

// unknown takes a sealed datagram for an index that the plane lacked.
func (r *recvErrors) unknown(h wire.Header, from plane.Path, now mono.Time) {
	if dl := r.dialer.byIndex[h.Index]; dl != nil {
		// The peer has answered, and its reply is lost or still being read.
		if len(dl.replies) == 0 && r.cfg.Lighthouse.RemoteAllow.Allow(dl.addr, from.Addr.Addr()) {
			r.dialer.kick(dl, from, now)
		}
		return
	}
	if !r.plane.IndexFree(h.Index) || !r.cfg.Listen.SendRecvError.Allow(from.Addr.Addr()) {
		return
	}
	copies := 1
	if now.Sub(r.started) < youthTime && h.Type < wire.TypeLaneData && h.Reserved == 0 {
		copies = youngCopies
	}
	for ; copies > 0 && allow(r.budget, now); copies-- {
		r.count.Tx.RecvError++
		r.plane.SendRaw(from, wire.Header{Type: wire.TypeRecvError, Index: h.Index}.Append(nil), now)
	}
}

func (r *recvErrors) handle(index wire.Index, from plane.Path, now mono.Time) {
	r.count.Rx.RecvError++
	if r.pilot.knocked(index, from, now) || !r.cfg.Listen.AcceptRecvError.Allow(from.Addr.Addr()) {
		return
	}
	for _, t := range r.table.byRemote[index] {
		// The port is not compared, since lanes reach the peer on several.
		if t.relayed() || t.Path().Addr.Addr() == from.Addr.Addr() {
			r.keeper.hint(t, from, now)
		}
	}
}
