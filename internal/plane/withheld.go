package plane

import (
	"bytes"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// Some TCP segments are not repeated for up to two minutes if they are lost: a late retry (outage.go), and the update that opens a
// shut window (reopening.go). A sealed one cannot go again on another tunnel, since it may have arrived.
// So such a segment is withheld, unsealed, until its peer has been heard.

const (
	// maxWithheld bounds the flows that wait in one queue. Any more leave at once.
	maxWithheld = 1024
	// maxFollowers is how many bare acknowledgements may wait behind each segment. Linux ends a connection after nine keepalives.
	maxFollowers = 16
	// A withheld segment is looked at after a part in withheldChecks of its age, within these bounds.
	withheldChecks                     = 8
	minWithheldCheck, maxWithheldCheck = 2 * time.Millisecond, 100 * time.Millisecond
	// hearingTime is how long a busy peer has to be heard without a test.
	hearingTime = 10 * time.Millisecond
)

// withheld has the segments of one queue that wait. The queue's lock guards it.
type withheld struct {
	flows  map[packet.Flow]*withheldSegment
	listed bool // in holdTimers
	// due is when to look at them again. It may be read with no lock.
	due mono.Instant
}

type withheldSegment struct {
	// reads is the segment, and then the acknowledgements that must not pass it.
	reads [][]byte
	seq   uint32
	// retry says that it is one, and not a window update.
	retry bool
	// By caughtUp, unless that is 0, the sockets had yielded all that came before it was read.
	read, caughtUp mono.Time
	// tested is the tunnel that has been reported as unheard for it, and cleared is that tunnel's count from just before.
	tested  *Tunnel
	cleared uint32
}

// withholds takes each packet that q yields, and reports whether it has kept it. If not, what its flow had withheld has left.
func (o *Outbound) withholds(q *Ingress, raw []byte, now mono.Time) bool {
	ip := raw[min(len(raw), offload.HeaderLen):]
	a, bare := packet.ParseAck(ip)
	watched := len(q.shut) > 0 || len(q.stranded) > 0
	mayMatter := bare && a.Window == 0 || watched && packet.IsTCP(ip)
	var info packet.Info
	if !mayMatter || packet.Parse(ip, &info) != nil || info.LaterFragment {
		return false
	}
	w := q.withheld.flows[info.Flow]
	if w != nil && bare && len(w.reads) <= maxFollowers && (w.retry || q.shut.isKeepalive(info.Flow, a, w)) {
		w.reads = append(w.reads, bytes.Clone(raw))
		return true
	}
	if !bare && o.withholdsRetry(q, &info, raw, now) {
		return true
	}
	o.admitWithheld(q, info.Flow, now)
	return o.withholdsUpdate(q, info.Flow, a, bare, raw, now)
}

// withhold begins a flow's wait, unless too many wait already. It replaces what the flow had withheld.
func (p *Plane) withhold(q *Ingress, flow packet.Flow, w *withheldSegment) bool {
	s := &q.withheld
	if s.flows[flow] == nil && len(s.flows) >= maxWithheld {
		return false
	}
	if s.flows == nil {
		s.flows = map[packet.Flow]*withheldSegment{}
	}
	s.flows[flow] = w
	p.timers.withheld.Add(q, &s.listed)
	s.due.Set(w.read.Add(minWithheldCheck))
	p.cfg.Alarm(s.due.Get())
	return true
}

// ReviewWithheld follows an answer from t's peer, and has every segment looked at without delay.
// A peer that answers tests ends its tunnel all the same, unless it soon gets data.
func (t *Tunnel) ReviewWithheld(now mono.Time) {
	for _, q := range t.plane.timers.withheld.Items() {
		q.withheld.due.Set(now)
		t.plane.cfg.Alarm(now)
	}
}

// admitWithheld ends a flow's wait, if it has one.
func (o *Outbound) admitWithheld(q *Ingress, flow packet.Flow, now mono.Time) {
	if w := q.withheld.flows[flow]; w != nil {
		delete(q.withheld.flows, flow)
		for _, raw := range w.reads {
			o.admit(q, raw, now)
			o.packets++
		}
	}
}

// releaseWithheld sends the segments whose peers have been heard, and returns when it is next due.
// If the Plane is stopping it sends every update, and leaves the retries to SaveStranded.
func (o *Outbound) releaseWithheld(stopping bool, now mono.Time) mono.Time {
	return o.plane.timers.withheld.Expire(func(q *Ingress) mono.Time {
		s := &q.withheld
		if due := s.due.Get(); due > now && !stopping {
			return due
		}
		o.lock(q)
		due := mono.Never
		for flow, w := range s.flows {
			switch age := now.Sub(w.read); {
			case w.retry && stopping:
			case w.retry && age > retryMemory: // its connection has ended, or another would have replaced it
				delete(s.flows, flow)
				o.plane.drop(DropNoTunnel, len(w.reads))
			case o.Full():
				due = now
			case stopping || age > updateLife || o.plane.reachesFlow(&flow, w, q, now):
				delete(q.shut, flow)
				o.admitWithheld(q, flow, now)
			default:
				due = min(due, now.Add(min(max(age/withheldChecks, minWithheldCheck), maxWithheldCheck)))
			}
		}
		if len(s.flows) == 0 {
			s.flows = nil
		}
		s.listed = due != mono.Never
		s.due.Set(due)
		o.Stamp()
		o.Flush(now)
		return due
	})
}

// reachesFlow reports whether w need wait no longer: its peer has been heard, another gateway can stand in, or its route is gone.
func (p *Plane) reachesFlow(flow *packet.Flow, w *withheldSegment, q *Ingress, now mono.Time) bool {
	via, others, routed := p.routes.Load().Lookup(flow)
	if !routed || p.reaches(via, w, q, now) || p.anyAnswers(others) {
		return true
	}
	p.callStandIns(via, others, q, now)
	return false
}

// reaches reports whether peer has been heard since w was read. If not, it has that peer called or tested.
func (p *Plane) reaches(peer netip.Addr, w *withheldSegment, q *Ingress, now mono.Time) bool {
	if w.caughtUp == 0 && p.timers.unread.Extend(w.read, now) <= now {
		w.caughtUp = now
	}
	t := p.await(peer, q, gated{}, now)
	if t == nil || w.caughtUp == 0 {
		return false
	}
	// Another segment may have the tunnel tested again before this one is looked at. And an answer may be too early to count.
	cleared := t.cleared.Load()
	answered := w.tested == t && cleared != w.cleared
	switch {
	case t.last.heard.Get() > w.caughtUp && (answered || !t.Suspect()):
		return true
	case now.Sub(w.caughtUp) < hearingTime:
	case (w.tested != t || answered) && p.notify(Event{Kind: EventUnheard, Tunnel: t}):
		w.tested, w.cleared = t, cleared
	}
	return false
}
