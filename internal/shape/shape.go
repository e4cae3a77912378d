// Package shape holds traffic to a rate. What must wait is shared fairly among peers, and then among
// each peer's flows, and a flow that keeps a queue is told to slow down, much as in FQ-CoDel (RFC 8290).
// It is given the time, and has no goroutine.
package shape

import (
	"net/netip"
	"sync"
	"time"

	"laneway/internal/mono"
)

const (
	// quantum is the time at the full rate that one batch should take, and so what a light flow may wait.
	quantum = 500 * time.Microsecond
	// slack is how much unused time may be made up for, as an alarm can ring late.
	slack = 4 * time.Millisecond
	// maxDebt bounds the wait after traffic that was charged but never queued.
	maxDebt = time.Second

	// A queue has room for roomTime at its rate, within these bounds in bytes.
	roomTime         = 100 * time.Millisecond
	minRoom, maxRoom = 1 << 20, 32 << 20
	// batchOverhead is about the memory that a batch takes beside its bytes.
	batchOverhead = 128
)

// Queue is one cap. It holds batches of type B, and any thread may use it.
type Queue[B any] struct {
	rate float64 // bytes a second
	room int

	mu sync.Mutex
	// free is when all that has been charged will have passed.
	free        mono.Time
	turns       turns[*peer[B]]
	peers       map[netip.Addr]*peer[B] // that have sent since the queue was last empty
	held, flows int
}

type peer[B any] struct {
	turns turns[*Flow[B]]
	ended int64
}

// Flow is batches that must stay in order. Its zero value is ready, for use with one Queue.
type Flow[B any] struct {
	batches []batch[B]
	held    int
	ended   int64
	codel   codel
}

type batch[B any] struct {
	value   B
	size    int
	arrived mono.Time
}

// New returns a Queue for a rate in bits a second.
func New[B any](bits float64) *Queue[B] {
	rate := bits / 8
	return &Queue[B]{rate: rate, room: int(min(max(rate*roomTime.Seconds(), minRoom), maxRoom)), peers: map[netip.Addr]*peer[B]{}}
}

// Quantum returns the bytes that a batch should not exceed, unless it is one packet.
func (q *Queue[B]) Quantum() int { return int(q.rate * quantum.Seconds()) }

// Push adds a batch of size bytes for a peer, and returns when Pop is due. It returns
// mono.Never, and keeps nothing, if the queue is full and f has its share of it.
func (q *Queue[B]) Push(to netip.Addr, f *Flow[B], value B, size int, now mono.Time) mono.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held >= 2*q.room || q.held >= q.room && f.held*q.flows >= q.room {
		return mono.Never
	}
	if len(f.batches) == 0 {
		p := q.peers[to]
		if p == nil {
			p = new(peer[B])
			q.peers[to] = p
		}
		if len(p.turns.waiting) == 0 {
			q.turns.add(p, p.ended)
		}
		// The flow's last turn may have been on another clock.
		p.turns.add(f, min(f.ended, p.turns.clock+int64(size)))
		q.flows++
	}
	f.batches = append(f.batches, batch[B]{value, size, now})
	f.held, q.held = f.held+size+batchOverhead, q.held+size+batchOverhead
	return max(q.free, now)
}

// Due returns when Pop may next be called, or mono.Never if nothing waits.
func (q *Queue[B]) Due() mono.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.flows == 0 {
		return mono.Never
	}
	return q.free
}

// Pop removes the batch whose turn it is. If its flow must slow down, the batch is first given
// to signal, which marks or drops a packet. What is dropped does not count against the flow's share.
func (q *Queue[B]) Pop(now mono.Time, signal func(B) (rest B, dropped int)) B {
	q.mu.Lock()
	defer q.mu.Unlock()
	p, peerStart := q.turns.next()
	f, flowStart := p.turns.next()
	b := f.batches[0]
	f.batches[0] = batch[B]{}
	f.batches = f.batches[1:]
	f.held, q.held = f.held-b.size-batchOverhead, q.held-b.size-batchOverhead
	dropped := 0
	if f.codel.signal(now.Sub(b.arrived) > target && len(f.batches) > 1, now) {
		b.value, dropped = signal(b.value)
	}
	p.ended, f.ended = peerStart+int64(b.size-dropped), flowStart+int64(b.size-dropped)
	if len(f.batches) > 0 {
		p.turns.add(f, f.ended)
	} else if q.flows--; q.flows == 0 {
		clear(q.peers)
	}
	if len(p.turns.waiting) > 0 {
		q.turns.add(p, p.ended)
	}
	return b.value
}

// Charge counts bytes that have been sent, whether or not they were queued.
func (q *Queue[B]) Charge(bytes int, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	took := time.Duration(float64(bytes) / q.rate * float64(time.Second))
	q.free = min(max(q.free, now.Add(-slack)).Add(took), now.Add(maxDebt))
}
