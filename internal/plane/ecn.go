package plane

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// maxQueuedMarking is how long a run of marks is believed if none is known to be forged. The sender judges them long
// before, by its path's delay, and stops using ECN. A path that marks every datagram goes on all the same.
const maxQueuedMarking = 30 * time.Second

// ecnSender is the use of ECN on a lane's current leg.
type ecnSender struct {
	stopped atomic.Bool
	sent    atomic.Uint64 // as Sent.ECT
}

// ecnReceiver is what the path has done to the ECN fields of a lane's datagrams.
type ecnReceiver struct {
	// These are as in wire.Progress.
	marked, intact, latest atomic.Uint32
	// markedSince is when the present run of marks began. It is 0 after an unmarked datagram.
	markedSince atomic.Int64
	// forged, on the base's lane, says that some path of the tunnel has marked a control message, which is never ECN-capable.
	forged atomic.Bool
}

// StopECN makes the current leg's datagrams Not-ECT.
func (l *Lane) StopECN() { l.txECN.stopped.Store(true) }

// ResumeECN undoes StopECN.
func (l *Lane) ResumeECN() { l.txECN.stopped.Store(false) }

// outerECN returns the ECN field for the datagrams of a packet on a lane: a copy of the packet's, as in
// RFC 6040's normal mode. Nebula would discard a mark, so its datagrams and relay frames have none.
func (s *sender) outerECN(inner uint8) uint8 {
	if s.path.Relay != nil || s.lane.tunnel.plane.cfg.NoECN || s.lane.txECN.stopped.Load() {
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

// noteControl looks at the ECN field of a lane control message.
func (t *Tunnel) noteControl(ecn uint8) {
	if ecn == packet.CE {
		t.base.rxECN.forged.Store(true)
	}
}

// maxMarking returns how long a run of marks is believed. A path that forges them goes on when the sender has stopped using ECN.
func (t *Tunnel) maxMarking() time.Duration {
	if t.base.rxECN.forged.Load() {
		return wire.MaxMarking
	}
	return maxQueuedMarking
}

// decapsulate leaves in d.ecn what the ECN field of a packet with the given IP header must become: CE, or 0 for no change.
//
// The sender made the outer field a copy of the inner one, or Not-ECT, and a router may only turn ECT into CE. So
// where RFC 6040, 4.2 drops a packet or passes on ECT(1), a middlebox is at fault, and the packet is delivered as it was sent.
func (d *datagram) decapsulate(header []byte, now mono.Time) {
	if len(header) < packet.IPv4HeaderLen {
		d.ecn = 0
		return
	}
	d.decapsulateECN(packet.ECN(header), now)
}

func (d *datagram) decapsulateECN(inner uint8, now mono.Time) {
	outer := d.ecn
	if d.ecn = 0; d.Type != wire.TypeLaneData || d.from.Relay != nil {
		return
	}
	e := &d.rx.lane.rxECN
	if outer != packet.CE && e.markedSince.Load() != 0 {
		e.markedSince.Store(0)
	}
	change := wire.ECNIntact
	switch {
	case inner == packet.NotECT:
		if outer == packet.CE {
			e.markedSince.Store(int64(now.Add(-maxQueuedMarking)))
		}
		return
	case inner == packet.CE: // one that was marked before it entered says nothing of this path
		return
	case outer == inner:
		e.intact.Add(uint32(d.count()))
	case outer == packet.NotECT:
		change = wire.ECNBleached
	case outer != packet.CE:
		change = wire.ECNRemarked
	default:
		change = wire.ECNMarked
		e.markedSince.CompareAndSwap(0, int64(now))
		if now.Sub(mono.Time(e.markedSince.Load())) < d.rx.lane.tunnel.maxMarking() {
			d.ecn = packet.CE
			e.marked.Add(uint32(d.count()))
		}
	}
	if e.latest.Load() != uint32(change) {
		e.latest.Store(uint32(change))
	}
}
