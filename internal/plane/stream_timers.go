package plane

import (
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/repair"
	"laneway/internal/turn"
)

// hostStreams is what the streams of all peers share.
type hostStreams struct {
	kept, held repair.Budget
	repaired   atomic.Uint64
	windows    dueList[*legWindow]
	acks       dueList[*receiver]
}

// dueTime is an item's place in a dueList. It changes under the item's lock.
type dueTime struct {
	at     mono.Instant
	listed bool
}

// dueList is timers that busy threads keep putting off. So an item is locked only when it is due, or has nothing more to wait for.
type dueList[T any] struct{ turn.Waitlist[T] }

func (l *dueList[T]) set(item T, t *dueTime, at mono.Time, alarm func(mono.Time)) {
	if t.at.Set(at); at != mono.Never {
		l.Add(item, &t.listed)
		alarm(at)
	}
}

// expire is one visit of Waitlist.Expire. It calls act, which sets t anew, with the item's lock held.
func (t *dueTime) expire(lock *sync.Mutex, now mono.Time, act func()) mono.Time {
	if at := t.at.Get(); at > now && at != mono.Never {
		return at
	}
	lock.Lock()
	defer lock.Unlock()
	act()
	at := t.at.Get()
	t.listed = at != mono.Never
	return at
}

// expireStreams sends the acknowledgements and chunks that are due, and returns when more will be.
func (in *Inbound) expireStreams(now mono.Time) mono.Time {
	all := &in.plane.streams
	next := all.acks.Expire(func(r *receiver) mono.Time {
		return r.acks.timer.expire(&r.mu, now, func() { in.acknowledge(r, now) })
	})
	return min(next, all.windows.Expire(func(lw *legWindow) mono.Time {
		defer in.sendStreams(now)
		return lw.timer.expire(&lw.streams().mu, now, func() { in.plan(lw, max(now, in.io.Now())) })
	}))
}

// alertStreams has the streams on a leg that is now over leave it.
func (s *sender) alertStreams() {
	if lw := s.window.Load(); lw != nil {
		lw.streams().mu.Lock()
		defer lw.streams().mu.Unlock()
		lw.setTimer(mono.Start)
	}
}
