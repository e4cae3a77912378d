package tcp

import (
	"slices"
	"sort"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// Receiver is the end that listens. Its application reads everything at once.
type Receiver struct {
	// Arrived counts each byte of payload once, as it comes, in order or not.
	Arrived int64

	mss  int
	emit func(Segment)
	// next is the first sequence number missing, and acked what the last acknowledgement said.
	next, acked int64
	// fin is the FIN's sequence number, or 0.
	fin int64
	// held is what has come beyond a hole, in order. recent has a number in each of the latest blocks.
	held   []Range
	recent []int64
	echo   uint32
	quick  int
	ackAt  mono.Time
}

// NewReceiver returns a Receiver that waits for a SYN.
func NewReceiver(mss int, emit func(Segment)) *Receiver {
	return &Receiver{mss: mss, emit: emit, quick: quickAcks, ackAt: mono.Never}
}

// Done reports whether everything up to the FIN has come.
func (r *Receiver) Done() bool { return r.fin != 0 && r.next > r.fin }

// Read is how many bytes the application has been given.
func (r *Receiver) Read() int64 {
	if r.Done() {
		return r.fin - 1
	}
	return max(0, r.next-1)
}

// Receive implements End.
func (r *Receiver) Receive(s *Segment, now mono.Time) {
	if s.Flags&packet.SYN != 0 {
		r.next, r.acked = max(r.next, 1), max(r.acked, 1)
		r.emit(Segment{Ack: 1, Flags: packet.SYN | packet.ACK, Stamp: stamp(now), Echo: s.Stamp})
		return
	}
	if s.Seq <= r.acked && int32(s.Stamp-r.echo) > 0 {
		r.echo = s.Stamp // RFC 7323, 4.3
	}
	got := Range{s.Seq, s.Seq + int64(s.Length)}
	if s.Flags&packet.FIN != 0 {
		if r.fin == 0 {
			r.Arrived-- // the FIN is counted below, and is no payload
		}
		r.fin = got.End
		got.End++
	}
	if got.Start == got.End && got.Start >= r.next {
		return
	}
	usual := got.Start == r.next && len(r.held) == 0
	if got.Start = max(got.Start, r.next); got.Start < got.End {
		r.add(got)
	}
	switch {
	case !usual:
		r.quick = quickAcks
	case r.quick > 0:
		r.quick--
	case r.next-r.acked <= int64(r.mss) && !r.Done():
		r.ackAt = min(r.ackAt, now.Add(delayedAck))
		return
	}
	r.acknowledge(now)
}

// after returns the first held range that ends at or after seq.
func (r *Receiver) after(seq int64) int {
	return sort.Search(len(r.held), func(i int) bool { return r.held[i].End >= seq })
}

func (r *Receiver) add(got Range) {
	from := r.after(got.Start)
	to := from
	for ; to < len(r.held) && r.held[to].Start <= got.End; to++ {
		h := r.held[to]
		r.Arrived -= h.End - h.Start
		got = Range{min(got.Start, h.Start), max(got.End, h.End)}
	}
	r.Arrived += got.End - got.Start
	r.recent = slices.DeleteFunc(r.recent, func(seq int64) bool { return got.Start <= seq && seq < got.End })
	if got.Start == r.next {
		r.next, r.held = got.End, r.held[to:]
		return
	}
	r.held = slices.Replace(r.held, from, to, got)
	r.recent = slices.Insert(r.recent[:min(len(r.recent), maxBlocks-1)], 0, got.Start)
}

func (r *Receiver) acknowledge(now mono.Time) {
	s := Segment{Seq: 1, Ack: r.next, Flags: packet.ACK, Stamp: stamp(now), Echo: r.echo}
	if r.Done() {
		s.Flags |= packet.FIN
	}
	for i, seq := range r.recent {
		s.Blocks[i] = r.held[r.after(seq)]
	}
	r.acked, r.ackAt = r.next, mono.Never
	r.emit(s)
}

// Poll implements End.
func (r *Receiver) Poll(now mono.Time) mono.Time {
	if r.ackAt <= now {
		r.acknowledge(now)
	}
	return r.ackAt
}
