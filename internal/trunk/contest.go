package trunk

import (
	"math"
	"time"

	"laneway/internal/mono"
)

// Beside TCP, which fills any queue, a budget that went by delay alone would yield everything. No sample says whose a queue is,
// but only others' traffic can be taken from. So a budget competes in bouts, and bids a longer queue and more loss only as that
// gains it more. Alone it gains little, and a bout costs little. Once one is won, the next go by loss, as the connections inside would.
// The first bout follows the start. Any other begins when delay has pushed the rate down to a floor, just under what it has held.

const (
	// floorShare of what has been held is the floor. It must hold the rate up for patience seconds.
	floorShare, patience = 0.93, 0.35
	// While roomIdle of trains meet no queue, a mean of up to twice the target is that of a few paths or of hosts' pauses, and the floor is enough.
	roomIdle = 0.27
	// A deep queue that never drains passes for a leg's least delay. Round trips that are unseenQueue seconds too long still show it.
	unseenQueue = 0.03
	// After a bout, keptShare of its rate counts as held, as short queues may not carry it all. After one that was won, wonShare does.
	keptShare, wonShare = 0.88, 0.96
	// A bout has ended too soon if delay alone then finds outgrown times as much.
	outgrown = 1.25

	// A bout first bids stake times the price at which it began. Full queues alone may gain freeGain, or firstFreeGain while weights have yet to settle.
	stake, freeGain, firstFreeGain = 2.3, 1.06, 1.2
	// Any further gain, to the power of worth, multiplies the sum of the bid and bidScale. A further gain of victory wins the bout.
	worth, bidScale, victory = 4, 0.02, 1.1
	// A bout lasts until it has paid nearBid of its bid for triedLags, in which what arrives has not grown by progress.
	nearBid, triedLags, progress = 0.7, 5, 1.04
	// At overpaid times its bid, the rate is cut back in one step.
	overpaid = 1.3
	// It grows to no more than boutHeadroom times what arrives or is lost.
	boutHeadroom = 1.3
	// The rate grows as Reno's windows would, times renoGain, or else by leastGrowth in a second. roomGrowth is added while it pays nothing.
	renoGain, leastGrowth, roomGrowth, mostBoutGrowth = 0.4, 1.6, 0.2, 0.5

	// A TCP whose window is w segments loses about mathis over w squared (Mathis et al., 1997). Trains lose leastFairLoss more than it does.
	mathis, leastFairLoss, mostFairLoss = 0.7, 0.02, 0.3
)

// contest is a budget's floor and bouts.
type contest struct {
	// held is the rate that the floor is of. offered is the smoothed rate, less what is lost or not used of it.
	held, offered float64
	// found is what arrived at the end of the last bout, or 0 before the first.
	found float64
	// pinned is for how long the floor has lately held the rate up.
	pinned float64

	// The bout that is under way, or else the last, ends at truce. The next such time is a multiple of period, which only a win makes longer than firstPeriod.
	truce  mono.Time
	period time.Duration
	// had arrived at the price of paid when it began, and it may gain free for nothing. tried is the lags for which it has paid nearBid since mark arrived.
	had, paid, free, tried, mark float64
	// gaining says that it has gained more than that, or follows one that was won.
	gaining bool
}

// segments returns the window that each connection inside would need for its share.
func (b *budget) segments() float64 { return b.base / b.connections * b.trip / datagram }

// fairLoss returns the loss at which the connections inside would have this rate with no tunnel.
func (b *budget) fairLoss() float64 {
	return min(mathis/square(b.segments())+leastFairLoss, mostFairLoss)
}

// unfairness returns the loss to full queues over fairLoss. Short trains show only a third of that loss by their ends.
func (b *budget) unfairness() float64 { return min(b.loss, 3*b.congestion()) / b.fairLoss() }

// contested reports whether others' traffic has lately been found on the trunk.
func (b *budget) contested(now mono.Time) bool {
	return b.period > firstPeriod && now.Sub(b.truce) < peace
}

// keepFloor returns a correction that leaves the rate no lower than the floor.
func (b *budget) keepFloor(correction, took float64, now mono.Time) float64 {
	b.offered += (min(b.rate, 1.3*b.carried.quick)*(1-b.loss) - b.offered) * b.part / 4
	b.held = max(b.held, min(b.carried.slow, b.offered))
	if b.unfairness() > 1 {
		b.held *= 1 - b.part/10
	}
	floor := floorShare * b.held
	if b.gentle {
		floor = gentleFloor * b.held
	}
	if b.base <= floor && b.isLimit(now) && (b.idle < roomIdle || b.queue > 2*usualTarget) {
		b.pinned += took
	} else {
		b.pinned = max(0, b.pinned-took)
	}
	b.base = max(b.base, floor)
	return max(correction, floor/b.base)
}

// untried reports whether the budget holds much more than any bout has found, and delay now limits it. A long queue may still be the first flights'.
func (b *budget) untried(target float64, now mono.Time) bool {
	limited := b.isLimit(now) && b.price(b.queue) > nearBid*target && b.queue < 4*target
	return limited && !b.gentle && b.held > outgrown*b.found && now.Sub(b.entered).Seconds() > patience
}

func (b *budget) beginBout(target float64, now mono.Time) {
	if !b.contested(now) {
		b.period = firstPeriod
	}
	if b.free = freeGain; b.held > outgrown*b.found {
		b.free = firstFreeGain
	}
	b.enter(competing, now)
	b.had, b.paid = max(b.carried.mid, b.carried.quick), max(target, b.price(b.queue))
	b.pinned, b.tried, b.mark, b.truce = 0, 0, b.had, b.clock.next(b.period, now.Add(b.period/2))
}

// compete changes base during a bout, and returns the correction for the moment.
func (b *budget) compete(target float64, now mono.Time) float64 {
	c, usual := &b.carried, b.price(b.queue)
	b.paid = min(b.paid, max(target, usual))
	roomy := usual < target/2 || usual < target && b.idle > 1.5*roomIdle
	if roomy && b.trip < b.emptyTrip+unseenQueue {
		b.had = max(b.had, c.quick)
	}
	gain, bid := c.mid/b.had/b.free, math.Inf(1)
	b.gaining = gain > 1 || b.period > firstPeriod
	if b.period == firstPeriod {
		bid = (stake*b.paid+bidScale)*math.Pow(max(1, gain), worth) - bidScale
	}
	// While many trains meet no queue, the price is that of a few paths, which others may fill whatever this budget does.
	pressure := max(b.price(b.standing)/bid*min(max(1.3-2*b.idle, 0.2), 1), b.unfairness())
	growth := min(max(renoGain/b.segments(), leastGrowth*b.lag), mostBoutGrowth, baseGain*bid/b.lag) + roomGrowth*max(0, 1-pressure)*min(max(5*gain-4, 0.5), 1)
	b.base = max(min(b.base*math.Exp(b.part*growth*max(1-pressure, -1)), max(b.base, boutHeadroom*c.quick/(1-min(b.loss, mostFairLoss)))), 0.9*c.mid)
	if pressure > overpaid { // what arrives shows at once by how much the rate is too high
		b.base = min(b.base, max(c.quick, c.mid)/(1-min(b.loss/pressure, mostFairLoss)))
	}

	if b.unfairness() < 1 && b.base < floorShare*b.had { // another has bid more
		b.base, b.paid = floorShare*b.had, max(b.paid, usual)
	}
	if b.gaining && c.mid > progress*b.mark {
		b.mark, b.tried = c.mid, 0
	}
	if pressure > nearBid || !b.isLimit(now) {
		b.tried += b.part
	}
	fruitless := b.free == firstFreeGain && gain < 0.95 && b.period == firstPeriod // so no other budget has had to answer it
	switch {
	case b.tried < triedLags && now >= b.truce && !b.owesTruce(now):
		b.truce = b.clock.next(firstPeriod, now)
	case now >= b.truce || b.tried >= triedLags && fruitless:
		b.truce = now
		b.endBout(gain > victory || b.period > firstPeriod, now)
	}
	return min(max(1+rateGain*(bid-b.latest)/b.lag, leastCorrection), 1.05)
}

func (b *budget) endBout(won bool, now mono.Time) {
	b.found = max(b.carried.mid, b.carried.slow)
	b.base, b.held, b.offered = wonShare*b.found, keptShare*b.found, 0
	if won {
		b.held, b.period = wonShare*b.found, min(2*b.period, longestPeriod)
	}
	b.beginLanding(b.queue, now)
}
