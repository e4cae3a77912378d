package plane

import (
	"encoding/binary"
	"sync"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/wire"
)

// ownSender sends what this host says for itself, rather than reads from the device.
type ownSender struct {
	mu   sync.Mutex
	out  *Outbound
	body []byte
	// permit is nil if all paths are permitted.
	permit Permit
}

// flags returns the reserved field for anything but lane data sent on path.
func (t *Tunnel) flags(path *Path) uint16 {
	switch {
	case !t.Laneway():
		return 0
	case *path == t.Path():
		return wire.FlagLaneway
	}
	return wire.FlagLaneway | wire.FlagAway
}

// Send seals one of Nebula's messages, and sends it on the path that works now.
func (t *Tunnel) Send(typ wire.Type, sub wire.Subtype, body []byte, now mono.Time) {
	t.SendAlong(t, typ, sub, body, now)
}

// SendAlong is Send on the path that works now for another tunnel to the same peer.
func (t *Tunnel) SendAlong(other *Tunnel, typ wire.Type, sub wire.Subtype, body []byte, now mono.Time) {
	path := other.route()
	t.message(t.nebula.tx, path, wire.Header{Type: typ, Subtype: sub, Reserved: t.flags(path)}, body, now)
}

// SendOn is Send on the given path, to which the peer may roam.
func (t *Tunnel) SendOn(path Path, typ wire.Type, sub wire.Subtype, body []byte, now mono.Time) {
	if t.plane.permits(t.addrs, path) {
		t.message(t.nebula.tx, &path, wire.Header{Type: typ, Subtype: sub, Reserved: t.flags(&path) &^ wire.FlagAway}, body, now)
	}
}

// ControlOverhead is what SendControl adds to a body, beside wire.Overhead.
const ControlOverhead = 8

// SendControl sends a lane control message, and returns when it left.
func (t Lanes) SendControl(path Path, body []byte, now mono.Time) mono.Time {
	return t.SendControlAs(t.controlClass(&path), path, body, now)
}

// SendControlAs is SendControl in the Class that has a TOS.
func (t Lanes) SendControlAs(tos uint8, path Path, body []byte, now mono.Time) mono.Time {
	t.control.tx.class = tos // which only the tunnel's driver uses
	return t.message(t.control.tx, &path, wire.Header{Type: wire.TypeLaneControl, Reserved: t.flags(&path)}, body, now)
}

func (t *Tunnel) message(s *sender, path *Path, h wire.Header, body []byte, now mono.Time) mono.Time {
	own := &t.plane.own
	own.mu.Lock()
	defer own.mu.Unlock()
	w := &own.out.writer
	c := w.begin(s, 1, path)
	if c == nil {
		return now
	}
	h.Index, h.Counter = t.base.remote, c.first
	if h.Type == wire.TypeTest && h.Subtype == wire.SubtypeTestRequest { // every request is sealed here or by Drain
		body = body[:min(len(body), int(wire.MaxLabel))]
	} else if h.Type == wire.TypeLaneControl {
		own.body = append(binary.BigEndian.AppendUint64(own.body[:0], t.epoch.id), body...)
		body = own.body
	}
	c.TOS = s.class
	w.seal(s, c, h, body)
	left := w.io.Now()
	w.submit(s, c, now)
	return left
}

// declareEpoch puts an initiator's epoch ahead of its first data, on the same
// leg. Any control message declares it too, but reaches another thread.
func (p *Plane) declareEpoch(t *Tunnel, now mono.Time) {
	s, body := t.base.tx.Load(), binary.BigEndian.AppendUint64(nil, t.epoch.id)
	for range 2 {
		t.message(s, &s.path, wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(wire.PayloadEpoch, 0), Reserved: s.leg}, body, now)
	}
}

// SendRaw sends a datagram as it is, in a frame if the path is relayed.
func (p *Plane) SendRaw(path Path, datagram []byte, now mono.Time) {
	if !p.permits(nil, path) {
		return
	}
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	w := &p.own.out.writer
	if path.Relay != nil {
		w.frame(relayOf(&path), path.Channel, [][]byte{datagram}, now)
		return
	}
	w.transmit(&path, []GSOBatch{{Data: datagram, Segment: len(datagram)}}, now)
}

// answer sends a packet that this host has made in the kernel's place, with its virtio header. If the device
// is sending the same flow it takes that one's stamp, since a newer one would make the rest of the flow late.
func (o *Outbound) answer(t *Tunnel, b []byte, now mono.Time) {
	p := o.plane
	if all := p.caps.Load(); all != nil {
		if c := rangeCapOn(*all, t.route()); c != nil && c.Debt(now) >= shape.Grace {
			p.dropCapped(1)
			return
		}
	}
	if it := o.parse(b); it != nil {
		key := it.Info.Flow
		q := p.ingressOf(&key)
		o.lock(q)
		f := q.flows[key]
		if f == nil || f.tunnel == nil || f.tunnel.peer != t.peer {
			f = new(flow)
			o.move(f, t, t.legOf(0), now)
		} else if f.due(t, now) {
			it = o.review(it, f, &key, t, now)
		}
		f.seen = now
		o.forward(it, f, now)
	}
	o.Stamp()
	o.send(now)
}
