package single

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/seal"
	"laneway/internal/shape"
	"laneway/internal/turn"
	"laneway/internal/wire"
)

const (
	// maxAllBursts bounds what all Pacers hold, beyond the sureBursts that each may always have.
	maxAllBursts = 2048
	sureBursts   = 4
	// holdCheck is how often a Pacer looks whether a relay entry's hold has ended.
	holdCheck = 10 * time.Millisecond
)

// Pacer spaces out the datagrams for a Nebula peer, whose socket may hold no more
// than two super-packets. Whatever must wait is copied and left for Pacers.Expire, so no
// thread waits with it. It serves all of a peer's tunnels, to keep order across a rekey.
type Pacer[S any] struct {
	// Of is set before the first use.
	Of *Pacers[S]

	mu        sync.Mutex // held while sending, to keep order
	bucket    shape.Bucket
	long      longSent
	migration migration[S]
	// queue waits only for the bucket.
	queue  []*Batch[S]
	listed bool // in Pacers.waiting
}

// Pacers is what one host's have in common.
type Pacers[S any] struct {
	Memory bound.Memory

	bursts  atomic.Int64
	spare   sync.Pool
	waiting turn.Waitlist[*Pacer[S]]
}

// SetRate sets how many full datagrams a second the peer is sent at most.
func (p *Pacer[S]) SetRate(rate float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bucket.Rate = rate
}

func (p *Pacer[S]) refill(now mono.Time) { p.bucket.Refill(len(p.queue) > 0, now) }

// Offer sends b, or a copy of it later. It must not be empty.
func (p *Pacer[S]) Offer(b Batch[S], sink Sink[S], now mono.Time) Verdict {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refill(now)
	queue := p.route(&b)
	if queue == nil {
		return Verdict{Late: b.Count, Due: mono.Never}
	}
	if first := queue == &p.queue && len(p.queue) == 0; first && p.bucket.Covers(b.cost()) {
		p.bucket.Spend(b.cost())
		p.send(&b, sink, now)
		return Verdict{Due: mono.Never}
	}
	noRoom := 0
	for d := range b.Sealed.All {
		if !p.keep(queue, d, &b) {
			noRoom++
		}
	}
	p.bucket.Dropped += uint64(noRoom)
	return Verdict{NoRoom: noRoom, Due: p.releaseOrWait(sink, now)}
}

// send is for a batch whose wait is over.
func (p *Pacer[S]) send(b *Batch[S], sink Sink[S], now mono.Time) {
	if len(b.Sealed.Data) > b.Count*(wire.Overhead+int(wire.MaxLabel)) { // more than test messages
		p.migration.sent = max(p.migration.sent, now)
	}
	p.long.note(b.Sealed.Finish(), now)
	sink.Emit(*b, now)
}

// keep adds one datagram of a batch to a queue, if there is room.
func (p *Pacer[S]) keep(queue *[]*Batch[S], datagram []byte, of *Batch[S]) bool {
	if n := len(*queue); n == 0 || !p.joins((*queue)[n-1], datagram, of) {
		if !p.hasRoom(queue) {
			return false
		}
		*queue = append(*queue, p.Of.newBurst(of))
	}
	burst := (*queue)[len(*queue)-1]
	burst.Sealed.Add(datagram)
	burst.Count++
	return true
}

func (p *Pacer[S]) joins(burst *Batch[S], datagram []byte, of *Batch[S]) bool {
	fits := burst.cost()+float64(len(datagram)) <= p.bucket.Burst() && len(burst.Sealed.Data)+len(datagram) <= wire.MaxGSOBytes
	return fits && burst.Path == of.Path
}

// hasRoom reports whether a queue may take one more burst.
func (p *Pacer[S]) hasRoom(queue *[]*Batch[S]) bool {
	room := p.bucket.MostRoom() // a move can hold half a second
	if queue == &p.queue {
		room = p.bucket.Room()
	}
	return len(*queue) < room && (len(*queue) < sureBursts || !p.Of.full())
}

// releaseOrWait sends what may leave now, and leaves the rest for Expire.
func (p *Pacer[S]) releaseOrWait(sink Sink[S], now mono.Time) mono.Time {
	due := p.release(sink, now)
	if due != mono.Never {
		p.Of.waiting.Add(p, &p.listed)
	}
	return due
}

// release sends what there is credit for, and returns when it can send more.
func (p *Pacer[S]) release(sink Sink[S], now mono.Time) mono.Time {
	for len(p.queue) > 0 {
		b := p.queue[0]
		if sink.HoldsFrames(b.Path, now) { // the relay entry has little room, and would release them in one burst
			return now.Add(holdCheck)
		}
		if !p.bucket.Spend(b.cost()) {
			return p.bucket.Due(b.cost())
		}
		p.send(b, sink, now)
		p.queue = slices.Delete(p.queue, 0, 1)
		p.Of.recycle(b)
	}
	held, due := p.migration.advance(sink, now)
	if held == nil {
		return due
	}
	p.queue = held
	p.bucket.Stretch(len(held))
	return p.release(sink, now)
}

// Expire gives each waiting Pacer a turn, and returns when the next is due.
func (all *Pacers[S]) Expire(sink Sink[S], now mono.Time) mono.Time {
	return all.waiting.Expire(func(p *Pacer[S]) mono.Time {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.refill(now)
		due := p.release(sink, now)
		p.listed = due != mono.Never
		return due
	})
}

func (all *Pacers[S]) full() bool {
	return int(all.bursts.Load()) >= all.Memory.Limit(maxAllBursts*wire.MaxGSOBytes)/wire.MaxGSOBytes
}

// newBurst returns an empty batch that is otherwise like the given one.
func (all *Pacers[S]) newBurst(like *Batch[S]) *Batch[S] {
	all.bursts.Add(1)
	b, ok := all.spare.Get().(*Batch[S])
	if !ok {
		b = &Batch[S]{Sealed: new(seal.Batch)}
	}
	b.Session, b.Tunnel, b.Path = like.Session, like.Tunnel, like.Path
	return b
}

func (all *Pacers[S]) recycle(b *Batch[S]) {
	all.bursts.Add(-1)
	b.Sealed.Reset()
	*b = Batch[S]{Sealed: b.Sealed}
	all.spare.Put(b)
}
