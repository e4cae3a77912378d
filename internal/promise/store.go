package promise

import (
	"slices"
	"sort"
	"sync/atomic"

	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/repair"
)

const (
	// MaxBytes bounds what a host keeps of all it has promised, and likewise what it holds for its readers.
	MaxBytes = 512 << 20
	// maxPiece is the most payload that fits one packet of our making.
	maxPiece = offload.MaxPacket - maxHeaders
	// maxMoved bounds the work of putting one before others, which a peer could otherwise make as much as it likes.
	maxMoved = 1 << 13
)

// budget counts the memory of one direction's stores.
type budget struct {
	limit func(own int) int
	// used counts bytes, and users the stores that have any.
	used, users atomic.Int64
}

// span is the sequence numbers from one up to another.
type span struct{ from, to seq }

// piece is bytes that came in one packet.
type piece struct {
	seq    seq
	bytes  []byte
	buffer *repair.Buffer
	// size is as in segment, and the rest are the packet's own.
	size       int
	tos, flags uint8
}

func (p *piece) end() seq { return p.seq.plus(len(p.bytes)) }

// store keeps copies of some of one direction's bytes.
type store struct {
	of *budget
	// pieces rise, and neither overlap nor are empty.
	pieces []piece
	memory int
}

func (s *store) empty() bool { return len(s.pieces) == 0 }

// share returns how much s may have in all. It leaves as much again for each other store that is in use, and for one more.
func (s *store) share() int {
	others := int(s.of.users.Load())
	if s.memory > 0 {
		others--
	}
	limit := s.of.limit(MaxBytes)
	return max(0, min(limit/(others+2), s.memory+limit-int(s.of.used.Load())))
}

// hasRoom allows more than the share, which may have shrunk since it was offered, but never over half of all.
func (s *store) hasRoom(bytes int) bool {
	limit := s.of.limit(MaxBytes)
	return int(s.of.used.Load())+bytes <= limit && s.memory+bytes <= limit/2
}

func (s *store) charge(bytes int) {
	if s.memory == 0 {
		s.of.users.Add(1)
	}
	s.of.used.Add(int64(bytes))
	if s.memory += bytes; s.memory == 0 {
		s.of.users.Add(-1)
	}
}

// index returns that of the first piece which ends after at.
func (s *store) index(at seq) int {
	if n := len(s.pieces); n == 0 || !at.before(s.pieces[n-1].end()) {
		return n
	}
	return sort.Search(len(s.pieces), func(i int) bool { return at.before(s.pieces[i].end()) })
}

// add copies what s lacks of a segment's payload, from a sequence number on. It reports whether there was memory for all of that.
func (s *store) add(seg *segment, from seq) bool {
	for at, end := later(from, seg.seq()), seg.end(); at.before(end); {
		size := min(seg.size, maxPiece)
		i, to := s.index(at), earlier(end, at.plus(maxPiece/size*size))
		if i < len(s.pieces) {
			if !at.before(s.pieces[i].seq) {
				at = s.pieces[i].end()
				continue
			}
			to = earlier(to, s.pieces[i].seq)
		}
		if !s.hasRoom(to.minus(at)) || len(s.pieces)-i > maxMoved {
			return false
		}
		b := repair.NewBuffer(to.minus(at))
		s.charge(len(b.Bytes))
		p := piece{at, b.Bytes[:to.minus(at)], b, size, seg.tos, seg.header[flagsAt] & (packet.PSH | cwr)}
		seg.copyPayload(p.bytes, at.minus(seg.seq()))
		s.pieces, at = slices.Insert(s.pieces, i, p), to
	}
	return true
}

// copyPayload fills dst from an offset in the payload.
func (s *segment) copyPayload(dst []byte, offset int) {
	for i, part := 0, s.payload; ; i, part = i+1, s.more[i] {
		skip := min(offset, len(part))
		dst, offset = dst[copy(dst, part[skip:]):], offset-skip
		if len(dst) == 0 {
			return
		}
	}
}

// reach returns how far s has every byte, from a sequence number on.
func (s *store) reach(from seq) seq {
	for _, p := range s.pieces[s.index(from):] {
		if from.before(p.seq) {
			break
		}
		from = p.end()
	}
	return from
}

// forget drops all below a sequence number.
func (s *store) forget(below seq) {
	for !s.empty() && s.pieces[0].seq.before(below) {
		p := &s.pieces[0]
		if below.before(p.end()) {
			p.seq, p.bytes = below, p.bytes[below.minus(p.seq):]
			return
		}
		s.charge(-len(p.buffer.Bytes))
		p.buffer.Release()
		*p, s.pieces = piece{}, s.pieces[1:]
	}
}

func (s *store) clear() {
	for !s.empty() {
		s.forget(s.pieces[0].end())
	}
	s.pieces = nil
}
