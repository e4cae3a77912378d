package tcp

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// A queue has up to maxQueued bytes, which is a few workers' batches. Once its first has waited maxWait, it takes only up to minQueued.
	minQueued, maxQueued = 64 << 10, 2 << 20
	// maxWait outlasts one timeout of TCP's, or BBR's pause to time its path. Windows keep the queue far shorter.
	maxWait = 300 * time.Millisecond
)

// holdTime is how long the runs of a connection that has ended wait for the next, and later ones behind them.
const holdTime = 1500 * time.Millisecond

// lagMemory is how long a pipe must go with no lag for the next to be taken as new.
const lagMemory = 3 * time.Second

// A message begins with a count of the bytes of runs that its sender has read on the connection.
const countLen = 8

// queues has the buffers of those that are empty, with room for the count.
var queues = sync.Pool{New: func() any { return new(make([]byte, countLen)) }}

// pipe is a session's place for one connection at a time, and what waits for that.
type pipe struct {
	session *session
	number  int
	inbox   *inbox
	wake    chan struct{} // has room for one
	// used is when a datagram of one of its channels last went either way, by any pipe.
	used mono.Instant
	// open says that conn is set, and dialling that a goroutine keeps it so.
	open, dialling atomic.Bool
	// heldUntil is set when a connection ends with runs that may not have arrived.
	heldUntil mono.Instant

	mu     sync.Mutex
	conn   *conn
	queued *[]byte // a message, or nil
	since  mono.Time
	kept   unconfirmed
	// laggards counts the connections that were ended for their lag, and lagged is when one last had any.
	laggards int
	lagged   mono.Time
}

// use has a dialled session's pipe connected.
func (p *pipe) use(now mono.Time) {
	p.used.Set(now)
	if c := p.session.carrier; p.session.dialled() && !p.dialling.Load() && !p.dialling.Swap(true) {
		c.running.Go(p.keepConnected)
	}
}

// add reports false if there is no room.
func (p *pipe) add(channel uint8, batches []plane.GSOBatch, now mono.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expire(now); p.queued == nil {
		p.queued, p.since = queues.Get().(*[]byte), now
	}
	queued := *p.queued
	if len(queued) >= maxQueued || len(queued) >= minQueued && (now.Sub(p.since) > maxWait || p.conn == nil) {
		return false
	}
	for _, b := range batches { // each of which would fit one UDP datagram
		queued = append(wire.RunHeader{Channel: channel, Segment: uint16(b.Segment), Length: uint16(len(b.Data))}.Append(queued), b.Data...)
	}
	*p.queued = queued
	p.signal()
	return true
}

// expire drops what has been held for too long, as others may since have stood in. It is called with mu held.
func (p *pipe) expire(now mono.Time) {
	if until := p.heldUntil.Get(); until != 0 && now > until {
		p.kept.runs, p.queued = nil, nil
		p.heldUntil.Set(0)
	}
}

func (p *pipe) signal() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// take returns what waits for c, or nil. The caller gives it to release.
func (p *pipe) take(c *conn) (queued *[]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn != c || p.queued == nil {
		return nil
	}
	queued, p.queued = p.queued, nil
	begun := mono.Now()
	if p.number == 0 { // whose flows have no window to keep the queue short
		begun = p.since
	}
	p.kept.add((*queued)[countLen:], begun)
	return queued
}

// confirm takes the peer's count, and reports whether c lags so far that another path is worth a try.
// If the next lags too, the cause is likely the link, so each is given twice as long as the last.
func (p *pipe) confirm(c *conn, read uint64, now mono.Time, blame func(time.Duration, mono.Time) time.Duration) (lags bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn != c {
		return false
	}
	lag := blame(p.kept.confirm(read, now), now)
	if lag <= c.patience {
		return false
	}
	if now.Sub(p.lagged) > lagMemory {
		p.laggards = 0
	}
	if p.lagged, lags = now, lag > c.patience<<p.laggards; lags {
		p.laggards++
	}
	return lags
}

func release(queued *[]byte) {
	*queued = (*queued)[:countLen]
	queues.Put(queued)
}

// attach makes c the pipe's connection, ends any earlier one, and queues again what that may not have brought.
func (p *pipe) attach(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := mono.Now()
	if p.conn != nil {
		p.conn.end(errReplaced)
	}
	p.expire(now)
	if again := p.kept.runs; len(again) > 0 {
		if p.queued == nil {
			p.queued = queues.Get().(*[]byte)
		}
		*p.queued = slices.Insert(*p.queued, countLen, again...)
	}
	p.conn, p.kept, p.since = c, unconfirmed{}, now
	p.heldUntil.Set(0)
	p.open.Store(true)
}

func (p *pipe) detach(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn == c {
		if p.conn = nil; len(p.kept.runs) > 0 || p.queued != nil {
			p.heldUntil.Set(mono.Now().Add(holdTime))
		}
		p.open.Store(false)
	}
	p.signal() // c may have taken its successor's
}
