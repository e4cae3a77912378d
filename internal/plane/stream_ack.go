package plane

import (
	"laneway/internal/dispersion"
	"laneway/internal/mono"
	"laneway/internal/repair"
	"laneway/internal/wire"
)

// legAcks is what a leg that has brought chunks has to acknowledge. Its receiver's lock guards it.
type legAcks struct {
	repair.Acks
	timer streamTimer
	// trains says that the last chunk was of one.
	trains bool
	path   dispersion.Leg
}

// acknowledge sends r's Ack if it is due, and otherwise sets its timer. The caller has locked r.
func (in *Inbound) acknowledge(r *receiver, now mono.Time) {
	if r.acks.Due() <= now {
		in.sendAck(r, now)
	}
	in.plane.setTimer(&r.acks.timer, r, r.acks.Due(), r.acks.trains)
}

// sendAck answers on the same lane. So each lane's acknowledgements reach a socket of their own, and the threads that they set sealing work side by side.
func (in *Inbound) sendAck(r *receiver, now mono.Time) {
	t := r.lane.tunnel
	in.ackBody = r.acks.Append(in.ackBody[:0], uint8(r.lane.number), r.leg, in.io.Now())
	if t.removed.Load() || !t.Laneway() {
		return
	}
	s := t.legOf(r.lane.number)
	if c := in.begin(s, 1, &s.path); c != nil {
		in.seal(s, c, wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadAck, 0), Reserved: s.leg, Index: s.lane.remote, Counter: c.first}, in.ackBody)
		s.lane.noteSent(c, now)
		in.submit(s, c, now)
	}
}

type legName struct {
	lane *Lane
	leg  uint16
}

func (ps *peerStreams) setAwaiting(lw *legWindow, awaits bool) {
	if ps.awaiting == nil {
		ps.awaiting = map[legName]*legWindow{}
	}
	if name := (legName{lw.sender.lane, lw.sender.leg}); awaits {
		ps.awaiting[name] = lw
	} else {
		delete(ps.awaiting, name)
	}
}

// heardAck takes an Ack. What that makes room for is sent at the end of Commit.
func (in *Inbound) heardAck(d *datagram, now mono.Time) {
	t, a := d.rx.lane.tunnel, in.input.nextAck()
	if a.Parse(d.body) != nil {
		t.dropData(DropInMalformed, 1, now)
		return
	}
	l := d.rx.lane // which may be closed, and no longer among t's
	if l.number != int(a.Lane) {
		if l = t.Lane(int(a.Lane)); l == nil {
			return
		}
	}
	a.lane, a.stamp, a.at = l, d.stamp, now
	in.input.acks = append(in.input.acks, *a)
}
