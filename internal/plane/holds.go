package plane

import (
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/shape"
	"laneway/internal/turn"
)

// held is a datagram that waits for a gap before it to be filled.
type held struct {
	datagram
	buf []byte
}

var helds = sync.Pool{New: func() any { return new(held) }}

func holdCopy(d *datagram) *held {
	h, _ := helds.Get().(*held)
	h.datagram, h.buf = *d, append(h.buf[:0], d.body...)
	h.body = h.buf
	return h
}

// holdTimers is the receivers that are waiting at a gap, and the caps that have packets waiting.
type holdTimers struct {
	expiring   sync.Mutex // guards in, out and unread
	in         *Inbound
	out        *Outbound
	unread     order.Unread
	unfinished turn.Waitlist[*Ingress]
	withheld   turn.Waitlist[*Ingress]
	caps       shape.Waiting[capped]
	waiting    turn.Waitlist[*receiver]
	aside      atomic.Int64 // see maxAside
}

// release dispatches the held datagrams whose turn has come.
func (in *Inbound) release(r *receiver, now mono.Time) {
	for {
		h, ok := r.sequence.Pop(now)
		if !ok {
			return
		}
		in.borrowed = append(in.borrowed, h)
		if h.rx != nil { // or it only kept the place of one that has been dispatched
			in.dispatch(&h.datagram, now)
		}
	}
}

// settle finishes a thread's turn with r, which it has locked.
func (in *Inbound) settle(r *receiver, now mono.Time) {
	in.finishChunks(now)
	in.flush(now)
	in.forward(now)
	if r.acks != nil {
		in.acknowledge(r, now)
	}
	if in.regret {
		in.regret = false
		r.sequence.Regret(now)
	}
	if t := r.lane.tunnel; r == t.nebula.rx {
		t.rank.NoteGap(r.sequence.Waiting() > 0)
	}
	r.hold.Store(int64(r.sequence.Hold()))
	if r.sequence.Waiting() > 0 && in.plane.timers.waiting.Add(r, &r.listed) {
		in.plane.cfg.Alarm(r.sequence.Deadline())
	}
}

// unlock ends a turn with r.
func (in *Inbound) unlock(r *receiver, now mono.Time) {
	in.endUnframing()
	ticket := in.frameTicket(r)
	r.mu.Unlock()
	in.planStreams()
	in.sendStreams(now)
	in.queries.batch.Flush(func(t *Tunnel, bodies [][]byte) { in.sendReplies(t, bodies, now) })
	in.commitUnframed(now)
	in.passFrames(r, ticket, now)
	for _, h := range in.borrowed {
		h.datagram = datagram{}
		helds.Put(h)
	}
	clear(in.borrowed) // or each thread would keep its longest backlog for good
	in.borrowed = in.borrowed[:0]
}

// SetUnread keeps Expire from giving up on datagrams that have arrived and are not yet committed.
func (p *Plane) SetUnread(unread order.Unread) {
	t := &p.timers
	t.expiring.Lock()
	defer t.expiring.Unlock()
	t.unread = unread
}

// extend is order.Unread.Extend, for a caller outside Expire.
func (p *Plane) extend(deadline, now mono.Time) mono.Time {
	if now < deadline {
		return deadline
	}
	t := &p.timers
	t.expiring.Lock()
	defer t.expiring.Unlock()
	return t.unread.Extend(deadline, now)
}

// Expire passes on whatever has been held long enough, and returns when it is
// next due. It may be called from any goroutine.
func (p *Plane) Expire(now mono.Time) mono.Time {
	t := &p.timers
	t.expiring.Lock()
	defer t.expiring.Unlock()
	p.peers.noticePause(now)
	return min(t.out.releaseGates(now), p.expireQueues(now), p.wakeups.Expire(now, wakeupSlack, (*Tunnel).notifyActive), t.in.expireFrames(t.unread, now), t.in.expireStreams(now), p.guard.Expire((*device)(t.in), t.unread, now))
}

func (p *Plane) expireQueues(now mono.Time) mono.Time {
	t := &p.timers
	next := t.waiting.Expire(func(r *receiver) mono.Time {
		r.mu.Lock()
		defer t.in.unlock(r, now)
		again := t.in.expireAside(r, t.unread, now)
		if due := t.unread.Extend(r.sequence.Deadline(), now); due > now && due != mono.Never {
			return min(due, again)
		}
		t.in.release(r, now)
		t.in.settle(r, now)
		r.listed = r.sequence.Waiting()+r.aside.count > 0
		return min(r.sequence.Deadline(), again)
	})
	p.notices.Flush(&t.in.queries.batch, func(to *Tunnel, bodies [][]byte) { t.in.sendReplies(to, bodies, now) })
	return min(next, t.out.releaseUnfinished(now), t.out.releaseWithheld(false, now), t.out.releaseCapped(now), p.pacers.Expire(t.in.paced(), now))
}

func (t *holdTimers) held() int {
	n := 0
	for _, r := range t.waiting.Items() {
		r.mu.Lock()
		n += r.sequence.Waiting() + r.aside.count
		r.mu.Unlock()
	}
	return n
}
