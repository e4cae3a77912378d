package repair

import (
	"encoding/binary"
	"sort"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/qos"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// Record is a packet as it lies in a stream.
type Record struct {
	// Retry says that it begins a retransmission.
	Retry bool

	buffer   *Buffer
	bytes    []byte
	segments int
	width    int   // the length of its longest segment
	ecn      uint8 // as it was read
	queued   mono.Time
	offset   uint64 // set when its first byte is sent
	// If it has tcp data, that runs from seq to seqEnd. fills is as in holes, and original says that it ends with new bytes.
	seq, seqEnd               uint32
	tcp, fin, fills, original bool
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
	r.seq, r.seqEnd = s.Sequence()
	r.tcp, r.fin = r.seq != r.seqEnd, s.IsFin()
	if segment != 0 {
		r.segments = s.Segments()
	}
	return r
}

func (r *Record) end() uint64 { return r.offset + uint64(len(r.bytes)) }

// Urgency is how long a flow's packets are worth keeping.
type Urgency uint8

const (
	// Patient is TCP, which would take longer to send them again.
	Patient Urgency = iota
	// Timely may carry real-time data beside a transfer's, so its repairs have a deadline.
	Timely
	// Live may not slow down for a loss either, so the wait for a full path has that deadline too.
	Live
)

// Stream is the packets of one flow that wait for a window, or for their acknowledgement.
type Stream struct {
	// ID is the generation, and Wait the wait, that all its chunks bear.
	ID   uint64
	Wait wire.Wait
	// Tunnel is for the caller to name the one that it began on.
	Tunnel  uint64
	Urgency Urgency
	// Retries belongs to the thread that reads the flow, and needs no lock.
	Retries Retries

	// class is by the sender's rules, and told by the receiver's.
	class, told qos.Class

	share *Share
	ended atomic.Bool
	// subflows is never empty. None delays a packet by more than maxLag beyond the quickest path's delay.
	subflows []*subflow
	maxLag   time.Duration
	// regrouped is when the last regroupTime ends.
	regrouped mono.Time
	// part is each subflow's of what was waiting after the last Push.
	part int
	// width is the longest that a chunk's header and body may be: as long as a packet of the flow has been.
	width int

	waiting      fifo[Record]
	waitingBytes int
	queue        window.Queue
	holes        holes
	intact       intact
	// strictUntil is when the congestionMemory of its last drop ends.
	strictUntil mono.Time
	// slowed is when tooDeep last said so.
	slowed mono.Time
	// fedUntil is when the fedTime of the last call of Room ends.
	fedUntil mono.Time

	// kept has the records with offsets, from the first that is not wholly acknowledged. They end at end.
	kept fifo[Record]
	end  uint64
	// Each byte below end is in one of these, or in flight.
	acked, lost, unsent ranges
	// twice has the repairs that have left as spares, and are to be sent once more.
	twice ranges
	// advanced is when its oldest byte was last acknowledged, or it ceased to be empty.
	advanced mono.Time
}

// NewStream returns an empty stream on a leg.
func NewStream(id uint64, wait wire.Wait, share *Share, leg *Leg) *Stream {
	s := &Stream{ID: id, Wait: wait, share: share}
	s.subflows = []*subflow{{Subflow: Subflow{Leg: leg}, stream: s}}
	return s
}

// Push takes r, and returns false if it has dropped it.
//
// A full queue drops the packet before r. The newest always arrives, so that TCP learns of the others' loss without a timeout.
// A retry is spared too. The receiving program reads nothing without it, and each further try would wait out the queue again.
func (s *Stream) Push(r Record, now mono.Time) bool {
	if s.first().SendsTrains() && s.needless(&r) {
		r.buffer.Release()
		return false
	}
	if s.Empty() {
		s.advanced = now
	}
	if n := s.waiting.len(); now >= s.fedUntil && !s.hasRoom(now) && !s.waiting.all()[n-1].Retry {
		last := s.waiting.popLast()
		s.waitingBytes -= len(last.bytes)
		s.shed(last, now)
	}
	if s.Ended() || !s.share.take(len(r.buffer.Bytes)) {
		r.buffer.Release()
		return false
	}
	r.queued, s.width = now, max(s.width, r.width)
	s.holes.queue(&r)
	s.intact.take(&r)
	s.waiting.push(r)
	s.waitingBytes += len(r.bytes)
	s.part = s.waitingBytes / len(s.subflows)
	for _, sub := range s.subflows {
		sub.Leg.enlist(sub)
	}
	return true
}

// Empty reports whether all that it took has been acknowledged or dropped.
func (s *Stream) Empty() bool { return s.waiting.len()+s.kept.len() == 0 }

// Backlogged reports whether more than a batch is waiting.
func (s *Stream) Backlogged() bool { return s.waitingBytes > maxBatch }

// Draining reports whether it has packets that wait for a crowd's trains, and advances. TCP may then be silent for seconds.
func (s *Stream) Draining(now mono.Time) bool {
	return s.first().pacing == byTrains && s.waiting.len() > 0 && s.Stalled(now) <= 0
}

// Futile reports whether TCP had better send again what s keeps. If it keeps timing out behind old packets, the path is dead, or they lie beyond
// one that was dropped, so that the receiving program can read none of them. And packets older than maxAge would teach it a timeout of over 3 s.
// But one that advances as its window grows has dropped nothing, and is catching up.
func (s *Stream) Futile(now mono.Time) bool {
	if s.missedDeadline(now) {
		return true
	}
	if now < s.fedUntil { // no TCP waits for these bytes, or could send them again
		return s.Stalled(now) > Lifetime
	}
	if s.kept.len() == 0 || s.Stalled(now) <= 0 && !s.congested(now) {
		return false
	}
	age := now.Sub(s.kept.first().queued)
	return age > 2*s.maxWait() && (s.Retries.Repeated() || age > maxAge)
}

// missedDeadline reports whether a stream's oldest bytes have held the rest up for longer than a few repairs take.
func (s *Stream) missedDeadline(now mono.Time) bool {
	if s.Urgency == Patient || s.kept.len() == 0 {
		return false
	}
	rtt, variation := s.first().Window.RTT()
	return now.Sub(s.advanced) > repairDeadline+timelyRounds*(rtt+variation)+2*s.maxLag && !s.first().SendsTrains()
}

// Stalled returns for how long s has not advanced, beyond the longest wait for the window.
// Age alone is no reason to give up: TCP would have to send the same bytes over the same path, after a timeout.
func (s *Stream) Stalled(now mono.Time) time.Duration {
	if s.Empty() {
		return 0
	}
	return now.Sub(s.advanced) - s.maxWait()
}

// Ended may be called from any goroutine.
func (s *Stream) Ended() bool { return s.ended.Load() }

// End drops what s holds, and all that it is given later.
func (s *Stream) End() {
	s.ended.Store(true)
	for s.waiting.len() > 0 {
		s.drop(s.waiting.pop())
	}
	for s.kept.len() > 0 {
		s.release(s.kept.pop())
	}
	s.waitingBytes, s.acked, s.lost, s.unsent, s.twice = 0, nil, nil, nil, nil
}

// shed drops a packet of a stream that goes on.
func (s *Stream) shed(r Record, now mono.Time) {
	s.strictUntil = now.Add(congestionMemory)
	s.holes.dropped(&r)
	s.intact.dropped(&r)
	s.drop(r)
}

func (s *Stream) drop(r Record) {
	s.first().counts.Dropped += r.segments
	s.release(r)
}

func (s *Stream) release(r Record) {
	s.share.give(len(r.buffer.Bytes))
	r.buffer.Release()
}

func (s *Stream) hasWork() bool { return len(s.lost)+len(s.twice)+len(s.unsent)+s.waiting.len() > 0 }

func (s *Stream) acknowledge(from, to uint64, now mono.Time) {
	if s.Ended() {
		return
	}
	if from <= s.oldest() && s.oldest() < to {
		s.advanced = now
	}
	s.acked.add(from, to)
	s.lost.remove(from, to)
	s.twice.remove(from, to)
	s.unsent.remove(from, to) // a probe may have had them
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
	for from < to && !s.Ended() {
		end, acked := s.acked.run(from, to)
		if !acked {
			s.lost.add(from, end)
			s.unsent.remove(from, end)
			s.resume(now)
		}
		from = end
	}
}

// stride returns how many of its bytes fit a datagram, on a path that carries bodies of up to mtu bytes, or any if that is 0.
func (s *Stream) stride(mtu int) int {
	if mtu == 0 {
		mtu = s.width
	}
	return min(s.width, mtu) - wire.ChunkHeaderLen
}

// take adds to b a Burst of up to so many bytes for a subflow, repairs first. If there is nothing for it, it
// returns nil, and when its Hold will have let a packet go, or else mono.Never.
func (s *Stream) take(b *Batch, sub *subflow, bytes, stride int, now mono.Time) (*Burst, mono.Time) {
	limit := uint64(bytes)
	run, ahead := s.lost.skip(sub.ahead())
	if run.From < run.To {
		burst := s.cut(b, run.From, min(run.To, run.From+limit), stride, mono.Never)
		s.lost.remove(burst.Offset, burst.end())
		sub.Leg.counts.Repaired += burst.Datagrams()
		if sub.Leg.SendsTrains() && len(s.subflows) == 1 && s.hasWork() { // or a hub would grant its share to others
			burst.Hint = wire.ChunkQueued
		}
		burst.spare = sub.Leg.Window.RepairsTwice()
		if burst.spare {
			s.twice.add(burst.Offset, burst.end())
		}
		return burst, now
	}
	if len(s.twice) > 0 {
		burst := s.cut(b, s.twice[0].From, min(s.twice[0].To, s.twice[0].From+limit), stride, mono.Never)
		s.twice.remove(burst.Offset, burst.end())
		return burst, now
	}
	queuedBy := mono.Never // each thread's time may be a little behind another's
	if sub.Hold > 0 {
		queuedBy = now.Add(-sub.Hold)
	}
	for run, _ = s.unsent.skip(ahead); (run.To == 0 || run.To == s.end) && run.To-run.From < limit; run, _ = s.unsent.skip(ahead) {
		if s.waiting.len() == 0 {
			break
		}
		s.dequeue(sub, now)
	}
	if run.From == run.To {
		return nil, mono.Never
	}
	queued := s.from(run.From)[0].queued
	if queued > queuedBy {
		return nil, queued.Add(sub.Hold)
	}
	burst := s.cut(b, run.From, min(run.To, run.From+limit), stride, queuedBy)
	s.unsent.remove(burst.Offset, burst.end())
	if len(s.subflows) > 1 { // to read it late would be to read it out of order, which costs a copy
		burst.Hint = wire.ChunkStriped
	} else if now.Sub(queued) > granularity || sub.Leg.Window.Queueing() {
		burst.Hint = wire.ChunkQueued
	}
	return burst, now
}

// dequeue gives the first waiting record its offset, or drops it. This is where TCP learns of congestion.
func (s *Stream) dequeue(sub *subflow, now mono.Time) {
	r, w := s.waiting.pop(), &sub.Leg.Window
	s.waitingBytes -= len(r.bytes)
	s.holes.leave(&r, s.waiting.all())
	if sub.Leg.pacing == byTrains && now >= s.fedUntil && s.holes.blocks(&r, now) {
		s.shed(r, now)
		return
	}
	// A packet that will arrive no later than it would have by an idle leg has met no congestion.
	waited := now.Sub(r.queued) + sub.Lag - s.maxLag
	if len(s.subflows) > 1 {
		waited -= stripedQueue
	}
	var signal, drop bool
	switch rtt, _ := w.RTT(); {
	case now < s.fedUntil:
	case sub.Leg.pacing == byTrains:
		signal = !r.Retry && !r.fills && s.tooDeep(waited, rtt, now)
		drop = signal && r.ecn == packet.NotECT && !sub.Leg.outlasts(s)
	default:
		signal = !r.Retry && now >= s.regrouped && s.queue.Signals(w, waited, len(r.bytes), s.waitingBytes, now)
		stale := waited > w.MaxWait() && s.waitingBytes > 0 && (!r.Retry || waited > 2*Lifetime)
		drop = (stale || signal && r.ecn == packet.NotECT) && (s.congested(now) || waited > w.Patience())
	}
	if overdue := s.Urgency == Live && waited > repairDeadline && s.congested(now); drop || overdue {
		s.shed(r, now)
		return
	}
	early := s.Urgency == Timely && !s.congested(now) && waited <= w.Patience() // QUIC's usual Reno takes far longer than CUBIC to regain a cut
	if signal && r.ecn != packet.NotECT && !early {
		packet.SetECN(r.bytes[wire.RecordHeaderLen:], packet.CE)
	}
	r.offset = s.end
	s.end = r.end()
	s.kept.push(r)
	s.unsent.add(r.offset, s.end)
}

// from returns the kept records, from the one that has an offset.
func (s *Stream) from(offset uint64) []Record {
	kept := s.kept.all()
	return kept[sort.Search(len(kept), func(i int) bool { return kept[i].end() > offset }):]
}

// cut adds the bytes from one offset to another to b. It stops where the ECN field changes, as a datagram has only one,
// and at a record that was not queued by a time.
func (s *Stream) cut(b *Batch, from, to uint64, stride int, queuedBy mono.Time) *Burst {
	kept := s.from(from)
	burst := Burst{Stream: s, Offset: from, Stride: stride, ECN: kept[0].ecn}
	for i := 0; from < to && kept[i].ecn == burst.ECN && kept[i].queued <= queuedBy; i++ {
		r := &kept[i]
		part := r.bytes[from-r.offset : min(to, r.end())-r.offset]
		b.borrow(r.buffer, part)
		from, burst.Size = from+uint64(len(part)), burst.Size+len(part)
	}
	return b.add(burst)
}
