package plane

import (
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

const (
	// maxAllBursts bounds what all pacers hold, beyond the sureBursts that each may always have.
	maxAllBursts = 2048
	sureBursts   = 4
)

// pacer spaces out the datagrams for a Nebula peer, whose socket may hold no more
// than two super-packets. Whatever must wait is copied and left for Expire, so no
// thread waits with it. It serves all of a peer's tunnels, to keep order across a rekey.
type pacer struct {
	mu        sync.Mutex // held while sending, to keep order
	bucket    shape.Bucket
	long      longSent
	migration migration
	queue     []*sendBatch
	listed    bool // in pacers.waiting
}

// bursts holds the batches that wait. They have their own pool so that they stay small.
var bursts = sync.Pool{New: func() any { return new(sendBatch) }}

// pacers is those that have datagrams waiting.
type pacers struct {
	bursts  atomic.Int64
	waiting turn.Waitlist[*pacer]
}

// SetRate sets how many full datagrams a second a Nebula peer is sent at most.
func (t *Tunnel) SetRate(rate float64) {
	pc := &t.peer.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.bucket.Rate = rate
}

func (pc *pacer) refill(now mono.Time) { pc.bucket.Refill(len(pc.queue) > 0, now) }

func (pc *pacer) isDraining() bool {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	return pc.migration.draining
}

func (c *sendBatch) cost() float64 { return shape.Cost(c.count, len(c.Data)) }

// pace sends c, or a copy of it later.
func (w *writer) pace(c *sendBatch, now mono.Time) {
	if len(c.Data) == 0 { // skipped counters
		return
	}
	pc := c.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.refill(now)
	queue := pc.route(c)
	switch {
	case c.drains:
		w.inner = c.Datagrams(w.inner[:0])
		pc.migration.keepTests(c, w.inner)
	case queue == nil:
		w.plane.drop(DropLate, c.count)
		return
	case queue == &pc.queue && len(pc.queue) == 0 && pc.bucket.Covers(c.cost()) && pc.bucket.Spend(c.cost()):
		w.sendPaced(pc, c, now)
		return
	default:
		w.inner = c.Datagrams(w.inner[:0])
		for _, d := range w.inner {
			if !pc.keep(queue, d, c, w.plane) {
				w.plane.drop(DropPacing, 1)
				pc.bucket.Dropped++
			}
		}
	}
	clear(w.inner)
	w.drainOrWait(pc, now)
}

// drainOrWait sends what may leave now, and leaves the rest for Expire.
func (w *writer) drainOrWait(pc *pacer, now mono.Time) {
	if next := w.drain(pc, now); next != mono.Never {
		w.plane.pacers.waiting.Add(pc, &pc.listed)
		w.plane.cfg.Alarm(next)
	}
}

// discard drops batches that were waiting.
func (p *Plane) discard(waiting []*sendBatch) {
	for _, b := range waiting {
		p.drop(DropLate, b.count)
		p.pacers.recycle(b)
	}
}

func (all *pacers) recycle(b *sendBatch) {
	all.bursts.Add(-1)
	b.reset()
	bursts.Put(b)
}

// sendPaced sends a batch whose wait is over.
func (w *writer) sendPaced(pc *pacer, c *sendBatch, now mono.Time) {
	if len(c.Data) > c.count*(wire.Overhead+int(wire.MaxLabel)) { // more than test messages
		pc.migration.sent = max(pc.migration.sent, now)
	}
	pc.long.note(c, now)
	w.emit(c, now)
}

// keep adds one datagram of a batch to a queue, if there is room.
func (pc *pacer) keep(queue *[]*sendBatch, datagram []byte, of *sendBatch, p *Plane) bool {
	all := &p.pacers
	var b *sendBatch
	if n := len(*queue); n > 0 {
		b = (*queue)[n-1]
	}
	if b == nil || b.path != of.path ||
		b.cost()+float64(len(datagram)) > pc.bucket.Burst() || len(b.Data)+len(datagram) > wire.MaxGSOBytes {
		room := pc.bucket.MostRoom() // a move can hold half a second
		if queue == &pc.queue {
			room = pc.bucket.Room()
		}
		if n := len(*queue); n >= room || n >= sureBursts && int(all.bursts.Load()) >= p.TableLimit(maxAllBursts*wire.MaxGSOBytes)/wire.MaxGSOBytes {
			return false
		}
		b, _ = bursts.Get().(*sendBatch)
		b.path, b.leg, b.count = of.path, of.leg, 0
		*queue = append(*queue, b)
		all.bursts.Add(1)
	}
	b.Add(datagram)
	b.count++
	return true
}

// drain sends what pc has credit for, and returns when it can send more.
func (w *writer) drain(pc *pacer, now mono.Time) mono.Time {
	for len(pc.queue) > 0 {
		b := pc.queue[0]
		if HoldsFrames(b.path, now) { // the relay entry has little room, and would release them in one burst
			return now.Add(gateCheck)
		}
		if !pc.bucket.Spend(b.cost()) {
			return pc.bucket.Due(b.cost())
		}
		w.sendPaced(pc, b, now)
		pc.queue = slices.Delete(pc.queue, 0, 1)
		w.plane.pacers.recycle(b)
	}
	h := &pc.migration
	if h.draining {
		return w.sendTest(h, now)
	}
	if len(h.former)+len(h.held) == 0 {
		return mono.Never
	}
	if opens := h.sent.Add(h.wait); now < opens {
		return opens
	}
	if h.left != nil && !h.left.line.Served(h.leftEnd) {
		return now.Add(threadDrain)
	}
	h.left = nil
	pc.queue, h.former, h.held, h.holding, h.cut = append(h.former, h.held...), nil, nil, false, false
	pc.bucket.Stretch(len(pc.queue))
	return w.drain(pc, now)
}

// expire gives each waiting pacer a turn, and returns when the next is due.
func (all *pacers) expire(w *writer, now mono.Time) mono.Time {
	return all.waiting.Expire(func(pc *pacer) mono.Time {
		pc.mu.Lock()
		defer pc.mu.Unlock()
		pc.refill(now)
		due := w.drain(pc, now)
		pc.listed = due != mono.Never
		return due
	})
}

// SendRawBehind is SendRaw for a datagram that must not pass the data which has been through t's gate. It does if that data cannot move.
func (t *Tunnel) SendRawBehind(path Path, datagram []byte, now mono.Time) {
	p := t.plane
	if !p.permits(nil, path) || HoldsFrames(t.Path(), now) || t.peer.pacer.isDraining() {
		p.SendRaw(path, datagram, now)
		return
	}
	p.awaitStamps()
	p.own.mu.Lock()
	defer p.own.mu.Unlock()
	if c := p.own.out.begin(t.nebula.tx, 1, &path); c != nil {
		c.Add(datagram)
		p.own.out.submit(t.nebula.tx, c, now)
	}
}

func (p *Plane) awaitStamps() {
	for _, q := range p.allIngresses() {
		q.awaitStamp()
	}
}
