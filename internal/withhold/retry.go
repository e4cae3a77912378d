package withhold

import (
	"bytes"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// TCP doubles its timeout all through an outage, so its next retry can be as far off as the outage was long.
// So while a peer is out of reach, each flow's latest retry is withheld, and wakes TCP as the outage ends.
// See journal/bugs/slow-after-an-outage.md.

// lateRetry is the gap after which a retry is withheld. After a shorter one, the next comes while its tail still lives.
const lateRetry = time.Second

type strandedSegment struct {
	seq  uint32
	sent mono.Time
}

// Stranded takes a packet for a peer that may be out of reach.
func (q *Queue[H]) Stranded(s *offload.Super, now mono.Time) {
	if isRepeatable(s) {
		seq, _ := s.Sequence()
		put(&q.stranded, maxWatched, s.Info.Flow, strandedSegment{seq, now})
	}
}

// isRepeatable reports whether s is one that an open connection sends again until it is acknowledged.
func isRepeatable(s *offload.Super) bool {
	whole := !s.Info.FirstFragment && !s.Info.LaterFragment
	return s.Info.Proto == packet.TCP && whole && s.Info.TCPFlags&(packet.SYN|packet.RST) == 0 && (s.HasPayload() || s.IsFin())
}

// keepsRetry keeps a segment that is a late retry to a peer that is out of reach. It takes the place of an earlier one.
func (q *Queue[H]) keepsRetry(flow packet.Flow, raw []byte, routes Routes, now mono.Time) bool {
	last, known := q.stranded[flow]
	var s offload.Super
	if !known || s.Parse(raw) != nil || !isRepeatable(&s) {
		return false
	}
	if seq, _ := s.Sequence(); seq != last.seq {
		delete(q.stranded, flow) // it is noted again if its peer is still out of reach
		return false
	}
	if q.waiting[flow] == nil && (now.Sub(last.sent) < lateRetry || !routes.OutOfReach(flow)) {
		return false
	}
	q.stranded[flow] = strandedSegment{last.seq, now}
	return q.keepRetry(flow, bytes.Clone(raw), now)
}

func (q *Queue[H]) keepRetry(flow packet.Flow, raw []byte, now mono.Time) bool {
	return put(&q.waiting, maxWaiting, flow, &Segment[H]{reads: [][]byte{raw}, retry: true, Read: now})
}
