package trunk

import (
	"container/heap"
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	// lead is how long before its time a turn may be given, and lateness how much of a late timer's delay is made up for.
	lead, lateness = 250 * time.Microsecond, 2 * time.Millisecond
	// mostDebt bounds how long what has left outside the turns holds them up. A queue would have dropped the rest.
	mostDebt = 50 * time.Millisecond
	// longestWait bounds the time between a leg's turns, however small its share.
	longestWait = 500 * time.Millisecond
)

// turns is the order in which a trunk's legs send. It is fair queueing: each is due when its peer's share has paid for its last train.
type turns[T any] struct {
	claims claims[T]
	// reached is the place of the last claim that was served.
	reached float64
	// free is when what has been sent will have left, at the budget's rate.
	free mono.Time
}

// claims is a heap by place.
type claims[T any] []*Claim[T]

func (c claims[T]) Len() int           { return len(c) }
func (c claims[T]) Less(i, j int) bool { return c[i].place < c[j].place }

func (c claims[T]) Swap(i, j int) {
	c[i], c[j] = c[j], c[i]
	c[i].index, c[j].index = i, j
}

func (c *claims[T]) Push(x any) {
	claim := x.(*Claim[T])
	claim.index, *c = len(*c), append(*c, claim)
}

func (c *claims[T]) Pop() any {
	all, last := *c, len(*c)-1
	claim := all[last]
	claim.index, all[last], *c = serving, nil, all[:last]
	return claim
}

// Turn is leave for a claim's leg to send one train of a size. That is 0 for a leg that acts outside its turn.
type Turn[T any] struct {
	*Claim[T]
	Size int
}

// Due returns when Next will have a turn, or mono.Never.
func (t *Table[T]) Due() mono.Time {
	if due := t.due.Get(); due != 0 {
		return due
	}
	return mono.Never
}

// Next returns a turn that is due, if there is one. The caller must follow it with Settle.
func (t *Table[T]) Next(now mono.Time) (turn Turn[T], ok bool) {
	if now.Add(lead) < t.Due() {
		return turn, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		return turn, false
	}
	tr := slices.MinFunc(t.waiting, func(a, b *trunk[T]) int { return int(a.turns.free - b.turns.free) })
	if tr.turns.free > now.Add(lead) {
		return turn, false
	}
	c := heap.Pop(&tr.turns.claims).(*Claim[T])
	tr.turns.reached = max(tr.turns.reached, c.place)
	tr.out.keepCensus(now) // a deep backlog may outlast the last offer
	tr.stepOut(now)
	turn = Turn[T]{c, tr.out.budget.train}
	tr.charge(turn.Size, now)
	t.findDue()
	return turn, true
}

func (t *trunk[T]) stepOut(now mono.Time) {
	b := &t.out.budget
	b.soften(t.interactive.lately(now), now)
	b.step(t.out.count(now), t.roundTrip, ownTurns, now)
	t.share.Store(int64(b.share))
	t.train.Store(int64(b.train))
}

func (t *trunk[T]) charge(bytes int, now mono.Time) {
	free := max(t.turns.free, now.Add(-lateness)).Add(seconds(float64(bytes) / t.out.budget.rate))
	t.turns.free = min(free, now.Add(mostDebt))
}

func (t *Table[T]) findDue() {
	t.waiting = slices.DeleteFunc(t.waiting, func(tr *trunk[T]) bool { return len(tr.turns.claims) == 0 })
	var due mono.Time
	for _, tr := range t.waiting {
		if free := max(tr.turns.free, 1); due == 0 || free < due {
			due = free
		}
	}
	t.due.Set(due)
}

// Settle follows each time that a leg may have sent. It has sent some bytes, and so many of its connections wait for a turn.
func (t *Table[T]) Settle(turn Turn[T], sent, waiting int, now mono.Time) {
	c := turn.Claim
	tr := c.Peer.crowded(now)
	if turn.Size == 0 && (tr == nil || sent == 0 && (waiting == 0 || c.enrolled)) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if tr != nil {
		tr.stepOut(now)
		c.pay(tr, sent, now)
	}
	if turn.Size > 0 {
		c.on.charge(-turn.Size, now)
		c.withdraw()
	}
	if tr != nil && waiting > 0 && !c.enrolled {
		t.enrol(c, tr, waiting, now)
	}
	t.findDue()
}

// pay charges what has been sent to the trunk, and puts c's next turn off by what that is of its share.
func (c *Claim[T]) pay(tr *trunk[T], sent int, now mono.Time) {
	tr.charge(sent, now)
	host := &c.Peer.out
	cost := float64(sent) * host.mix.Parts(c.Class) / c.Weight() / host.factor()
	c.moveTo(min(max(c.place, tr.turns.reached)+cost, tr.turns.reached+max(float64(sent), tr.out.budget.share*longestWait.Seconds())))
}

func (c *Claim[T]) moveTo(place float64) {
	if c.place = place; c.enrolled && c.index != serving {
		heap.Fix(&c.on.turns.claims, c.index)
	}
}

func (t *Table[T]) enrol(c *Claim[T], tr *trunk[T], connections int, now mono.Time) {
	if c.on != tr {
		c.place = 0
	}
	c.enrolled, c.on, c.connections, c.place = true, tr, connections, max(c.place, tr.turns.reached)
	c.enrolledAs = c.Class
	tr.out.wait(&c.Peer.out, c.Class, 1)
	c.Peer.out.connections += connections
	if tr.turns.free > now.Add(lead) {
		tr.out.budget.limited = now
	}
	if heap.Push(&tr.turns.claims, c); len(tr.turns.claims) == 1 {
		t.waiting = append(t.waiting, tr)
	}
}

func (c *Claim[T]) withdraw() {
	c.enrolled = false
	c.on.out.wait(&c.Peer.out, c.enrolledAs, -1)
	c.Peer.out.connections -= c.connections
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
