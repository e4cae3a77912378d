package promise

import (
	"sync"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/timer"
)

// timers is when connections are next due. No other lock is taken under its own.
type timers struct {
	mu    sync.Mutex
	queue timer.Queue
	fired []*conn
}

// wakeBy has Expire look at c no later than at.
func (c *conn) wakeBy(at mono.Time) {
	if c.due != 0 && c.due <= at {
		return
	}
	ts := &c.table.timers
	ts.mu.Lock()
	if c.timer == nil {
		c.timer = ts.queue.New(func(mono.Time) { ts.fired = append(ts.fired, c) })
	}
	c.due = at
	c.timer.Set(at)
	ts.mu.Unlock()
	c.table.opts.Alarm(at)
}

// Source has packets of one flow, each with a virtio header. Read returns 0 when it has no more.
type Source interface {
	Read(buf []byte) (int, error)
}

// Expire does what is due, and returns when it next is. send is to take a Source's packets as if the device had yielded them,
// and to read it only while no other packet of the flow can leave. Expire is for one goroutine.
func (t *Table) Expire(now mono.Time, send func(*packet.Flow, Source)) mono.Time {
	ts := &t.timers
	ts.mu.Lock()
	for ts.queue.RunFirst(now) {
		continue
	}
	ts.mu.Unlock()
	for _, c := range ts.fired {
		if c.expire(now) {
			send(&c.flow, c)
		}
	}
	clear(ts.fired)
	ts.fired = ts.fired[:0]
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.queue.Deadline()
}

// expire reports whether c may have packets to send.
func (c *conn) expire(now mono.Time) bool {
	c.mu.Lock()
	way, next := c.out.queue, c.out.next
	if !c.out.promising && !c.owes() { // TCP feeds the stream, and needs its signals
		way = Way{}
	}
	c.mu.Unlock()
	room := way.room(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	d, r := &c.out, &c.out.recovery
	c.due, c.expired, c.room = 0, now, room

	patience := giveUpTime
	if c.phase == orphaned {
		patience = orphanTime
	}
	if c.owes() && now.Sub(r.heard) > patience {
		c.abandon(now)
		return false
	}
	if c.phase == broken {
		c.remind(now)
		return r.ask
	}
	if room == 0 {
		d.doublings = min(d.doublings+1, maxDoublings)
	} else {
		d.doublings = max(d.doublings-1-room/maxUnstreamed, 0)
	}
	if c.owes() && d.next == next {
		c.noteRoom(room)
	}
	if c.phase == open && d.promising && c.hasNews() {
		c.tell(now)
	}
	if !c.owes() {
		return false
	}
	if overdue := now >= c.timeout(); overdue && room == 0 { // what is missing may still wait in its stream
		r.since, r.ask = now, true
	} else if overdue {
		c.timeOut(now)
	}
	c.wakeBy(c.timeout())
	if room == 0 {
		c.poll(now)
	}
	return r.ask || r.pending()
}

// Read makes a conn a Source.
func (c *conn) Read(buf []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.resend(buf, c.room)
	if c.room > 0 {
		c.room = max(0, c.room-n)
	} else if c.room == 0 {
		c.poll(c.expired)
	}
	return n, nil
}
