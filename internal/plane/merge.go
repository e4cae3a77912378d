package plane

import (
	"encoding/binary"
	"slices"

	"laneway/internal/offload"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

// A super-packet's last slice is short, which ends a GSO batch, and each GSO batch crosses the kernel and the network's
// queues on its own. So a flow's consecutive packets in one read are cut anew, into super-packets that each fill one. The
// receiver can also join those into its longest writes. See journal/hundred-gigabits.md.

// merge is such packets. They keep their own framings until they are long enough together for slicing to pay.
type merge struct {
	offload.Merger
	first     int // in Outbound.items
	datagrams int // that they take
	sliced    bool
}

// mayMerge reports whether it is TCP data that needs no datagram of its own.
func (it *item) mayMerge() bool {
	return (it.framing == asSlices || it.framing == asBare) && it.tail == tail.Untouched && it.SliceSegment() != 0
}

// merge joins it to the flow's packets before it, if it can. Alone it takes so many datagrams. It returns how many more the batch now takes.
func (o *Outbound) merge(it *item, f *flow, alone int) int {
	last := f.merge
	if f.merge = 0; !it.mayMerge() {
		return alone
	}
	// A number left from an earlier batch is that of another flow's merge, which refuses it.
	if last == 0 || last > len(o.merges) || !o.merges[last-1].add(it, o.items) {
		if it.slice < minSlice {
			return alone
		}
		o.merges = slices.Grow(o.merges, 1)[:len(o.merges)+1]
		m := &o.merges[len(o.merges)-1]
		m.Start(&it.Super)
		m.first, m.datagrams, m.sliced, it.merge, f.merge = it.index, alone, false, len(o.merges), len(o.merges)
		return alone
	}
	m := &o.merges[last-1]
	before := m.datagrams
	it.merge, f.merge, m.datagrams = last, last, before+alone
	if m.sliced = m.Len() >= slicesFrom; m.sliced {
		first := &o.items[m.first]
		full, fullLen, lastLen := m.Lengths(wire.MaxSliced(first.slice))
		m.datagrams = full*first.slices(fullLen) + first.slices(lastLen)
	}
	return m.datagrams - before
}

func (m *merge) add(it *item, items []item) bool {
	first := &items[m.first]
	return it.group == first.group && it.generation == first.generation && it.wait == first.wait && m.Add(&it.Super)
}

// slicedMerge returns the merge that it crosses in, or nil if it has its own framing.
func (o *Outbound) slicedMerge(it *item) *merge {
	if it.merge == 0 || !o.merges[it.merge-1].sliced {
		return nil
	}
	return &o.merges[it.merge-1]
}

// sealMerge adds all of m to c if it is the first of its items, and returns how many datagrams that took.
func (o *Outbound) sealMerge(m *merge, it *item, c *sendBatch, h wire.Header) uint64 {
	if it.index != m.first {
		return 0
	}
	h.Subtype = wire.LaneSubtype(wire.PayloadHead, it.wait)
	head := h.Prefix()
	h.Subtype = wire.LaneSubtype(wire.PayloadSlice, it.wait)
	slice, counter := h.Prefix(), h.Counter
	for {
		var left int
		o.body, left = m.Cut(binary.BigEndian.AppendUint16(o.body[:0], uint16(it.SliceSegment())), wire.MaxSliced(it.slice))
		if left == 0 {
			return counter - h.Counter
		}
		n := min(len(o.body)+left, it.slice)
		d := head.Append(c.Extend(n+wire.Overhead), counter)
		body := d[wire.HeaderLen:][:n]
		opening := body[copy(body, o.body):]
		copy(opening, m.Read(opening))
		o.sealBehind(c, d, body)
		for counter, left = counter+1, left-len(opening); left > 0; counter, left = counter+1, left-n {
			n = min(left, it.slice)
			d = slice.Append(c.Extend(n+wire.Overhead), counter)
			o.sealBehind(c, d, m.Read(d[wire.HeaderLen:][:n]))
		}
	}
}
