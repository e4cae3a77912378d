package plane

import (
	"bytes"
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// finishTime is how long a datagram's first fragments wait in a queue for the rest.
const finishTime = 20 * time.Millisecond

// unfinished is the IPv4 fragments that a queue has yielded of a datagram, in order and without its last. They join one batch
// together, or another queue's could come between them, which Linux does not allow for: see order.Place. The queue's lock guards it.
type unfinished struct {
	reads  [][]byte
	owned  int // how many of reads are copies, and so outlast the batch that read them
	next   int // the offset of the next fragment
	until  mono.Time
	listed bool // in holdTimers
}

// offer admits what was read from q, unless it waits for the rest of its datagram.
func (o *Outbound) offer(q *Ingress, b []byte, now mono.Time) {
	u, ip := &q.unfinished, b[min(len(b), offload.HeaderLen):]
	offset, more := packet.IPv4Fragment(ip)
	if offset != u.next {
		o.admitUnfinished(q, now)
	}
	if o.withholds(q, b, now) {
		return
	}
	var info packet.Info
	if !more || offset != u.next || packet.Parse(ip, &info) != nil || info.L4 == len(ip) {
		o.admitUnfinished(q, now)
		o.admit(q, b, now)
		return
	}
	if len(u.reads) == 0 {
		u.until = now.Add(finishTime)
	}
	u.reads, u.next = append(u.reads, b), offset+len(ip)-info.L4
}

func (o *Outbound) admitUnfinished(q *Ingress, now mono.Time) {
	u := &q.unfinished
	for i, b := range u.reads {
		o.admit(q, b, now)
		u.reads[i] = nil
	}
	u.reads, u.owned, u.next = u.reads[:0], 0, 0
}

// keepUnfinished leaves an unfinished datagram for q's next batch.
func (o *Outbound) keepUnfinished(q *Ingress) {
	u := &q.unfinished
	for ; u.owned < len(u.reads); u.owned++ {
		u.reads[u.owned] = bytes.Clone(u.reads[u.owned])
	}
	if u.owned > 0 {
		o.plane.timers.unfinished.Add(q, &u.listed)
		o.plane.cfg.Alarm(u.until)
	}
}

// releaseUnfinished sends the fragments that have waited in vain, and returns when it is next due.
func (o *Outbound) releaseUnfinished(now mono.Time) mono.Time {
	return o.plane.timers.unfinished.Expire(func(q *Ingress) mono.Time {
		o.lock(q)
		u := &q.unfinished
		due := u.until
		if u.listed = len(u.reads) > 0 && due > now; !u.listed {
			o.admitUnfinished(q, now)
			due = mono.Never
		}
		o.Stamp()
		o.Flush(now)
		return due
	})
}
