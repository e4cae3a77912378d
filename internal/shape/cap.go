package shape

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/turn"
)

const (
	// capEarly lets a batch leave ahead of its time, so that one alarm serves several.
	capEarly = 250 * time.Microsecond
	// capTurn bounds the batches of one cap that are sent before other timers are served.
	capTurn = 64
	// Grace is how far ahead of its rate a cap may be put by packets that cannot wait for it: those that
	// waited for another cap before their path changed, and those that an upgrade finds. The rest are dropped.
	Grace = 50 * time.Millisecond
)

// Cap limits what is sent to some underlay ranges, or else to a Site. Batches of type B wait in its Queue.
type Cap[B any] struct {
	ranges config.RateCap
	site   Site
	*Queue[B]
	// releasing is held from taking a batch out of the Queue until it has its place in its flow's order.
	releasing sync.Mutex
	mu        sync.Mutex
	listed    bool // in a Waiting
}

// Caps is the caps that are in force.
type Caps[B any] []*Cap[B]

// Update returns the caps for new ranges. One that is unchanged keeps its queue.
func (all Caps[B]) Update(wanted []config.RateCap) (next Caps[B]) {
	for _, w := range wanted {
		if i := slices.IndexFunc(all, func(c *Cap[B]) bool { return c.ranges.Rate == w.Rate && slices.Equal(c.ranges.Ranges, w.Ranges) }); i >= 0 {
			next = append(next, all[i])
		} else {
			next = append(next, &Cap[B]{ranges: w, Queue: newQueue[B](w.Rate, smooth)})
		}
	}
	for _, c := range all {
		if c.isSite() {
			c.forgetCeiling()
			next = append(next, c)
		}
	}
	return next
}

// For returns the cap with the narrowest range that holds an address, or nil.
func (all Caps[B]) For(to netip.Addr) (found *Cap[B]) {
	to, bits := to.WithZone(""), -1
	for _, c := range all {
		for _, r := range c.ranges.Ranges {
			if r.Bits() > bits && r.Contains(to) {
				found, bits = c, r.Bits()
			}
		}
	}
	return found
}

// Backlog is a flow's place in one cap's queue. It is nil for a flow under no cap.
type Backlog[B any] struct {
	flow Flow[B]
	cap  *Cap[B]
	// waiting counts the batches that have been pushed and are not Done.
	waiting atomic.Int32
	// changed is when the flow came under another cap, or none, with batches still here.
	changed mono.Time
}

// Join gives a flow a backlog at c, or none if that is nil. To keep order, a flow that waits at another cap keeps
// its backlog there. If that has not emptied within Grace, Join fails until it has, or the old cap could hold the flow for good.
func Join[B any](b **Backlog[B], c *Cap[B], now mono.Time) bool {
	switch {
	case *b != nil && (*b).cap == c:
		(*b).changed = 0
	case !(*b).Empty():
		(*b).changed = cmp.Or((*b).changed, now)
		return now.Sub((*b).changed) < Grace
	case c == nil:
		*b = nil
	default:
		*b = &Backlog[B]{cap: c}
	}
	return true
}

// Cap returns where the flow's batches wait, or nil.
func (b *Backlog[B]) Cap() *Cap[B] {
	if b == nil {
		return nil
	}
	return b.cap
}

// Empty reports whether none of the flow's batches is waiting.
func (b *Backlog[B]) Empty() bool { return b == nil || b.waiting.Load() == 0 }

// Done says that a released batch has its place in the order, so that later packets cannot pass it.
func (b *Backlog[B]) Done() { b.waiting.Add(-1) }

// Withdraw takes the flow's next batch out of its turn, while one that was released is not yet Done. That Done serves for both.
func (b *Backlog[B]) Withdraw() (batch B, ok bool) {
	if batch, ok = b.cap.withdraw(&b.flow); ok {
		b.Done()
	}
	return batch, ok
}

// Leave reports whether bytes whose wait is over may go to a path that is now under c, which is nil for no cap.
func (b *Backlog[B]) Leave(c *Cap[B], bytes int, now mono.Time) bool {
	if c == b.cap {
		c.Pace(bytes, now)
		return true
	}
	return c == nil || c.Debt(now) < Grace
}

// Waiting lists the caps that hold batches, whether or not they are still in force.
type Waiting[B any] struct{ list turn.Waitlist[*Cap[B]] }

// Push queues a batch of a flow to a peer. It returns when Release is due, or mono.Never if there was no room.
func (w *Waiting[B]) Push(b *Backlog[B], peer netip.Addr, class qos.Class, batch B, size int, stale, now mono.Time) mono.Time {
	b.waiting.Add(1)
	due := b.cap.Push(peer, &b.flow, class, batch, size, stale, now)
	if due == mono.Never {
		b.Done()
		return due
	}
	b.cap.mu.Lock()
	defer b.cap.mu.Unlock()
	w.list.Add(b.cap, &b.cap.listed)
	return due
}

// Sink is one thread's way to send what a cap releases.
type Sink[B any] interface {
	// Signal marks or drops one packet, to slow its flow.
	Signal(B) (rest B, dropped int)
	// Drop takes the place of Order for a batch that is stale.
	Drop(B)
	// Order takes each batch of a turn, and Stamp then gives them their place among their flow's packets. One thread at a time does so for a cap.
	Order(B, mono.Time)
	Stamp()
	// Send follows each Stamp, and does the costly rest beside any other threads.
	Send(mono.Time)
}

// releaseOne reports whether a batch was due. It unlocks c.releasing, which the caller has locked.
func (c *Cap[B]) releaseOne(sink Sink[B], now mono.Time) bool {
	if c.Due() > now.Add(capEarly) {
		c.releasing.Unlock()
		return false
	}
	turn := c.pop(now, sink.Signal)
	if turn.stale {
		sink.Drop(turn.first)
	} else {
		sink.Order(turn.first, now)
	}
	for range turn.more {
		if batch, ok := c.withdraw(turn.flow); ok {
			sink.Order(batch, now)
		}
	}
	sink.Stamp()
	c.releasing.Unlock()
	sink.Send(now)
	return true
}

// Release sends the batches that the caps allow and that no Thread has, and returns when they will allow more.
func (w *Waiting[B]) Release(sink Sink[B], now mono.Time) mono.Time {
	return w.list.Expire(func(c *Cap[B]) mono.Time {
		for range capTurn {
			c.releasing.Lock()
			if !c.releaseOne(sink, now) {
				break
			}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		due := c.Due()
		c.listed = due != mono.Never
		return due
	})
}

// Abandon gives take whatever waits, whatever the rate.
func (w *Waiting[B]) Abandon(take func(B), now mono.Time) {
	w.list.Expire(func(c *Cap[B]) mono.Time {
		for c.Due() != mono.Never {
			take(c.pop(now, func(b B) (B, int) { return b, 0 }).first)
		}
		return mono.Never
	})
}
