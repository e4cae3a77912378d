package plane

import (
	"laneway/internal/fragment"
	"laneway/internal/mono"
)

// unfinished is a queue's fragments that wait for the rest of their datagram. The queue's lock guards it.
type unfinished struct {
	fragment.Unfinished
	listed bool // in holdTimers
}

// offer admits what was read from q, unless it waits for the rest of its datagram.
func (o *Outbound) offer(q *Ingress, b []byte, now mono.Time) {
	if q.unfinished.Breaks(b) {
		o.admitUnfinished(q, now)
	}
	if !o.withholds(q, b, now) && !q.unfinished.Keeps(b, now) {
		o.admitUnfinished(q, now)
		o.admit(q, b, now)
	}
}

func (o *Outbound) admitUnfinished(q *Ingress, now mono.Time) {
	q.unfinished.Take(func(b []byte) { o.admit(q, b, now) })
}

// keepUnfinished leaves an unfinished datagram for q's next batch.
func (o *Outbound) keepUnfinished(q *Ingress) {
	if due := q.unfinished.Own(); due != mono.Never {
		o.plane.timers.unfinished.Add(q, &q.unfinished.listed)
		o.plane.cfg.Alarm(due)
	}
}

// releaseUnfinished sends the fragments that have waited in vain, and returns when it is next due.
func (o *Outbound) releaseUnfinished(now mono.Time) mono.Time {
	return o.plane.timers.unfinished.Expire(func(q *Ingress) mono.Time {
		o.lock(q)
		due := q.unfinished.Own()
		if due <= now {
			o.admitUnfinished(q, now)
			due = mono.Never
		}
		q.unfinished.listed = due != mono.Never
		o.Stamp()
		o.Flush(now)
		return due
	})
}
