package offload

import (
	"cmp"
	"slices"
)

// A GSO batch holds datagrams of one length, and a send costs about the same for one datagram as for 64. The packets of
// many small exchanges have a few lengths, in any order. So a batch is sent by length, as far as each flow's order allows.

// sortFrom is the least number of packets that are worth sorting.
const sortFrom = 4

// Turn is a packet's place in that order. A flow's packet that is longer than its last one waits for the next pass.
type Turn struct{ pass, length, Packet int32 }

// ByLength appends the turns of a batch of n packets, in the order in which to seal them.
func ByLength(turns []Turn, n int, packet func(int) *Super) []Turn {
	sorts, inOrder := n >= sortFrom, true
	for i := range n {
		it := packet(i)
		turns = append(turns, Turn{length: int32(it.SegmentLen()), Packet: int32(i)})
		// A later fragment has no ports to tell its flow by.
		sorts, inOrder = sorts && !it.Info.LaterFragment, inOrder && turns[i].length <= turns[max(i-1, 0)].length
	}
	if !sorts || inOrder {
		return turns
	}
	var last [1 << 8]Turn // by a hash of the flow; those that collide keep their order too
	for i := range turns {
		f, t := &packet(i).Info.Flow, &turns[i]
		before := &last[uint8(f.SrcPort+3*f.DstPort)+5*f.Src[15]+7*f.Dst[15]]
		if t.pass = before.pass; t.length > before.length {
			t.pass++
		}
		*before = *t
	}
	slices.SortFunc(turns, func(a, b Turn) int { return int(cmp.Or(a.pass-b.pass, b.length-a.length, a.Packet-b.Packet)) })
	return turns
}
