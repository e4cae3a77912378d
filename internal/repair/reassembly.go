package repair

import (
	"slices"
	"sort"
	"sync"

	"laneway/internal/firewall"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	// maxSpans bounds the work of one insertion, and minSpan is the least room that one is given.
	maxSpans, minSpan = 1 << 14, 2 << 10
	// These are about the sizes of a Reassembly, with its headers and its place in a table, and of a Span.
	reassemblySize, spanSize = 768, 48
)

// Span is bytes of a stream that have come before their turn.
type Span struct {
	Buffer *Buffer
	Bytes  []byte
	// Marked says that a router marked their datagrams with CE.
	Marked bool
	offset uint64
}

func (s *Span) end() uint64 { return s.offset + uint64(len(s.Bytes)) }

// Reassembly is the receiving end of a stream. It yields each byte once, in order.
type Reassembly struct {
	// The lock is held from Arrive until the device has the packets, as the stream's next bytes may come by another leg.
	sync.Mutex
	Reader
	// Classed is for the caller.
	Classed firewall.Classed

	share *Share
	paid  int // for what it has grown by, beside its spans' buffers
	next  uint64
	held  fifo[Span] // ascending, and apart
	// pieces counts the calls of Stamp.
	pieces uint64
	ended  bool
	marker *wire.Marker // nil unless one has overtaken the stream's last bytes
	seen   mono.Time    // the Receiver's lock guards it
}

// Ended reports whether the stream is refused.
func (r *Reassembly) Ended() bool { return r.ended }

// Reached returns the offset of the first byte that has not come.
func (r *Reassembly) Reached() uint64 { return r.next }

// TakeMarker returns the stream's marker, once, when nothing more is to be delivered before it.
func (r *Reassembly) TakeMarker() (m *wire.Marker) {
	if r.marker != nil && (r.ended || r.next >= r.marker.StreamEnd) {
		m, r.marker = r.marker, nil
	}
	return m
}

// End drops what is held, and refuses the rest.
func (r *Reassembly) End() {
	for r.ended = true; r.held.len() > 0; {
		r.pop().Buffer.Release()
	}
	r.share.give(r.paid)
	r.paid, r.held, r.start = 0, fifo[Span]{}, nil
}

// pay takes from the Share what r itself has grown by, and reports whether there was room.
func (r *Reassembly) pay() bool {
	if owed := cap(r.start) + cap(r.held.items)*spanSize - r.paid; owed > 0 {
		if !r.share.take(owed) {
			return false
		}
		r.paid += owed
	}
	return true
}

// Next is Reader.Next, within the Share.
func (r *Reassembly) Next(b []byte) (Piece, []byte, error) {
	p, rest, err := r.Reader.Next(b)
	if !r.pay() {
		r.End()
		return Piece{}, nil, ErrNoRoom
	}
	return p, rest, err
}

// Stamp returns a sequence number above the last, for the order guard. It ends the stream when they run out, after a terabyte at least.
func (r *Reassembly) Stamp() uint64 {
	if r.pieces++; r.pieces == wire.MaxSequence {
		r.End()
	}
	return r.pieces
}

// Arrive returns those of b's bytes whose turn it is, to be followed by what Pop returns. If they are early it
// holds a copy. It reports false if there is no room for that, so that they must not be acknowledged.
func (r *Reassembly) Arrive(offset uint64, b []byte, marked bool) (inTurn []byte, ok bool) {
	if offset <= r.next {
		return r.advance(offset, b), true
	}
	for len(b) > 0 {
		n := r.hold(offset, b, marked)
		if n == 0 {
			return nil, false
		}
		offset, b = offset+uint64(n), b[n:]
	}
	return nil, true
}

// advance returns what is new of b, which starts no later than next.
func (r *Reassembly) advance(offset uint64, b []byte) []byte {
	b = b[min(r.next-offset, uint64(len(b))):]
	r.next += uint64(len(b))
	return b
}

// hold returns how many of b's first bytes it has kept, or had already.
func (r *Reassembly) hold(offset uint64, b []byte, marked bool) int {
	held := r.held.all()
	i := sort.Search(len(held), func(i int) bool { return held[i].end() > offset })
	if i < len(held) {
		if held[i].offset <= offset {
			return int(min(held[i].end()-offset, uint64(len(b))))
		}
		b = b[:min(held[i].offset-offset, uint64(len(b)))]
	}
	size := max(len(b), minSpan)
	if i > 0 && held[i-1].end() == offset && held[i-1].Marked == marked {
		last := &held[i-1]
		if n := min(len(b), cap(last.Bytes)-len(last.Bytes)); n > 0 {
			last.Bytes = append(last.Bytes, b[:n]...)
			return n
		}
		size = max(size, 2*len(last.Bytes))
	}
	buffer := NewBuffer(size)
	if len(held) >= maxSpans || !r.pay() || !r.share.take(len(buffer.Bytes)) {
		buffer.Release()
		return 0
	}
	span := Span{buffer, buffer.Bytes[:copy(buffer.Bytes, b)], marked, offset}
	r.held.push(span)
	held = r.held.all()
	_ = slices.Insert(held[:len(held)-1], i, span) // within the room that push has made
	return len(span.Bytes)
}

// Pop returns the next held bytes whose turn has come. The caller releases their Buffer.
func (r *Reassembly) Pop() (Span, bool) {
	if r.held.len() == 0 || r.held.first().offset > r.next {
		return Span{}, false
	}
	s := r.pop()
	s.Bytes = r.advance(s.offset, s.Bytes)
	return s, true
}

func (r *Reassembly) pop() Span {
	s := r.held.pop()
	r.share.give(len(s.Buffer.Bytes))
	return s
}
