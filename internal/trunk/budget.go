package trunk

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// A budget holds the mean queue of a trunk's paths at a target. Times here are in seconds, and gains are for each lag.

const (
	datagram = window.Datagram
	// leastShare is the rate that no host is left with less of.
	leastShare = 8 * datagram

	// usualTarget is the queue for hosts of usualRate. Trains meet by chance, and with less a path would often idle.
	// It is fairness longer for each factor of e by which they are slower, so that budgets which share a trunk even out.
	usualTarget, usualRate, fairness = 0.006, 335e3, 0.001
	leastTarget, mostTarget          = 0.002, 0.010
	// lossPrice is the queue that the loss of everything would stand for. It steers where queues are shorter than the target.
	lossPrice = 0.5

	// An error of a whole lag changes base by baseGain, and the rate of the moment by rateGain.
	baseGain, rateGain              = 0.08, 0.4
	leastCorrection, mostCorrection = 0.8, 1.1
	// Near the limit the queue changes quickly with the rate, and far from it slowly. So the square of the relative error counts too.
	roomGain, excessGain = 0.08, 0.06
	// With no queue, growth gathers pace by hurry, up to mostGrowth.
	hurry, mostGrowth, mostCut = 0.03, 0.4, 0.3
	// A start that ends within hastyLags has met the crowd's own first flights. It is repeated if emptyIdle of trains then meet no queue.
	hastyLags, emptyIdle = 2, 0.75
	// Grants that go unused are raised by no more than 1 over leastYield, as they may all be used at once.
	leastYield = 0.7
	// The count of busy hosts falls by hostsFall in a lag. After a pause they all seem to have finished.
	hostsFall = 0.3
	// A budget that is not used grows to no more than headroom times what arrives.
	headroom = 1.6
	// A loss of overflowing shows that some queue is full, and one of traceLoss that it may be.
	overflowing, traceLoss = 0.01, 0.003
)

// state is what a budget goes by.
type state uint8

const (
	// unmeasured has had no sample, and gives each host a first train in a round trip, or what the trunk carried before the crowd.
	unmeasured state = iota
	// starting doubles in each lag, until there is a queue.
	starting
	// competing is in a bout.
	competing
	// landing drains the queues, so that every leg can time an empty path.
	landing
	// steady goes by delay, above the floor.
	steady
)

// outcome is how a start has ended.
type outcome uint8

const (
	undecided outcome = iota
	hasty
	sound
)

// pacing says who times the trains.
type pacing uint8

const (
	ownTurns pacing = iota
	// sendersPace acts on a change only with each sender's next train.
	sendersPace
)

// budget is the rate of one direction of a trunk.
type budget struct {
	gauge
	state   state
	entered mono.Time
	// rate is base, corrected for the queue of the moment. share is one host's part of it.
	base, rate, share float64
	// train is the length of one, which is length in whole datagrams.
	train  int
	length float64

	// gentle says that interactive packets share the paths.
	gentle bool
	// That last seemed to help at soothed, and is given up until vain.
	soothed, vain mono.Time
	// emptyTrip is the trunk's round trip with no queue.
	emptyTrip float64
	// allowed is the most that rate has lately been.
	allowed float64
	// yield is as in calibrate.
	yield float64
	// hosts and connections are smoothed from the load.
	hosts, connections float64
	contest
	clock *wallClock
	// firstStart says how the start has gone.
	firstStart outcome
	// draining is the queue that a landing began with.
	draining float64
	// It was last used at used, last made a leg wait at limited, and has met no queue since calm.
	used, limited, calm mono.Time
}

// step is called with each train and each sample, and changes the rate when that is due.
func (b *budget) step(l load, roundTrip time.Duration, by pacing, now mono.Time) {
	if b.used == 0 || now.Sub(b.used) > linger+4*roundTrip {
		*b = budget{gauge: gauge{trip: roundTrip.Seconds() + usualTarget, stepped: now}, calm: now, yield: 1, clock: b.clock, gentle: b.gentle}
	}
	b.used, b.emptyTrip = now, roundTrip.Seconds()
	if b.state == unmeasured {
		first := firstRate(roundTrip)
		if b.gentle {
			first *= gentleFirst
		}
		b.base = max(float64(l.hosts)*first, l.rate)
		b.length = firstLength(b.base)
		b.setRate(b.base, l)
		if b.due(now) {
			b.enter(starting, now)
			b.beginStep(now)
		}
		return
	}
	if !b.due(now) {
		return
	}
	delay, most := 0.0, math.Inf(1)
	if by == sendersPace {
		delay = min(b.trainGap(), 0.2)
	} else if b.state != starting { // acknowledgements come in a heap after a pause, but no more can arrive than has left
		most = 1.05 * b.allowed * (1 - b.loss)
	}
	took := b.endStep(delay, most, b.train, now)
	b.allowed = max(b.rate, b.allowed+(b.rate-b.allowed)*b.part)
	b.hosts = max(float64(l.busy), b.hosts+(float64(l.busy)-b.hosts)*b.part*hostsFall)
	b.connections += (float64(l.connections) - b.connections) * b.part
	if by == sendersPace && float64(l.connections) < 1.05*b.connections { // newcomers have had no grant
		b.calibrate()
	}

	target := min(max(usualTarget+fairness*math.Log(usualRate*float64(l.hosts)/b.base), leastTarget), mostTarget)
	if b.gentle {
		target = min(target, gentleTarget+b.late)
	}
	correction := b.steer(target, took, now)
	b.base = max(b.base, leastShare*float64(l.busy))
	b.fitTrains(target, by, now)
	b.setRate(b.base*correction, l)
}

// calibrate finds how much senders send for each byte of their grants. Their weights need not have a mean of 1, and some are late.
func (b *budget) calibrate() {
	if b.state == starting {
		return
	}
	sent := b.carried.quick / max(1-b.loss, 0.5)
	b.yield = min(max(b.yield*math.Pow(min(max(sent/b.rate, 0.6), 1.5), b.part*0.25), leastYield), 4)
}

// firstRate is a host's before anything is known.
func firstRate(roundTrip time.Duration) float64 { return 4 * datagram / (roundTrip.Seconds() + 0.015) }

func (b *budget) enter(s state, now mono.Time) { b.state, b.entered = s, now }

// lags returns how many have passed since a time.
func (b *budget) lags(since, now mono.Time) float64 { return now.Sub(since).Seconds() / b.lag }

func (b *budget) isLimit(now mono.Time) bool { return b.lags(b.limited, now) < 1 }

// steer changes base after a step, and returns the correction for the moment.
func (b *budget) steer(target, took float64, now mono.Time) float64 {
	if b.latest > target/2 || b.congestion() > traceLoss || !b.isLimit(now) {
		b.calm = now
	}
	switch b.state {
	case unmeasured, starting:
		b.start(target, now)
	case competing:
		return b.compete(target, now)
	case landing:
		return b.land(now)
	case steady:
		b.followDelay(target, now)
		correction := 1 + rateGain*(target+rise/3-b.latest)/b.lag // latest is about that much above standing
		correction = b.keepFloor(min(max(correction, leastCorrection), mostCorrection), took, now)
		b.leaveSteady(target, now)
		return correction
	}
	return 1
}

// leaveSteady begins a start, a bout or a landing, if one is due.
func (b *budget) leaveSteady(target float64, now mono.Time) {
	empty := b.idle > emptyIdle && b.price(b.latest) < target && b.isLimit(now)
	switch {
	case empty && b.firstStart == hasty && b.found == 0:
		b.enter(starting, now)
	case b.pinned > patience || b.untried(target, now):
		b.beginBout(target, now)
	case now.Sub(b.entered).Seconds() > drainGap && b.idle < seldomIdle:
		b.beginLanding(max(b.queue, leastDrain), now)
	}
}

func (b *budget) start(target float64, now mono.Time) {
	if queued := b.standing > target/2 && b.queue > target; queued || b.congestion() > overflowing {
		if b.firstStart == undecided && b.lags(b.entered, now) < hastyLags {
			b.firstStart = hasty
		} else {
			b.firstStart = sound
		}
		b.enter(steady, now)
		b.base = max(b.base/3, b.carried.quick)
		b.held = keptShare * b.carried.quick
	} else if b.isLimit(now) {
		b.base = max(b.base, min(b.base*math.Pow(2, b.part), 2.5*b.carried.quick))
	}
}

// price returns a queue, with what loss adds to it.
func (b *budget) price(queue float64) float64 { return queue + lossPrice*b.congestion() }

// followDelay never cuts base far below what arrives, as the queue then drains already.
func (b *budget) followDelay(target float64, now mono.Time) {
	price := b.price(b.standing)
	gain := baseGain * (target - price) / b.lag
	if price > target {
		gain -= excessGain * square(price/target-1)
		b.base = max(min(b.base, 0.9*b.carried.quick), b.base*math.Exp(b.part*max(gain, -mostCut)))
	} else if b.isLimit(now) {
		gain += roomGain*square(max(0, 1-max(price, 0.7*b.queue)/target)) + min(hurry*b.lags(b.calm, now), mostGrowth)
		if b.base < 1.1*b.held { // the limit is probably near, and on a long path a little more soon fills a queue
			gain = min(gain, target/b.lag)
		}
		b.base = max(b.base, min(headroom*b.carried.quick, b.base*math.Exp(b.part*gain)))
	}
}

func (b *budget) setRate(rate float64, l load) {
	b.rate, b.share = rate, rate/max(b.hosts, float64(l.busy))/b.yield
	if b.state == unmeasured {
		b.share = rate / float64(l.hosts)
	}
	if b.gentle && b.late <= lateHosts {
		b.length = min(b.length, gentleTrain)
	}
	b.train = int(math.Round(b.length/datagram)) * datagram
}

// trainGap returns the time between one host's trains.
func (b *budget) trainGap() float64 { return float64(b.train) / max(b.share, 1) }

func (b *budget) grant() wire.Grant {
	contested := b.state == competing && b.gaining
	return wire.Grant{Rate: b.share, Train: b.train, Queue: seconds(b.queue), Overflow: b.overflow, Idle: b.idle, Loss: b.loss, Contested: contested}
}

func square(x float64) float64 { return x * x }
