// Package shape holds traffic to a rate. What must wait is shared by class among peers, and then among
// each peer's flows, and a flow that keeps a queue is told to slow down, much as in FQ-CoDel (RFC 8290).
// It is given the time, and has no goroutine.
package shape

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

const (
	// maxDebt bounds the wait after traffic that was charged but never queued.
	maxDebt = time.Second
	// Such traffic cannot take the whole rate: what is queued keeps one part in leastShare.
	leastShare = 8

	// A queue has room for roomTime at its rate, within these bounds in bytes.
	roomTime         = 100 * time.Millisecond
	minRoom, maxRoom = 1 << 20, 32 << 20
	// round is how long it should take to give every flow a turn. TCP would take much more for a loss.
	round = 250 * time.Millisecond
	// mostAhead is by how many bytes short messages may put a peer ahead of the others. Its last train may have taken half.
	mostAhead = 128 << 10
	// batchOverhead is about the memory that a batch takes beside its bytes.
	batchOverhead = 128
)

// Queue is one cap. It holds batches of type B, and any thread may use it.
type Queue[B any] struct {
	// bits is the rate in bits a second, for readers with no lock.
	bits atomic.Int64
	// flows counts those that wait.
	flows atomic.Int32
	manner

	mu     sync.Mutex
	rate   float64 // bytes a second
	room   int
	demand demand
	// free is when all that has been charged will have passed.
	free mono.Time
	// paced is the same for what has left the queue, which may be charged only later.
	paced mono.Time
	// owed is the same again at the least share of the rate, and so when the next batch may leave however much is charged.
	owed mono.Time
	// latest is the latest time that any thread has brought. One that has been off its core brings an older.
	latest mono.Time
	// busy is when the queue last ceased to be empty.
	busy mono.Time
	// full is until when the queue counts as Full.
	full  mono.Time
	turns turns[*peer[B]]
	peers map[netip.Addr]*peer[B] // that have sent since the queue was last empty
	held  int
	// mix counts the peers in turns.
	mix qos.Mix
}

type peer[B any] struct {
	// mix counts its flows in turns. It has the highest class among them.
	mix   qos.Mix
	turns turns[*Flow[B]]
	held  int
	ended int64
	// early says that its next turn has been brought forward.
	early bool
}

// Flow is batches that must stay in order. Its zero value is ready, for use with one Queue.
type Flow[B any] struct {
	batches []batch[B]
	peer    *peer[B]
	held    int
	ended   int64
	codel   codel
	// What arrived before spoilt is stale.
	spoilt mono.Time
	// class is what it is counted as, and next that of its last batch.
	class, next qos.Class
}

type batch[B any] struct {
	value          B
	size           int
	arrived, stale mono.Time
}

// newQueue returns one for a rate in bits a second.
func newQueue[B any](bits float64, m manner) *Queue[B] {
	q := &Queue[B]{manner: m, peers: map[netip.Addr]*peer[B]{}}
	q.setRate(bits)
	return q
}

func (q *Queue[B]) setRate(bits float64) {
	q.rate, q.room = bits/8, int(min(max(bits/8*roomTime.Seconds(), minRoom), maxRoom))
	q.bits.Store(int64(bits))
}

// Bits returns the rate, in bits a second.
func (q *Queue[B]) Bits() float64 { return float64(q.bits.Load()) }

// Quantum returns the bytes that a batch should not exceed, unless it is one packet.
func (q *Queue[B]) Quantum() int {
	return int(q.Bits() / 8 * min(q.quantum, round/time.Duration(max(1, q.flows.Load()))).Seconds())
}

// Push adds a batch of size bytes for a peer, and returns when a batch is due. It returns
// mono.Never, and keeps nothing, if the queue is out of room and the peer and f have their shares of it.
// One that has not left by stale is dropped.
func (q *Queue[B]) Push(to netip.Addr, f *Flow[B], class qos.Class, value B, size int, stale, now mono.Time) mono.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(f.batches) == 0 {
		if f.peer = q.peers[to]; f.peer == nil {
			f.peer = new(peer[B])
			q.peers[to] = f.peer
		}
	}
	if !q.hasRoom(f, size) {
		return mono.Never
	}
	p := f.peer
	if f.next = class; len(f.batches) == 0 {
		f.class = class
		q.count(f, 1)
		if len(p.turns.waiting) == 0 {
			q.turns.add(p, p.ended-advance)
		}
		// The flow's last turn may have been on another clock.
		p.turns.add(f, min(f.ended-advance, p.turns.clock+int64(size)))
		q.letPass(f, size)
	}
	if q.held == 0 {
		q.busy = now
	}
	f.batches = append(f.batches, batch[B]{value, size, now, stale})
	q.hold(f, size+batchOverhead)
	if wait := q.takes(q.held); wait > shortOfRate || class == qos.Interactive && wait > smooth.target {
		q.demand.alert(class, now)
	}
	return max(q.due(), now)
}

// letPass spares a short message the wait for its peer's next train, which follows one to each other peer. The peer pays for it afterwards.
func (q *Queue[B]) letPass(f *Flow[B], size int) {
	p := f.peer
	if q.train == 0 || size > advance || len(p.turns.waiting) == 1 || p.turns.first() != f {
		return
	}
	if float64(p.ended-q.turns.clock)*q.mix.Weight(p.mix.Top()) < mostAhead {
		q.turns.bringForward(p)
		p.early = true
	}
}

func (q *Queue[B]) hasRoom(f *Flow[B], size int) bool {
	if f.held < q.flowRoom && q.held < maxRoom {
		return true
	}
	p, share := f.peer, q.room/max(1, len(q.turns.waiting))
	return q.held < 3*q.room && (q.held < q.room || p.held < share || (f.held+size)*len(p.turns.waiting) < share)
}

// count adds f to those that wait, or with -1 takes it away.
func (q *Queue[B]) count(f *Flow[B], n int) {
	q.flows.Add(int32(n))
	mix := &f.peer.mix
	if top := mix.Top(); top != qos.Unmatched {
		q.mix.Add(top, -1)
	}
	if mix.Add(f.class, n); mix.Top() != qos.Unmatched {
		q.mix.Add(mix.Top(), 1)
	}
}

func (q *Queue[B]) hold(f *Flow[B], bytes int) {
	f.held, f.peer.held, q.held = f.held+bytes, f.peer.held+bytes, q.held+bytes
}

// Due returns when the next batch may leave, or mono.Never if nothing waits.
func (q *Queue[B]) Due() mono.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held == 0 {
		return mono.Never
	}
	return q.due()
}

// due needs a batch that waits.
func (q *Queue[B]) due() mono.Time {
	at := max(min(q.free, q.owed), q.paced)
	if q.train == 0 {
		return at
	}
	// So there is no debt for a light flow to wait out.
	_, bytes := q.nextTrain(q.turns.first().turns.first())
	return at.Add(min(q.takes(bytes), q.quantum))
}

// nextTrain returns how many of f's batches its next turn has, and their bytes.
func (q *Queue[B]) nextTrain(f *Flow[B]) (n, bytes int) {
	most := min(q.train, q.Quantum())
	for n, bytes = 1, f.batches[0].size; n < len(f.batches) && bytes+f.batches[n].size <= most; n++ {
		bytes += f.batches[n].size
	}
	return n, bytes
}

func (q *Queue[B]) takes(bytes int) time.Duration {
	return time.Duration(float64(bytes) / q.rate * float64(time.Second))
}

// popped is a flow's turn. So many more of its batches share that with the first, and are for withdraw to take.
type popped[B any] struct {
	first B
	flow  *Flow[B]
	more  int
	// stale says that first is to be dropped.
	stale bool
}

// pop removes the batch whose turn it is. If its flow must slow down, the batch is first given
// to signal, which marks or drops a packet. What is dropped does not count against the flow's share.
func (q *Queue[B]) pop(now mono.Time, signal func(B) (rest B, dropped int)) popped[B] {
	q.mu.Lock()
	defer q.mu.Unlock()
	p := q.turns.next()
	f := p.turns.next()
	n, sent := q.nextTrain(f)
	b := q.takeFirst(f)
	waited := now.Sub(b.arrived)
	if waited > q.target {
		q.full = now.Add(time.Second)
		q.demand.noteWait(f.class)
	}
	if q.hopeless > 0 && waited > q.patience && q.takes(f.held) > q.hopeless {
		f.spoilt = now
	}
	long := waited > q.target && len(f.batches) > 1 && (f.held >= q.depth || waited > q.patience)
	stale := now >= b.stale || b.arrived < f.spoilt
	if signals := f.codel.signal(long && now >= q.demand.calmUntil, now); stale { // it takes no turn, or a long backlog would go stale faster than its turns come
		n, sent = 1, 0
	} else if signals {
		rest, dropped := signal(b.value)
		b.value, sent = rest, sent-dropped
	}
	q.endTurn(f, float64(sent))
	return popped[B]{b.value, f, n - 1, stale}
}

func (q *Queue[B]) endTurn(f *Flow[B], sent float64) {
	p := f.peer
	if cost := int(sent / q.mix.Weight(p.mix.Top())); p.early {
		p.ended, p.early = max(p.ended, q.turns.clock)+int64(cost), false
	} else {
		p.ended = q.turns.end(p.ended, cost)
	}
	f.ended = p.turns.end(f.ended, int(sent/p.mix.Weight(f.class)))
	if q.count(f, -1); len(f.batches) > 0 {
		f.class = f.next
		q.count(f, 1)
		p.turns.add(f, f.ended)
	} else if q.held == 0 {
		clear(q.peers)
	}
	if len(p.turns.waiting) > 0 {
		q.turns.add(p, p.ended)
	}
}

func (q *Queue[B]) takeFirst(f *Flow[B]) batch[B] {
	b := f.batches[0]
	f.batches[0] = batch[B]{}
	f.batches = f.batches[1:]
	q.hold(f, -b.size-batchOverhead)
	return b
}

// withdraw removes a flow's first batch, if it has one, at no cost to its share.
func (q *Queue[B]) withdraw(f *Flow[B]) (value B, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(f.batches) == 0 {
		return value, false
	}
	if value = q.takeFirst(f).value; len(f.batches) == 0 {
		f.peer.turns.remove(f)
		q.count(f, -1)
	}
	if len(f.peer.turns.waiting) == 0 {
		q.turns.remove(f.peer)
	}
	return value, true
}

// Full reports whether the rate has held packets up in the last second.
func (q *Queue[B]) Full(now mono.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return now < q.full
}

// Charge counts bytes that have been sent, whether or not they were queued.
func (q *Queue[B]) Charge(bytes int, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance(&q.free, bytes, now)
}

// Pace counts bytes that have left or passed the queue. It keeps the queue to its rate while they are held up on their way to Charge.
func (q *Queue[B]) Pace(bytes int, now mono.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.advance(&q.paced, bytes, now)
	q.advance(&q.owed, leastShare*bytes, now)
}

func (q *Queue[B]) advance(clock *mono.Time, bytes int, now mono.Time) {
	q.latest = max(q.latest, now)
	*clock = min(max(*clock, q.usableSince(now)).Add(q.takes(bytes)), now.Add(maxDebt))
}

// spare returns how many bytes the unused time covers, beside all that waits.
func (q *Queue[B]) spare(now mono.Time) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	now = max(now, q.latest)
	return int(now.Sub(max(q.free, q.paced, q.usableSince(now))).Seconds()*q.rate) - q.held
}

// usableSince returns from when unused time may be made up for. Time in which batches waited went unused only
// because this host was late to send them. Without it a queue would stand, and be taken for congestion.
func (q *Queue[B]) usableSince(now mono.Time) mono.Time {
	if q.held == 0 {
		return now.Add(-q.slack)
	}
	return now.Add(-min(max(now.Sub(q.busy), q.slack), q.lateness))
}

// Debt returns how far ahead of its rate the Queue has been charged.
func (q *Queue[B]) Debt(now mono.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.free.Sub(now)
}
