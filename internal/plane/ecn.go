package plane

import "laneway/internal/packet"

// outerECN returns the ECN field for the datagrams of an item on a lane: a copy of the packet's, as in
// RFC 6040's normal mode. Nebula would discard a mark, so its datagrams and relay frames have none.
func (o *Outbound) outerECN(it *item) uint8 {
	if it.framing == asStock || it.framing == asMarker || o.plane.cfg.NoECN {
		return packet.NotECT
	}
	return packet.ECN(it.Data)
}

// decapsulate follows RFC 6040, 4.2, for a packet with the given IP header. It leaves
// in d.ecn what the packet's ECN field must become, or 0, and returns false for a drop.
func (in *Inbound) decapsulate(d *datagram, header []byte) bool {
	if d.ecn == packet.NotECT || len(header) < packet.IPv4HeaderLen {
		d.ecn = 0
		return true
	}
	switch inner := packet.ECN(header); {
	case d.ecn == packet.CE && inner != packet.CE: // one that was marked before it entered says nothing of this path
		d.rx.lane.marked.Add(1)
		if inner == packet.NotECT {
			in.plane.drop(DropCongestionMark, 1)
			return false
		}
	case d.ecn != packet.ECT1 || inner != packet.ECT0:
		d.ecn = 0
	}
	return true
}
