package plane

import (
	"slices"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

const (
	// maxAllBursts bounds what all pacers hold, beyond the sureBursts that each may always have.
	maxAllBursts = 2048
	sureBursts   = 4
)

// pacer spaces out the datagrams for a stock peer, whose socket may hold no more
// than two super-packets. Whatever must wait is copied and left for Expire, so no
// thread waits with it. It serves all of a peer's tunnels, to keep order across a rekey.
type pacer struct {
	resent atomic.Int64 // TCP segments, since the governor's last review

	mu       sync.Mutex // held while sending, to keep order
	governor governor
	handover handover
	queue    []*parcel
	listed   bool // in pacers.waiting
}

// bursts holds the parcels that wait. They have their own pool so that they stay small.
var bursts = sync.Pool{New: func() any { return new(parcel) }}

// pacers is those that have datagrams waiting.
type pacers struct {
	bursts  atomic.Int64
	waiting turn.Waitlist[*pacer]
}

// noteResends tells the pacer that carries f of the segments that it has sent before.
func (f *flow) noteResends(it *item) {
	n := f.resends.count(&it.Super)
	if n == 0 {
		return
	}
	t := f.tunnel
	if relay := t.Path().Relay; relay != nil {
		t = relay.hop
	}
	t.peer.pacer.resent.Add(int64(n))
}

// pace sends c, or a copy of it later.
func (w *writer) pace(c *parcel, now mono.Time) {
	if len(c.data) == 0 { // skipped counters
		return
	}
	pc := c.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.advance(now)
	queue := &pc.queue
	switch pc.handover.fate(c) {
	case parcelDropped:
		w.plane.drop(DropLate, c.count)
		return
	case parcelHeld:
		queue = &pc.handover.held
	case parcelSent:
		if len(pc.queue) == 0 && c.cost() <= pc.governor.credit && pc.governor.spend(c) {
			w.sendPaced(pc, c, now)
			return
		}
	}
	w.inner = c.datagrams(w.inner[:0])
	for _, d := range w.inner {
		if !pc.keep(queue, d, c, &w.plane.pacers) {
			w.plane.drop(DropPacing, 1)
			pc.governor.excuse(now)
		}
	}
	clear(w.inner)
	if next := w.drain(pc, now); next != mono.Never {
		w.plane.pacers.waiting.Add(pc, &pc.listed)
		w.plane.cfg.Alarm(next)
	}
}

// sendPaced sends a parcel whose wait is over.
func (w *writer) sendPaced(pc *pacer, c *parcel, now mono.Time) {
	if len(c.data) > c.count*wire.Overhead { // more than test messages
		pc.handover.sent = max(pc.handover.sent, now)
	}
	w.emit(c, now)
}

func (pc *pacer) advance(now mono.Time) {
	g := &pc.governor
	g.refill(len(pc.queue) > 0, now)
	if now.Sub(g.since) >= ratePeriod {
		g.review(int(pc.resent.Swap(0)), now)
	}
}

// keep adds one datagram of a parcel to a queue, if there is room.
func (pc *pacer) keep(queue *[]*parcel, datagram []byte, of *parcel, all *pacers) bool {
	var b *parcel
	if n := len(*queue); n > 0 {
		b = (*queue)[n-1]
	}
	if b == nil || b.path != of.path || b.spread != of.spread ||
		b.cost()+float64(len(datagram)) > pc.governor.burst() || len(b.data)+len(datagram) > wire.MaxTrainBytes {
		if n := len(*queue); n >= pc.governor.room() || n >= sureBursts && all.bursts.Load() >= maxAllBursts {
			return false
		}
		b, _ = bursts.Get().(*parcel)
		b.path, b.spread, b.count = of.path, of.spread, 0
		*queue = append(*queue, b)
		all.bursts.Add(1)
	}
	copy(b.extend(len(datagram))[:len(datagram)], datagram)
	b.count++
	return true
}

// drain sends what pc has credit for, and returns when it can send more.
func (w *writer) drain(pc *pacer, now mono.Time) mono.Time {
	for len(pc.queue) > 0 {
		b := pc.queue[0]
		if !pc.governor.spend(b) {
			return pc.governor.due(b)
		}
		w.sendPaced(pc, b, now)
		pc.queue = slices.Delete(pc.queue, 0, 1)
		w.plane.pacers.bursts.Add(-1)
		b.reset()
		bursts.Put(b)
	}
	h := &pc.handover
	if len(h.held) == 0 {
		return mono.Never
	}
	if opens := h.sent.Add(h.wait); now < opens {
		return opens
	}
	pc.queue, h.held, h.holding = h.held, nil, false
	return w.drain(pc, now)
}

// expire gives each waiting pacer a turn, and returns when the next is due.
func (all *pacers) expire(w *writer, now mono.Time) mono.Time {
	return all.waiting.Expire(func(pc *pacer) mono.Time {
		pc.mu.Lock()
		defer pc.mu.Unlock()
		pc.advance(now)
		due := w.drain(pc, now)
		pc.listed = due != mono.Never
		return due
	})
}
