package plane

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/withhold"
)

// hearingTime is how long a busy peer has to be heard without a test.
const hearingTime = 10 * time.Millisecond

// withheld has the segments of one queue that wait until their peers have been heard.
type withheld struct {
	withhold.Queue[hearing]
	listed bool // in holdTimers
	// due is when to look at them again. It may be read with no lock.
	due mono.Instant
}

// hearing is how far a segment has got with that.
type hearing struct {
	// By caughtUp, unless that is 0, the sockets had yielded all that came before it was read.
	caughtUp mono.Time
	// tested is the tunnel that has been reported as unheard for it, and cleared is that tunnel's count from just before.
	tested  *Tunnel
	cleared uint32
}

// SetSuspect says whether t's peer may be out of reach.
func (t *Tunnel) SetSuspect(suspect bool) {
	if t.suspect.Swap(suspect) && !suspect {
		t.cleared.Add(1)
	}
}

// Suspect returns what SetSuspect was last given.
func (t *Tunnel) Suspect() bool { return t.suspect.Load() }

// noteStranded takes a packet for a peer that may be out of reach.
func (o *Outbound) noteStranded(q *Ingress, it *item, now mono.Time) {
	if !o.pastGate() {
		q.withheld.Stranded(&it.Super, now)
	}
}

// withholds takes each packet that q yields, and reports whether it has kept it. If not, what its flow had withheld has left.
func (o *Outbound) withholds(q *Ingress, raw []byte, now mono.Time) bool {
	v := q.withheld.Offer(raw, (*reach)(o.plane), now)
	o.admitAll(q, v.First, now)
	if v.Begins {
		o.plane.drop(DropNoTunnel, v.Dropped)
		o.plane.watchWithheld(q, now)
	}
	return v.Kept
}

func (p *Plane) watchWithheld(q *Ingress, now mono.Time) {
	p.timers.withheld.Add(q, &q.withheld.listed)
	q.withheld.due.Set(now.Add(withhold.FirstCheck))
	p.cfg.Alarm(q.withheld.due.Get())
}

// reach is a Plane as withhold.Routes.
type reach Plane

func (r *reach) OutOfReach(flow packet.Flow) bool {
	via, others, routed := r.routes.Load().Lookup(&flow)
	return routed && !r.answers(via) && !slices.ContainsFunc(others, r.answers)
}

func (r *reach) OnePeer(flow packet.Flow) bool {
	_, others, routed := r.routes.Load().Lookup(&flow)
	return routed && len(others) == 0
}

func (r *reach) answers(addr netip.Addr) bool {
	t := r.peers.primary(addr)
	return t != nil && !t.Suspect()
}

// ReviewWithheld follows an answer from t's peer, and has every segment looked at without delay.
// A peer that answers tests ends its tunnel all the same, unless it soon gets data.
func (t *Tunnel) ReviewWithheld(now mono.Time) {
	for _, q := range t.plane.timers.withheld.Items() {
		q.withheld.due.Set(now)
		t.plane.cfg.Alarm(now)
	}
}

// admitAll does not count toward Full, which would belie Outlasts.
func (o *Outbound) admitAll(q *Ingress, reads [][]byte, now mono.Time) {
	for _, raw := range reads {
		o.admit(q, raw, now)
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
		due, dropped := s.Review(withheldSender{o, q}, stopping, now)
		o.plane.drop(DropNoTunnel, dropped)
		s.listed = due != mono.Never
		s.due.Set(due)
		o.Stamp()
		o.Flush(now)
		return due
	})
}

// withheldSender is the withhold.Sender for a queue that is locked.
type withheldSender struct {
	*Outbound
	queue *Ingress
}

func (s withheldSender) Send(flow packet.Flow, reads [][]byte, retry bool, now mono.Time) {
	if retry {
		f := s.queue.flowOf(&flow)
		f.tails.Retries()
		f.place.Resumes(now)
	}
	s.admitAll(s.queue, reads, now)
}

func (s withheldSender) Turn(flow packet.Flow, now mono.Time) mono.Time {
	via, _, _ := s.plane.routes.Load().Lookup(&flow)
	if t := s.plane.peers.primary(via); t != nil {
		return t.peer.retries.Turn(now)
	}
	return now
}

// Reaches is true once the flow's peer has been heard, another gateway can stand in, or its route is gone.
func (s withheldSender) Reaches(flow packet.Flow, w *withhold.Segment[hearing], now mono.Time) bool {
	p := s.plane
	via, others, routed := p.routes.Load().Lookup(&flow)
	if !routed || p.reaches(via, w.Read, &w.Hearing, s.queue, now) || slices.ContainsFunc(others, (*reach)(p).answers) {
		return true
	}
	p.callStandIns(via, others, s.queue, now)
	return false
}

// reaches reports whether peer has been heard since a segment was read. If not, it has that peer called or tested.
func (p *Plane) reaches(peer netip.Addr, read mono.Time, w *hearing, q *Ingress, now mono.Time) bool {
	if w.caughtUp == 0 && p.timers.unread.Extend(read, now) <= now {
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
