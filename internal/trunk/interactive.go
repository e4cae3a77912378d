package trunk

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

// An interactive packet takes no turn, so it waits only on its path. While there are any, the trunk's budgets are gentle:
// they hold shorter queues with shorter trains, and so leave more of it unused. See journal/classes.md.

const (
	// gentleFor is how long they stay so after the last such packet.
	gentleFor = 2 * time.Second
	// These take the place of a budget's target, longest train and floorShare. Its first rate is gentleFirst of the usual.
	gentleTarget, gentleTrain, gentleFloor, gentleFirst = 0.0015, 5 * datagram, 0.75, 0.5
	// That has been in vain once the queue has been vainRatio times the target, or the rate under nearFloor times its floor, for vainLags. It then ends for vainFor.
	vainRatio, nearFloor, vainLags, vainFor = 2.5, 1.1, 10, 10 * time.Second
	// interactiveBurst is how far ahead of their share those may be.
	interactiveBurst = 100 * time.Millisecond
)

// interactive is a trunk's packets of that class which cross as they are.
type interactive struct {
	seen mono.Instant
	// free is when all that have been sent would have left, at their share of the budget.
	free mono.Time
}

func (i *interactive) lately(now mono.Time) bool {
	age := i.seen.Age(now)
	return age >= 0 && age < gentleFor
}

// soften is told whether there are interactive packets. To be gentle spares them nothing beside others' traffic, which keeps the queues long, and would yield the trunk to that.
// So a budget whose queue stays long in spite of it begins again as a usual one, and has the bout that it has skipped.
func (b *budget) soften(interactive bool, now mono.Time) {
	yielded := b.base < max(nearFloor*gentleFloor*b.held, 2*leastShare*b.hosts)
	if !b.gentle || b.state != steady || !b.isLimit(now) || !yielded && b.queue < vainRatio*(gentleTarget+b.late) {
		b.soothed = now
	} else if b.lags(b.soothed, now) > vainLags {
		b.vain, b.found = now.Add(vainFor), 0
		b.enter(starting, now)
	}
	b.gentle = interactive && now >= b.vain
}

// Admits reports whether an interactive packet may be sent to a peer. It may unless those have had their share, and a crowd waits for the rest. It needs no lock.
func (t *Table[T]) Admits(p *Peer[T], bytes int, now mono.Time) bool {
	tr := p.trunk.Load()
	if tr == nil || !tr.large.Load() {
		return true
	}
	if tr.interactive.seen.Touch(now); !tr.out.gathered(now) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i, b := &tr.interactive, &tr.out.budget
	rate := min(b.rate, b.carried.mid)
	if full := now.Sub(b.limited) < linger || b.congestion() > overflowing; !full || rate == 0 || b.state == starting {
		return true
	}
	if i.free.Sub(now) > interactiveBurst {
		return false
	}
	// The budget is of the rest alone.
	i.free = max(i.free, now).Add(seconds(float64(bytes) / (rate * qos.InteractiveShare / (1 - qos.InteractiveShare))))
	return true
}
