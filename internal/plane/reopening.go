package plane

import (
	"bytes"
	"maps"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// TCP never repeats the update that opens a shut window. If that is lost, the sender waits for its own probe, which backs off to
// two minutes. A sealed update cannot go again on another tunnel, since it may have arrived. So the latest waits unsealed until
// the peer has been heard. It acknowledges nothing new, and so teaches TCP no round trip. See journal/bugs/shut-window-waits-out-an-outage.md.

const (
	// longShut is how long a window must have been shut for the next probe to be far off.
	longShut = time.Second
	// updateLife is about how long Linux goes on with probes that are not answered.
	updateLife = 15 * time.Minute
	// maxUpdates bounds those that wait in one queue. Any more leave at once.
	maxUpdates = 1024
	// maxKeepalives may wait behind each. Linux ends a connection after nine.
	maxKeepalives = 16
	// A waiting update is looked at after a part in updateChecks of its age, within these bounds.
	updateChecks                   = 8
	minUpdateCheck, maxUpdateCheck = 2 * time.Millisecond, 100 * time.Millisecond
	// updateQuiet is how long a busy peer has to be heard without a test.
	updateQuiet = 10 * time.Millisecond
)

// shutWindows has the TCP flows of one queue that last offered no window, or whose update waits. The queue's lock guards it.
type shutWindows struct {
	flows map[packet.Flow]shutWindow
	// updates has those of the second kind.
	updates map[packet.Flow]*windowUpdate
	listed  bool // in holdTimers
	// due is when to look at them again. It may be read with no lock.
	due mono.Instant
}

type shutWindow struct {
	ack         uint32
	since, seen mono.Time
}

type windowUpdate struct {
	// reads is the update, and then the keepalives that must not pass it. They are one below its sequence number, so their windows do not count.
	reads [][]byte
	seq   uint32
	peer  netip.Addr
	// By caughtUp, unless that is 0, the sockets had yielded all that came before it was read.
	read, caughtUp mono.Time
	// tested is the tunnel that has been reported as unheard for it, and cleared is that tunnel's count from just before.
	tested  *Tunnel
	cleared uint32
}

func (s *shutWindows) sweep(now mono.Time) {
	maps.DeleteFunc(s.flows, func(flow packet.Flow, w shutWindow) bool {
		return now.Sub(w.seen) > retryMemory && s.updates[flow] == nil
	})
	if len(s.flows) == 0 {
		s.flows, s.updates = nil, nil
	}
}

// holdsUpdate takes each packet that q yields, and reports whether it has kept it. An earlier update of its flow leaves first.
func (o *Outbound) holdsUpdate(q *Ingress, raw []byte, now mono.Time) bool {
	s, ip := &q.shut, raw[min(len(raw), offload.HeaderLen):]
	a, bare := packet.ParseAck(ip)
	shut := bare && a.Window == 0
	var info packet.Info
	if !shut && (len(s.flows) == 0 || !packet.IsTCP(ip)) || packet.Parse(ip, &info) != nil {
		return false
	}
	last, known := s.flows[info.Flow]
	if u := s.updates[info.Flow]; u != nil && bare && a.Ack == last.ack && a.Seq == u.seq-1 && len(u.reads) <= maxKeepalives {
		u.reads = append(u.reads, bytes.Clone(raw))
		return true
	}
	o.admitUpdate(q, info.Flow, now)
	switch {
	case shut:
		if !known || last.ack != a.Ack {
			last = shutWindow{ack: a.Ack, since: now}
		}
		s.note(info.Flow, last, now)
	case known && bare && last.ack == a.Ack && now.Sub(last.since) >= longShut && len(s.updates) < maxUpdates:
		if via, others, ok := o.plane.routes.Load().Lookup(&info.Flow); ok && len(others) == 0 {
			s.note(info.Flow, last, now)
			s.updates[info.Flow] = &windowUpdate{reads: [][]byte{bytes.Clone(raw)}, seq: a.Seq, peer: via, read: now}
			o.plane.timers.updates.Add(q, &s.listed)
			s.due.Set(now.Add(minUpdateCheck))
			o.plane.cfg.Alarm(s.due.Get())
			return true
		}
		fallthrough
	default:
		delete(s.flows, info.Flow)
	}
	return false
}

func (s *shutWindows) note(flow packet.Flow, w shutWindow, now mono.Time) {
	if s.flows == nil {
		s.flows, s.updates = map[packet.Flow]shutWindow{}, map[packet.Flow]*windowUpdate{}
	}
	if _, known := s.flows[flow]; known || len(s.flows) < maxIngressFlows {
		w.seen = now
		s.flows[flow] = w
	}
}

// admitUpdate ends the wait of a flow's update, if it has one.
func (o *Outbound) admitUpdate(q *Ingress, flow packet.Flow, now mono.Time) {
	if u := q.shut.updates[flow]; u != nil {
		delete(q.shut.updates, flow)
		delete(q.shut.flows, flow)
		for _, raw := range u.reads {
			o.admit(q, raw, now)
			o.packets++
		}
	}
}

// releaseUpdates sends the updates whose peers have been heard, or else all, and returns when it is next due.
func (o *Outbound) releaseUpdates(all bool, now mono.Time) mono.Time {
	return o.plane.timers.updates.Expire(func(q *Ingress) mono.Time {
		if due := q.shut.due.Get(); due > now && !all {
			return due
		}
		o.lock(q)
		due := mono.Never
		for flow, u := range q.shut.updates {
			switch age := now.Sub(u.read); {
			case o.Full():
				due = now
			case all || age > updateLife || o.plane.reaches(u, q, now):
				o.admitUpdate(q, flow, now)
			default:
				due = min(due, now.Add(min(max(age/updateChecks, minUpdateCheck), maxUpdateCheck)))
			}
		}
		q.shut.listed = due != mono.Never
		q.shut.due.Set(due)
		o.Stamp()
		o.Flush(now)
		return due
	})
}

// reaches reports whether u's peer has been heard since u was read. If not, it has that peer called or tested.
func (p *Plane) reaches(u *windowUpdate, q *Ingress, now mono.Time) bool {
	if u.caughtUp == 0 && p.timers.unread.Extend(u.read, now) <= now {
		u.caughtUp = now
	}
	t := p.await(u.peer, q, gated{}, now)
	if t == nil || u.caughtUp == 0 {
		return false
	}
	// Another update may have the tunnel tested again before this one is looked at. And an answer may be too early to count.
	cleared := t.cleared.Load()
	answered := u.tested == t && cleared != u.cleared
	switch {
	case t.last.heard.Get() > u.caughtUp && (answered || !t.Suspect()):
		return true
	case now.Sub(u.caughtUp) < updateQuiet:
	case (u.tested != t || answered) && p.notify(Event{Kind: EventUnheard, Tunnel: t}):
		u.tested, u.cleared = t, cleared
	}
	return false
}
