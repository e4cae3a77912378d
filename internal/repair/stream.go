package repair

import (
	"encoding/binary"
	"sort"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// Record is a packet as it lies in a stream.
type Record struct {
	buffer   *Buffer
	bytes    []byte
	segments int
	width    int   // the length of its longest segment
	ecn      uint8 // as it was read
	queued   mono.Time
	offset   uint64 // set when its first byte is sent
}

// Copy makes a Record of p, which is s's packet or one cut from it. The segment size is as in a wire.PayloadHead.
func Copy(s *offload.Super, p []byte, segment int) Record {
	b := NewBuffer(wire.RecordHeaderLen + len(p))
	copy(b.Bytes[wire.RecordHeaderLen:], p)
	return newRecord(s, b, b.Bytes[:wire.RecordHeaderLen+len(p)], segment)
}

// Adopt makes a Record of s, which may be cut at any byte, where it was read: at the start of b. It overwrites the virtio header.
func Adopt(s *offload.Super, b *Buffer) Record {
	b.users.Add(1)
	return newRecord(s, b, b.Bytes[offload.HeaderLen-wire.RecordHeaderLen:offload.HeaderLen+len(s.Data)], s.SliceSegment())
}

func newRecord(s *offload.Super, b *Buffer, bytes []byte, segment int) Record {
	p := bytes[wire.RecordHeaderLen:]
	binary.BigEndian.PutUint16(bytes, uint16(len(p)))
	binary.BigEndian.PutUint16(bytes[2:], uint16(segment))
	r := Record{buffer: b, bytes: bytes, segments: 1, width: s.SegmentLen(), ecn: packet.ECN(p)}
	if segment != 0 {
		r.segments = s.Segments()
	}
	return r
}

func (r *Record) end() uint64 { return r.offset + uint64(len(r.bytes)) }

// Stream is the packets of one flow that wait for a window, or for their acknowledgement.
type Stream struct {
	// ID is the generation, and Wait the wait, that all its chunks bear.
	ID   uint64
	Wait wire.Wait
	// Tunnel is for the caller to name the one that it began on.
	Tunnel uint64

	share *Share
	ended atomic.Bool
	leg   *Leg
	// inTurn says that it is in its leg's turns.
	inTurn bool
	// width is the longest that a chunk's header and body may be: as long as a packet of the flow has been.
	width int

	waiting      fifo[Record]
	waitingBytes int
	queue        window.Queue

	// kept has the records with offsets, from the first that is not wholly acknowledged. They end at end, and have been sent up to next.
	kept      fifo[Record]
	next, end uint64
	// lost is to be sent again, but for what has since been acked.
	acked, lost ranges
}

// NewStream returns an empty stream on a leg.
func NewStream(id uint64, wait wire.Wait, share *Share, leg *Leg) *Stream {
	return &Stream{ID: id, Wait: wait, share: share, leg: leg}
}

// Push takes r, and returns false if it has dropped it.
func (s *Stream) Push(r Record, now mono.Time) bool {
	if s.Ended() || s.waitingBytes > s.leg.Window.MaxBacklog() || !s.share.take(len(r.buffer.Bytes)) {
		r.buffer.Release()
		return false
	}
	r.queued, s.width = now, max(s.width, r.width)
	s.waiting.push(r)
	s.waitingBytes += len(r.bytes)
	s.leg.enlist(s)
	return true
}

// Empty reports whether all that it took has been acknowledged or dropped.
func (s *Stream) Empty() bool { return s.waiting.len()+s.kept.len() == 0 }

// Stalled returns by how much its oldest packet has outstayed the longest wait for the window.
func (s *Stream) Stalled(now mono.Time) time.Duration {
	for _, records := range [...]*fifo[Record]{&s.kept, &s.waiting} {
		if records.len() > 0 {
			return now.Sub(records.first().queued) - s.leg.Window.MaxWait()
		}
	}
	return 0
}

// Ended may be called from any goroutine.
func (s *Stream) Ended() bool { return s.ended.Load() }

// End drops what s holds, and all that it is given later.
func (s *Stream) End() {
	s.ended.Store(true)
	for s.waiting.len() > 0 {
		r := s.waiting.pop()
		s.leg.counts.Dropped += r.segments
		s.release(r)
	}
	for s.kept.len() > 0 {
		s.release(s.kept.pop())
	}
	s.next, s.waitingBytes, s.acked, s.lost = s.end, 0, nil, nil
}

func (s *Stream) release(r Record) {
	s.share.give(len(r.buffer.Bytes))
	r.buffer.Release()
}

// MoveTo sends the rest of s, and its repairs, on a leg. That may have the same path as its present one.
func (s *Stream) MoveTo(to *Leg, now mono.Time) {
	from := s.leg
	if from == to {
		return
	}
	if to.lastSent == 0 && to.turns.len() == 0 {
		to.Window.Inherit(&from.Window, from.Path == to.Path, now)
	}
	if from.timeouts > 0 {
		from.Wake(now) // to give up what it has of s
	}
	from.delist(s)
	s.leg = to
	s.resume(now)
}

// resume has s's leg look at it again.
func (s *Stream) resume(now mono.Time) {
	if s.hasWork() {
		s.leg.enlist(s)
		s.leg.Wake(now)
	}
}

func (s *Stream) hasWork() bool { return len(s.lost) > 0 || s.next < s.end || s.waiting.len() > 0 }

func (s *Stream) acknowledge(from, to uint64, now mono.Time) {
	if s.Ended() {
		return
	}
	s.acked.add(from, to)
	for s.kept.len() > 0 && s.kept.first().end() <= s.oldest() {
		s.release(s.kept.pop())
	}
	if s.Stalled(now) > Lifetime {
		s.End()
	}
}

// oldest returns the offset of the first byte that is not acknowledged.
func (s *Stream) oldest() uint64 {
	if len(s.acked) == 0 || s.acked[0].From > 0 {
		return 0
	}
	return s.acked[0].To
}

func (s *Stream) lose(from, to uint64, now mono.Time) {
	if !s.Ended() {
		s.lost.add(from, to)
		s.resume(now)
	}
}

// stride returns how many of its bytes fit a datagram, on a path that carries bodies of up to mtu bytes, or any if that is 0.
func (s *Stream) stride(mtu int) int {
	if mtu == 0 {
		mtu = s.width
	}
	return min(s.width, mtu) - wire.ChunkHeaderLen
}

// outdated reports whether its repairs are old, and many for its leg, as after a failover to a much slower path.
// TCP has timed out by then, and will send the same data again behind them.
func (s *Stream) outdated(now mono.Time) bool {
	w := &s.leg.Window
	return len(s.lost) > 0 && s.next-s.oldest() > uint64(4*w.Window()+2*wire.MaxGSOBytes) && now.Sub(s.kept.first().queued) > w.MaxWait()
}

// take adds to b a Burst of up to so many datagrams, repairs first. It returns nil if there is nothing to send.
func (s *Stream) take(b *Batch, datagrams, stride int, now mono.Time) *Burst {
	if s.outdated(now) {
		s.End()
	}
	limit := uint64(datagrams * stride)
	for len(s.lost) > 0 {
		from := s.lost[0].From
		to, acked := s.acked.run(from, s.lost[0].To)
		if !acked {
			burst := s.cut(b, from, min(to, from+limit), stride)
			s.lost.trim(from + uint64(burst.Size))
			s.leg.counts.Repaired += burst.Datagrams()
			return burst
		}
		s.lost.trim(to)
	}
	for s.end < s.next+limit && s.waiting.len() > 0 {
		s.dequeue(now)
	}
	if s.next == s.end {
		return nil
	}
	burst := s.cut(b, s.next, min(s.end, s.next+limit), stride)
	s.next += uint64(burst.Size)
	return burst
}

// dequeue gives the first waiting record its offset, or drops it. This is where TCP learns of congestion.
func (s *Stream) dequeue(now mono.Time) {
	r := s.waiting.pop()
	s.waitingBytes -= len(r.bytes)
	waited := now.Sub(r.queued)
	signal := s.queue.Signals(&s.leg.Window, waited, len(r.bytes), s.waitingBytes, now)
	// The last packet is spared, since its arrival tells TCP of the others' loss.
	if stale := waited > s.leg.Window.MaxWait() && s.waitingBytes > 0; stale || signal && r.ecn == packet.NotECT {
		s.leg.counts.Dropped += r.segments
		s.release(r)
		return
	}
	if signal {
		packet.SetECN(r.bytes[wire.RecordHeaderLen:], packet.CE)
	}
	r.offset = s.end
	s.end = r.end()
	s.kept.push(r)
}

// cut adds the bytes from one offset to another to b. It stops where the ECN field changes, as a datagram has only one.
func (s *Stream) cut(b *Batch, from, to uint64, stride int) *Burst {
	kept := s.kept.all()
	kept = kept[sort.Search(len(kept), func(i int) bool { return kept[i].end() > from }):]
	burst := Burst{Stream: s, Offset: from, Stride: stride, ECN: kept[0].ecn}
	for i := 0; from < to && kept[i].ecn == burst.ECN; i++ {
		r := &kept[i]
		part := r.bytes[from-r.offset : min(to, r.end())-r.offset]
		b.borrow(r.buffer, part)
		from, burst.Size = from+uint64(len(part)), burst.Size+len(part)
	}
	return b.add(burst)
}

// Spill fills b with what s has yet to send, whatever the window. It ends s once b has it all.
func (s *Stream) Spill(b *Batch, mtu int, now mono.Time) {
	for stride := s.stride(mtu); !b.full(); {
		if !s.hasWork() || s.take(b, perSend(stride), stride, now) == nil {
			s.End()
			return
		}
	}
}
