package fragment

import (
	"laneway/internal/handover"
	"laneway/internal/packet"
)

// all yields the older datagrams first, each with its ports.
func (t *Table) all(yield func(datagramID, fragmented) bool) {
	for _, datagrams := range []map[datagramID]fragmented{t.older, t.newer} {
		for id, d := range datagrams {
			id.flow.SrcPort, id.flow.DstPort = d.srcPort, d.dstPort
			if !yield(id, d) {
				return
			}
		}
	}
}

func (t *Table) inherit(flow packet.Flow, id uint32, d fragmented) {
	d.srcPort, d.dstPort = flow.SrcPort, flow.DstPort
	t.put(idOf(&packet.Info{Flow: flow, FragID: id}), d)
}

// SaveSent appends what the Table of a device's queue knows.
func (t *Table) SaveSent(saved []handover.Fragmented, queue uint8) []handover.Fragmented {
	for id, d := range t.all {
		saved = append(saved, handover.Fragmented{Flow: id.flow, ID: id.id, Queue: queue, Unsent: d.unsent})
	}
	return saved
}

// InheritSent takes one of those.
func (t *Table) InheritSent(d handover.Fragmented) {
	t.inherit(d.Flow, d.ID, fragmented{unsent: d.Unsent})
}

// SaveArriving returns what a receiver's Table knows.
func (t *Table) SaveArriving() (saved []handover.Arriving) {
	for id, d := range t.all {
		saved = append(saved, handover.Arriving{Flow: id.flow, ID: id.id, Begun: d.begun, Generation: d.generation, Next: d.next, Came: d.came, Size: d.size})
	}
	return saved
}

// InheritArriving takes that.
func (t *Table) InheritArriving(saved []handover.Arriving) {
	for _, d := range saved {
		t.inherit(d.Flow, d.ID, fragmented{begun: d.Begun, generation: d.Generation, next: d.Next, came: d.Came, size: d.Size})
	}
}
