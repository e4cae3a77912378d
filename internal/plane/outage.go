package plane

import (
	"maps"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// TCP doubles its timeout all through an outage, so its next retry can be as far off as the outage was long. But it undoes one
// doubling for each "unreachable" that quotes its retry (RFC 6069). So while a peer is out of reach, this host sends those, as a router would.
// See journal/bugs/slow-after-an-outage.md.

const (
	// maxRetryGap is what TCP's timeout is kept below. It is less than tailLife, so there is always a tail to send as the outage ends.
	maxRetryGap = 2 * time.Second
	// retryMemory outlasts Linux's longest timeout, of two minutes.
	retryMemory = 150 * time.Second
)

// SetSuspect says whether t's peer may be out of reach.
func (t *Tunnel) SetSuspect(suspect bool) {
	if t.suspect.Swap(suspect) && !suspect {
		t.cleared.Add(1)
	}
}

// Suspect returns what SetSuspect was last given.
func (t *Tunnel) Suspect() bool { return t.suspect.Load() }

// stranded has the last segment of each TCP flow that has sent one to such a peer. It outlasts tunnels, and their flows.
type stranded map[packet.Flow]strandedSegment

type strandedSegment struct {
	seq  uint32
	sent mono.Time
}

// retryGap notes a segment, and returns how long ago the same one was sent, or 0.
func (q *Ingress) retryGap(it *item, now mono.Time) time.Duration {
	last, known := q.stranded[it.Info.Flow]
	if !known && len(q.stranded) >= maxIngressFlows {
		return 0
	}
	seq, _ := it.Sequence()
	q.stranded.put(it.Info.Flow, strandedSegment{seq, now})
	if !known || last.seq != seq {
		return 0
	}
	return now.Sub(last.sent)
}

func (s *stranded) put(flow packet.Flow, last strandedSegment) {
	if *s == nil {
		*s = stranded{}
	}
	(*s)[flow] = last
}

func (s *stranded) sweep(now mono.Time) {
	maps.DeleteFunc(*s, func(_ packet.Flow, last strandedSegment) bool { return now.Sub(last.sent) > retryMemory })
	if len(*s) == 0 {
		*s = nil
	}
}

// undoBackOff takes a packet for a peer that may be out of reach. A SYN is never answered, as the error would end its connection.
func (o *Outbound) undoBackOff(q *Ingress, it *item, now mono.Time) {
	if it.Info.Proto != packet.TCP || it.Info.TCPFlags&(packet.SYN|packet.RST) != 0 || !it.HasPayload() && !it.IsFin() || o.pastGate() {
		return
	}
	for next := 2 * q.retryGap(it, now); next >= maxRetryGap; next /= 2 {
		o.body = packet.AppendUnreachable(o.body[:0], it.Data, &it.Info)
		o.tellSender(o.body)
	}
}
