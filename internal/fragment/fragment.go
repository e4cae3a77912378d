// Package fragment tells which flow an IP fragment belongs to, and where it stands among those of its datagram.
package fragment

import (
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// maxDatagramsInPieces is how many fragmented datagrams are surely remembered.
const maxDatagramsInPieces = 256

// Table gives later fragments, which have no ports, the flow of their first. Its zero value is ready, for one thread at a time.
type Table struct {
	newer, older map[datagramID]fragmented
}

type datagramID struct {
	flow packet.Flow // without ports
	id   uint32
}

// fragmented is what is known of a datagram.
type fragmented struct {
	srcPort, dstPort uint16
	// unsent says that a sender has read the first fragment, which is still waiting or has been dropped.
	unsent bool
	// A receiver keeps these.
	begun      bool
	next       int // the offset of the next fragment, while they come in order
	generation uint64
	came, size int // bytes; size is known once an IPv4 datagram's last fragment has come
}

func idOf(info *packet.Info) datagramID {
	id := datagramID{info.Flow, info.FragID}
	id.flow.SrcPort, id.flow.DstPort = 0, 0
	return id
}

func (t *Table) get(id datagramID) fragmented {
	if d, ok := t.newer[id]; ok {
		return d
	}
	return t.older[id]
}

func (t *Table) put(id datagramID, d fragmented) {
	if len(t.newer) >= maxDatagramsInPieces {
		t.newer, t.older = t.older, t.newer
		clear(t.newer)
	}
	if t.newer == nil {
		t.newer = map[datagramID]fragmented{}
	}
	t.newer[id] = d
}

// FlowOf returns the flow whose order a packet from the device belongs to.
func (t *Table) FlowOf(info *packet.Info) packet.Flow {
	flow := info.Flow
	if info.FirstFragment {
		t.put(idOf(info), fragmented{srcPort: flow.SrcPort, dstPort: flow.DstPort, unsent: true})
	} else if info.LaterFragment {
		d := t.get(idOf(info))
		flow.SrcPort, flow.DstPort = d.srcPort, d.dstPort
	}
	return flow
}

// NoteSent follows FlowOf, for a packet that has its place in the order.
func (t *Table) NoteSent(info *packet.Info) {
	if info.FirstFragment {
		t.put(idOf(info), fragmented{srcPort: info.SrcPort, dstPort: info.DstPort})
	}
}

// OutlivesFirst takes a packet whose turn has come. It reports whether that is a fragment whose first this host has dropped.
// It is then of no use, and nothing would tell the receiver which flow's order it has to keep.
func (t *Table) OutlivesFirst(info *packet.Info) bool {
	return info.LaterFragment && t.get(idOf(info)).unsent
}

// Arrived is FlowOf for the packet b that came in a datagram with the header h, and also returns its place among its fragments.
func (t *Table) Arrived(b []byte, info *packet.Info, h *wire.Header) (packet.Flow, order.Place) {
	flow := info.Flow
	if !info.FirstFragment && !info.LaterFragment {
		return flow, order.Alone
	}
	id, generation := idOf(info), h.Counter>>wire.SequenceBits
	d := t.get(id)
	// The sender stamps a later fragment as its first, unless it took it for another flow's. Its stamp then means nothing in this one.
	if d.begun && (info.FirstFragment || d.generation != generation) {
		d = fragmented{}
	}
	offset, more := packet.IPv4Fragment(b)
	place, end := order.Alone, offset+len(b)-info.L4
	switch {
	case info.FirstFragment:
		d.srcPort, d.dstPort, d.begun, d.generation = flow.SrcPort, flow.DstPort, true, generation
		if more && d.came == 0 && h.Type == wire.TypeLaneData { // a Nebula's come on one path, in its own order
			place, d.next = order.First, end
		}
	case !d.begun:
		if hasPorts(info) {
			place = order.Stray
		}
	case d.next == 0 || d.next != offset:
		d.next = 0
	case more:
		place, d.next = order.Middle, end
	default:
		place = order.Last
	}
	if d.came += end - offset; !more && !info.V6 {
		d.size = end
	}
	if d.came == d.size { // or its ID would mislead when it is used again
		delete(t.newer, id)
		delete(t.older, id)
	} else {
		t.put(id, d)
	}
	flow.SrcPort, flow.DstPort = d.srcPort, d.dstPort
	return flow, place
}

// IsOrphan reports whether FlowOf has found no ports for a fragment that needs them. It is sent with generation 0, which no flow has.
func IsOrphan(info *packet.Info, flow *packet.Flow) bool {
	return info.LaterFragment && hasPorts(info) && *flow == info.Flow
}

func hasPorts(info *packet.Info) bool { return info.Proto == packet.UDP || info.Proto == packet.TCP }
