package fragment

import (
	"bytes"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// finishTime is how long a datagram's first fragments wait in a queue for the rest.
const finishTime = 20 * time.Millisecond

// Unfinished is the IPv4 fragments that a queue of the device has yielded of a datagram, in order and without its last. They join
// one batch together, or another queue's could come between them, which Linux does not allow for: see order.Place.
type Unfinished struct {
	reads [][]byte
	owned int // how many of reads are copies, and so outlast the batch that read them
	next  int // the offset of the next fragment
	until mono.Time
}

func ipOf(raw []byte) []byte { return raw[min(len(raw), offload.HeaderLen):] }

// Breaks reports whether some fragments wait, and a packet with its virtio header is not their next.
func (u *Unfinished) Breaks(raw []byte) bool {
	if len(u.reads) == 0 {
		return false
	}
	offset, _ := packet.IPv4Fragment(ipOf(raw))
	return offset != u.next
}

// Keeps reports whether the packet must wait too. It then refers to it, until Own or Take.
func (u *Unfinished) Keeps(raw []byte, now mono.Time) bool {
	ip := ipOf(raw)
	offset, more := packet.IPv4Fragment(ip)
	var info packet.Info
	if !more || offset != u.next || packet.Parse(ip, &info) != nil || info.L4 == len(ip) {
		return false
	}
	if len(u.reads) == 0 {
		u.until = now.Add(finishTime)
	}
	u.reads, u.next = append(u.reads, raw), offset+len(ip)-info.L4
	return true
}

// Take yields those that wait, and forgets them.
func (u *Unfinished) Take(yield func([]byte)) {
	for i, raw := range u.reads {
		yield(raw)
		u.reads[i] = nil
	}
	u.reads, u.owned, u.next = u.reads[:0], 0, 0
}

// Own copies them at the end of a batch, and returns when to stop waiting for the rest, or mono.Never if none waits.
func (u *Unfinished) Own() mono.Time {
	for ; u.owned < len(u.reads); u.owned++ {
		u.reads[u.owned] = bytes.Clone(u.reads[u.owned])
	}
	if u.owned == 0 {
		return mono.Never
	}
	return u.until
}
