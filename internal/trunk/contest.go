package trunk

import (
	"math"

	"laneway/internal/mono"
)

// Beside TCP, which fills any queue, a budget that went by delay alone would yield everything. So it has a floor, just under
// the rate that it has been able to hold. Alone on its trunk, the queue drains above that floor, so a pause that passes for a
// queue costs little. While the floor is what holds the rate up, the budget pushes now and then: it goes by loss, as the
// connections inside would, to find what its share is now. Nothing has to decide whose the queue is.

const (
	// floorShare of what has been held is the floor. That fades by floorFade in a second, and by lossFade times the loss.
	// So the floors of budgets that share a trunk add up to less than its rate before any of them pushes again.
	floorShare, floorFade, lossFade = 0.92, 0.03, 4
	// The floor must hold for pushAfter, or for pushLags if that is longer.
	pushAfter, pushLags = 1.3, 10
	// A push has ended too soon if delay alone then finds outgrown times as much, and so another follows.
	outgrown = 1.2
	// pushGain is a push's growth with no loss, and emptyGain with no queue either.
	pushGain, emptyGain = 0.15, 0.3
	// A push takes settleLags to show. It goes on while what arrives grows by pushProgress, in
	// firstPatience lags of loss. One that the floor has called for must outlast TCP's answer, and has rivalPatience.
	settleLags, pushProgress, firstPatience, rivalPatience = 1.5, 1.025, 2, 5
	// landingShare of the rate is sent for landingTime after a push. That follows every drainGap too, if fewer than seldomIdle of trains meet no queue.
	landingShare, landingTime, drainGap, seldomIdle = 0.8, 0.13, 6, 0.05
	// A TCP whose window is w segments loses about mathis over w squared (Mathis et al., 1997, less the part of timeouts).
	mathis, leastFairLoss, mostFairLoss = 0.6, 0.005, 0.15
)

// contest is a budget's floor and pushes.
type contest struct {
	// held is the rate that the floor is of. offered is the smoothed rate, less what is lost or not used of it.
	held, offered float64
	// found is what was held after the last push.
	found float64
	// floored is for how long the floor has lately held the rate up, and pushed when that last called for a push.
	floored float64
	pushed  mono.Time
	// mark is what arrived when the push last made progress, and strain the lags of loss since.
	mark, strain float64
}

// fairLoss returns the loss at which the connections inside would have this rate with no tunnel.
func (b *budget) fairLoss() float64 {
	segments := b.base / b.connections * b.trip / datagram
	return min(max(mathis/square(segments), leastFairLoss), mostFairLoss)
}

// keepFloor returns a correction that leaves the rate no lower than the floor.
func (b *budget) keepFloor(correction, took float64, now mono.Time) float64 {
	loss := b.congestion()
	b.offered += (min(b.rate, 1.3*b.carried.quick)*(1-b.loss) - b.offered) * b.part / 4
	b.held = max(b.held*math.Exp(-took*(floorFade+lossFade*loss)), min(b.carried.slow, b.offered))
	if loss > b.fairLoss() {
		b.held *= 1 - b.part/10
	}
	if b.held > outgrown*b.found && b.isLimit(now) {
		b.beginPush(now)
		return 1
	}
	if now.Sub(b.entered).Seconds() > drainGap && b.idle < seldomIdle {
		b.enter(landing, now)
	}
	floor := floorShare * b.held
	if b.base = max(b.base, floor); b.base*correction > floor || !b.isLimit(now) {
		b.floored = max(0, b.floored-took/4)
		return correction
	}
	if b.floored += took; b.floored > b.pushGap() {
		b.beginPush(now)
		b.pushed = now
	}
	return floor / b.base
}

func (b *budget) pushGap() float64 { return max(pushAfter, pushLags*b.lag) }

// contested reports whether the floor has lately held the rate up for long.
func (b *budget) contested(now mono.Time) bool {
	return b.pushed != 0 && now.Sub(b.pushed).Seconds() < 3*b.pushGap()
}

func (b *budget) beginPush(now mono.Time) {
	b.enter(pushing, now)
	b.floored, b.carried.mid = 0, b.carried.quick
}

func (b *budget) push(target float64, now mono.Time) {
	c, loss, fair := &b.carried, b.congestion(), b.fairLoss()
	gain := pushGain * max(1-loss/fair, -1)
	if b.standing < target/2 && loss < overflowing {
		gain = emptyGain
	}
	gain = min(gain, 3*target/b.lag) // which a queue has room for
	b.base = min(max(b.base*math.Exp(b.part*gain), c.mid), max(b.base, 1.8*c.quick))
	if loss > fair {
		b.base = min(b.base, max(c.quick, c.mid)*(1+3*fair))
	}

	if c.mid > pushProgress*b.mark || b.lags(b.entered, now) < settleLags {
		b.mark, b.strain = c.mid, 0
	}
	if loss > fair/2 && b.standing > target {
		b.strain += b.part
	} else { // the loss may be old, or of a few paths
		b.strain += b.part / 4
	}
	patience := float64(firstPatience)
	if b.contested(now) {
		patience = rivalPatience
	}
	if b.strain > patience || !b.isLimit(now) {
		b.enter(landing, now)
		b.base = min(b.base, c.mid)
		b.held, b.offered = b.base, 0
	}
}

// land goes by what still arrives from the push, which is the most that the trunk gives.
func (b *budget) land(now mono.Time) {
	b.base = max(b.base, 0.97*b.carried.mid)
	b.held = max(b.held, 0.97*b.base)
	b.found = b.held
	if now.Sub(b.entered).Seconds() > max(landingTime, b.lag) {
		b.enter(steady, now)
		b.overflow, b.loss = min(b.overflow, overflowing/2), min(b.loss, 2*overflowing) // the push's own have been answered
	}
}
