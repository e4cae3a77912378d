package plane

import (
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// ecnSender is the use of ECN on a lane's current leg.
type ecnSender struct {
	stopped atomic.Bool
	sent    atomic.Uint64 // as Sent.ECT
}

// StopECN makes the current leg's datagrams Not-ECT.
func (l *Lane) StopECN() { l.txECN.stopped.Store(true) }

// ResumeECN undoes StopECN.
func (l *Lane) ResumeECN() { l.txECN.stopped.Store(false) }

// outerECN returns the ECN field for the datagrams of a packet on a lane: a copy of the packet's, as in
// RFC 6040's normal mode. Nebula would discard a mark, so its datagrams and relay frames have none.
func (s *sender) outerECN(inner uint8) uint8 {
	if s.path.Fixed() || s.lane.tunnel.plane.cfg.NoECN || s.lane.txECN.stopped.Load() {
		return packet.NotECT
	}
	return inner
}

func (it *item) outerECN(s *sender) uint8 {
	if it.framing == asNebula || it.framing == asMarker {
		return packet.NotECT
	}
	return s.outerECN(packet.ECN(it.Data))
}

// note counts datagrams that were sealed with a TOS byte.
func (e *ecnSender) note(tos uint8, datagrams uint64) {
	if ecn := tos & packet.CE; ecn == packet.ECT0 || ecn == packet.ECT1 {
		e.sent.Add(datagrams)
	}
}

// decapsulate leaves in d.ecn what the ECN field of a packet with the given IP header must become: CE, or 0 for no change.
func (d *datagram) decapsulate(header []byte, now mono.Time) {
	if len(header) < packet.IPv4HeaderLen {
		d.ecn = 0
		return
	}
	d.decapsulateECN(packet.ECN(header), now)
}

func (d *datagram) decapsulateECN(inner uint8, now mono.Time) {
	if d.Type != wire.TypeLaneData || d.from.Fixed() {
		d.ecn = 0
		return
	}
	l := d.rx.lane
	d.ecn = l.rxECN.Decapsulate(d.ecn, inner, d.count(), &l.tunnel.forgery, now)
}
