package tcp

import (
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

// queues has the buffers of those that are empty.
var queues = sync.Pool{New: func() any { return new([]byte) }}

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

	mu     sync.Mutex
	conn   *conn
	queued *[]byte // runs, or nil
	since  mono.Time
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
	if p.queued == nil {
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

func (p *pipe) signal() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// take returns what waits, or nil. The caller gives it to release.
func (p *pipe) take() (queued *[]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	queued, p.queued = p.queued, nil
	return queued
}

func release(queued *[]byte) {
	*queued = (*queued)[:0]
	queues.Put(queued)
}

// attach makes c the pipe's connection, and ends any earlier one.
func (p *pipe) attach(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn != nil {
		p.conn.end(errReplaced)
	}
	p.conn = c
	p.open.Store(true)
}

// detach drops what waited for c. Later datagrams are about to overtake it by another pipe.
func (p *pipe) detach(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn == c {
		p.conn, p.queued = nil, nil
		p.open.Store(false)
	}
	p.signal() // c may have taken its successor's
}
