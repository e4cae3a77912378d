package offload

import (
	"sync/atomic"

	"laneway/internal/packet"
)

const (
	// A super-packet of under shortRead bytes may be one of a series. Longer ones are not worth a copy of the next.
	shortRead = 12 << 10
	// maxRejoined is about a train.
	maxRejoined = 23 << 10
)

// Queue is a source of packets, each with a virtio header. Read returns 0 when it has none.
type Queue interface {
	Read(buf []byte) (int, error)
}

// Batch is what a Rejoiner's packets are read for.
type Batch interface {
	// Outlasts reports whether another read will follow one of so many bytes.
	Outlasts(bytes int) bool
}

// Supers counts the TCP super-packets that end with a full segment. TCP chose their length, not its application.
type Supers struct{ count, bytes atomic.Uint64 }

// Totals may be called from any goroutine.
func (s *Supers) Totals() (count, bytes uint64) { return s.count.Load(), s.bytes.Load() }

// Rejoiner is a Queue that reads another. TCP sizes its super-packets by the connection's rate, so a slow one answers an acknowledgement
// with a series of two segments each. They are joined again, and so judged, kept and described to the peer once.
// Linux ends each with PSH, which moves to the last, as in a Merger. See journal/night-cpu.md.
type Rejoiner struct {
	from  Queue
	batch Batch
	// ahead is a packet that has been read and did not join. empty says that the last read found none.
	ahead []byte
	empty bool
	// These are yet to be added to a Supers.
	count, bytes uint64
}

// Begin precedes a batch's reads of one queue.
func (r *Rejoiner) Begin(from Queue, batch Batch) { r.from, r.batch, r.empty = from, batch, false }

// End follows them, and counts what the queue itself gave.
func (r *Rejoiner) End(total *Supers) {
	if r.count > 0 {
		total.count.Add(r.count)
		total.bytes.Add(r.bytes)
		r.count, r.bytes = 0, 0
	}
}

// Read needs room for any packet.
func (r *Rejoiner) Read(buf []byte) (n int, err error) {
	if n, r.ahead = copy(buf, r.ahead), r.ahead[:0]; n == 0 && !r.empty {
		n, err = r.from.Read(buf)
	}
	var first Super
	if n <= HeaderLen || parseVirtio(buf).gso == 0 || first.Parse(buf[:n]) != nil || !r.note(&first) {
		return n, err
	}
	tcp := first.Data[first.Info.L4:]
	if n >= shortRead || !first.CanGoBare() || !plainAck(tcp) || !r.batch.Outlasts(maxRejoined) {
		return n, err
	}
	joined := buf[HeaderLen:n]
	for (len(joined)-first.headers)%first.segment == 0 {
		next, ok := r.follower(&first, len(joined))
		if !ok {
			break
		}
		joined = append(joined, next[first.headers:]...)
		tcp[tcpFlags] |= next[first.Info.L4+tcpFlags] & packet.PSH
	}
	if len(joined) > len(first.Data) {
		resize(joined, &first.Info, len(joined))
	}
	return HeaderLen + len(joined), err
}

// follower reads a packet, and returns it if it continues first, which has grown to a length. Any other is left in ahead.
func (r *Rejoiner) follower(first *Super, length int) ([]byte, bool) {
	if r.ahead == nil {
		r.ahead = make([]byte, 0, HeaderLen+MaxPacket)
	}
	n, err := r.from.Read(r.ahead[:cap(r.ahead)])
	if n <= 0 || err != nil {
		r.empty = err == nil // or the next read meets the error again
		return nil, false
	}
	var next Super
	size, payload := n-HeaderLen-first.headers, length-first.headers
	if size <= 0 || HeaderLen+length+size > maxRejoined || next.Parse(r.ahead[:n]) != nil || next.SliceSegment() != min(size, first.segment) ||
		!follows(next.Data, first.Data[:first.headers], &first.Info, payload/first.segment, payload) {
		r.ahead = r.ahead[:n]
		return nil, false
	}
	r.note(&next)
	return next.Data, true
}

// note reports whether s is one that Supers counts.
func (r *Rejoiner) note(s *Super) bool {
	whole := s.TCPSegment() != 0 && s.LastSegmentLen() == s.SegmentLen()
	if whole {
		r.count, r.bytes = r.count+1, r.bytes+uint64(len(s.Data))
	}
	return whole
}
