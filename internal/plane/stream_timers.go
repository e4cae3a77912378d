package plane

import (
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/repair"
	"laneway/internal/timer"
)

// timersAtOnce is how many timers one thread takes, which leaves the rest to others.
const timersAtOnce = 16

// hostStreams is what the streams of all peers share.
type hostStreams struct {
	kept, held repair.Budget
	repaired   atomic.Uint64
	timers     streamTimers
	trunks     hostTrunks
	out, in    qos.Direction
}

// streamTimers is when legs must next send chunks or an Ack. Its lock is never held while one does.
type streamTimers struct {
	mu    sync.Mutex
	queue timer.Queue
	fired []*streamTimer // scratch
	// first is the queue's deadline, or 0 before it has had one.
	first mono.Instant
	// alarm is nil unless threads other than Expire's serve the timers.
	alarm atomic.Pointer[func(mono.Time)]
}

// streamTimer is one leg's. Its zero value is not set.
type streamTimer struct {
	// owner and entry are set at the first use.
	owner timed
	entry *timer.Timer
	// at changes under the owner's lock. The entry fires at armed, which is no later, or is 0 if the entry has fired.
	at, armed mono.Instant
}

// timed is the owner of a streamTimer.
type timed interface {
	// expire does what is due, under its own lock, and sets the timer anew.
	expire(in *Inbound, now mono.Time)
}

// setTimer is called with the owner locked. Busy threads keep putting their timers off, and would contend for the queue, so
// the entry stays to fire in vain. But that of a leg with trains is moved, which spares a sleeping host a wake-up.
func (p *Plane) setTimer(t *streamTimer, owner timed, at mono.Time, trains bool) {
	t.at.Set(at)
	armed := t.armed.Get()
	if armed == 0 {
		armed = mono.Never
	}
	if armed == at || armed < at && !trains {
		return
	}
	ts := &p.streams.timers
	ts.mu.Lock()
	if t.entry == nil {
		t.owner, t.entry = owner, ts.queue.New(func(mono.Time) { ts.fired = append(ts.fired, t) })
	}
	t.entry.Set(at)
	t.armed.Set(at)
	ts.first.Set(ts.queue.Deadline())
	ts.mu.Unlock()
	if alarm := ts.alarm.Load(); alarm != nil {
		(*alarm)(at)
	} else {
		p.cfg.Alarm(at)
	}
}

// take appends the timers that are due to dst. It moves on those that have been put off.
func (ts *streamTimers) take(dst []*streamTimer, now mono.Time) []*streamTimer {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for len(dst) < timersAtOnce && ts.queue.RunFirst(now) {
		t := ts.fired[0]
		ts.fired[0], ts.fired = nil, ts.fired[:0]
		t.armed.Set(0) // before at is read, so that an owner which changes that meanwhile arms it
		if at := t.at.Get(); at <= now {
			dst = append(dst, t)
		} else {
			t.entry.Set(at)
			t.armed.Set(at)
		}
	}
	ts.first.Set(ts.queue.Deadline())
	return dst
}

// SetStreamAlarm leaves it to other threads than Expire's to call TakeDueStreams, by the time that alarm was last given. With nil, Expire does so again.
func (p *Plane) SetStreamAlarm(alarm func(mono.Time)) {
	if alarm == nil {
		p.streams.timers.alarm.Store(nil)
		p.cfg.Alarm(p.StreamsDue())
		return
	}
	p.streams.timers.alarm.Store(&alarm)
	alarm(p.StreamsDue())
}

// StreamsDue returns when TakeDueStreams will next have something to take.
func (p *Plane) StreamsDue() mono.Time {
	if first := p.streams.timers.first.Get(); first != 0 {
		return first
	}
	return mono.Never
}

// TakeDueStreams takes a few of the legs whose time has come. ServeDueStreams must follow.
func (in *Inbound) TakeDueStreams(now mono.Time) { in.due = in.plane.streams.timers.take(in.due, now) }

// ServeDueStreams sends their acknowledgements and chunks.
func (in *Inbound) ServeDueStreams(now mono.Time) {
	for _, t := range in.due {
		t.owner.expire(in, now)
	}
	clear(in.due)
	in.due = in.due[:0]
}

// expireStreams is Expire's part, and returns when it is next due.
func (in *Inbound) expireStreams(now mono.Time) mono.Time {
	p := in.plane
	if p.streams.timers.alarm.Load() != nil {
		return mono.Never
	}
	for p.StreamsDue() <= now {
		in.TakeDueStreams(now)
		in.ServeDueStreams(now)
	}
	return p.StreamsDue()
}

// flushAcks sends every Ack that is owed, and forgets all timers.
func (in *Inbound) flushAcks(now mono.Time) {
	for in.plane.StreamsDue() != mono.Never {
		for _, t := range in.plane.streams.timers.take(nil, mono.Never-1) {
			if r, ok := t.owner.(*receiver); ok {
				in.sendAck(r, now)
			}
		}
	}
}

func (r *receiver) expire(in *Inbound, now mono.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	in.acknowledge(r, now)
}

func (lw *legWindow) expire(in *Inbound, now mono.Time) {
	in.lockStreams(lw.streams())
	in.plan(lw, 0, max(now, in.io.Now()))
	in.planTurns()
	in.lockStreams(nil)
	in.sendStreams(now)
}

// alertStreams has the streams on a leg that is now over leave it.
func (s *sender) alertStreams() {
	if lw := s.window.Load(); lw != nil {
		lw.streams().mu.Lock()
		defer lw.streams().mu.Unlock()
		lw.setTimer(mono.Start)
	}
}
