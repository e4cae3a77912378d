package plane

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// TCP doubles its timeout all through an outage, so its next retry can be as far off as the outage was long.
// So while a peer is out of reach, each flow's latest retry is withheld, and wakes TCP as the outage ends.
// See journal/bugs/slow-after-an-outage.md.

const (
	// lateRetry is the gap after which a retry is withheld. After a shorter one, the next comes while its tail still lives.
	lateRetry = time.Second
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

// noteStranded takes a packet for a peer that may be out of reach.
func (o *Outbound) noteStranded(q *Ingress, it *item, now mono.Time) {
	if !isRepeatable(&it.Super) || o.pastGate() {
		return
	}
	if _, known := q.stranded[it.Info.Flow]; known || len(q.stranded) < maxIngressFlows {
		seq, _ := it.Sequence()
		q.stranded.put(it.Info.Flow, strandedSegment{seq, now})
	}
}

// isRepeatable reports whether s is one that an open connection sends again until it is acknowledged.
func isRepeatable(s *offload.Super) bool {
	whole := !s.Info.FirstFragment && !s.Info.LaterFragment
	return s.Info.Proto == packet.TCP && whole && s.Info.TCPFlags&(packet.SYN|packet.RST) == 0 && (s.HasPayload() || s.IsFin())
}

// withholdsRetry keeps a segment that is a late retry to a peer that is out of reach. It takes the place of an earlier one.
func (o *Outbound) withholdsRetry(q *Ingress, info *packet.Info, raw []byte, now mono.Time) bool {
	last, known := q.stranded[info.Flow]
	var s offload.Super
	if !known || s.Parse(raw) != nil || !isRepeatable(&s) {
		return false
	}
	if seq, _ := s.Sequence(); seq != last.seq {
		delete(q.stranded, info.Flow) // it is noted again if its peer is still out of reach
		return false
	}
	earlier := q.withheld.flows[info.Flow]
	if earlier == nil && (now.Sub(last.sent) < lateRetry || !o.plane.outOfReach(&info.Flow)) {
		return false
	}
	if earlier != nil {
		o.plane.drop(DropNoTunnel, len(earlier.reads))
	}
	q.stranded.put(info.Flow, strandedSegment{last.seq, now})
	return o.plane.withholdRetry(q, info.Flow, bytes.Clone(raw), now)
}

func (p *Plane) withholdRetry(q *Ingress, flow packet.Flow, raw []byte, now mono.Time) bool {
	return p.withhold(q, flow, &withheldSegment{reads: [][]byte{raw}, retry: true, read: now})
}

// outOfReach reports whether a flow has a route, and no peer on it answers.
func (p *Plane) outOfReach(flow *packet.Flow) bool {
	via, others, routed := p.routes.Load().Lookup(flow)
	return routed && !p.answers(via) && !p.anyAnswers(others)
}

func (p *Plane) answers(addr netip.Addr) bool {
	t := p.peers.primary(addr)
	return t != nil && !t.Suspect()
}

func (p *Plane) anyAnswers(addrs []netip.Addr) bool { return slices.ContainsFunc(addrs, p.answers) }
