package window

import (
	"math"
	"time"

	"laneway/internal/judge"
	"laneway/internal/mono"
)

// More loss than a background may have is first taken for an overflow, and the leg yields. A lone leg's overflow ends with
// that. If the loss goes on, the leg tries the other way: it sends bursts, at many times the rate that TCP would have.
// Loss that stays the same is the path's own. A crowd's does not, since its queue or bucket has no room for a burst.
// See journal/loss-by-trial.md.

const (
	// A leg has yielded at yieldedShare of the window that overflowed. It grows on trial after suspectRuns of loss there,
	// unless those take over patientDatagrams.
	yieldedShare, suspectRuns, patientDatagrams = 0.7, 12, 1000
	// The trial sends provingDatagrams in bursts of trialBurst. Its window is trialGrowth times what it was, and beyondTCP times TCP's.
	provingDatagrams, trialBurst = 300, 12 * Datagram
	trialGrowth, beyondTCP       = 1.5, 8
	// A path's own loss is at most these shares of its datagrams: in all, and counting each run as one.
	mostOwn, mostOwnRuns = 0.2, 0.12
	// Repairs go twice once lostTwice datagrams in a round trip would otherwise need a third try.
	lostTwice = 0.05
	// The wait after a trial that has failed grows fourfold from firstRetrial, up to maxRetrials times.
	firstRetrial, maxRetrials = time.Second, 3
)

type phase uint8

const (
	// resting has met no loss that needs explaining.
	resting phase = iota
	// yielding counts what is lost below the window that overflowed.
	yielding
	// growing holds a larger window whatever it loses, to see whether that rises.
	growing
)

// trial finds out whose the loss is.
type trial struct {
	phase phase
	// from is the window at which the phase began.
	from float64
	// low is what was sent while yielding, and high while growing.
	low, high tally
	// retry is the earliest time to grow again, after so many failures.
	retry    mono.Time
	failures int
	// eased says that the next round will be of a window that has just been cut or drained.
	eased bool
}

// OwnLoss returns the share of datagrams that a trial has shown the path to lose at any rate, or 0.
func (c *Controller) OwnLoss() float64 { return c.background.own.share() }

// RepairsTwice reports whether to send each repair twice. That is so if the path has room to spare, and loses so much that
// repairs are often lost too. Its flows are then limited by their own windows and buffers, which each further try holds up.
func (c *Controller) RepairsTwice() bool {
	loss, datagrams := c.OwnLoss(), c.rate*c.span(0)/Datagram
	return loss*loss*datagrams > lostTwice && c.saturation.evidence < proof/2 && c.state < competing
}

// suspectsOwnLoss reports whether the loss that the leg has yielded to is likely to prove the path's own. To slow TCP for it would cost many seconds.
func (c *Controller) suspectsOwnLoss() bool {
	t := &c.trial
	return t.retry == 0 && (t.phase == growing || t.phase == yielding && t.low.runs >= suspectRuns/3 && c.worthTrying())
}

// worthTrying reports whether the loss that was met while yielding would keep the leg down, and may yet be the path's own.
// A small window is seldom cut for loss that is near the limits, and is more likely to be a crowd's.
func (c *Controller) worthTrying() bool {
	low, ofLimits := c.trial.low, 0.8
	if c.size < farBeyondTCP(low)/2 {
		ofLimits = 1.6
	}
	return low.share() <= mostOwn && (low.frequency() > ofLimits*c.background.mostFrequent() || low.share() > ofLimits*c.background.mostLost()*0.75)
}

// tryLoss takes a round that used so much of the window, before any other answer to its losses. It reports whether it has set the window.
func (c *Controller) tryLoss(used float64, now mono.Time) bool {
	t := &c.trial
	if t.phase == growing {
		c.judgeGrowth(used, now)
		return true
	}
	if c.round.began == c.recovery { // it was sent before the cut
		return false
	}
	c.followYield(used, now)
	if t.phase != yielding || t.low.runs < suspectRuns {
		return false
	}
	if !c.worthTrying() || now < t.retry {
		t.phase = resting
		return false
	}
	t.phase, t.from, t.high = growing, c.size, tally{}
	c.size, c.recovery = max(c.size*trialGrowth, farBeyondTCP(t.low)), now
	return true
}

// followYield gathers what is lost as the leg yields, and withdraws an earlier trial that this belies.
func (c *Controller) followYield(used float64, now mono.Time) {
	t, r, overflowed := &c.trial, &c.round, c.overflowed()
	if t.eased {
		c.background.review(r.total)
	}
	t.eased = overflowed || c.state == draining
	mayBeFull := c.queue.Verdict(noise) == judge.Standing && r.longest >= c.queue.deepest*3/4
	flooded := r.total.lost > usually(mostOwn*r.total.all) && r.total.runs > 1
	switch {
	case overflowed && c.OwnLoss() > 0 && used < farBeyondTCP(c.background.own)/2: // to ignore it has gained nothing
		c.background = background{}
		t.fail(now)
	case r.marked || mayBeFull || flooded:
		t.phase = resting
	case t.phase == yielding && c.size <= max(yieldedShare*t.from, crowded):
		t.low = t.low.plus(r.total)
	case overflowed && (t.phase == resting || c.size > t.from):
		t.phase, t.from, t.low = yielding, c.size, tally{}
		if t.retry == 0 && c.weight() < 1 { // a striped connection's new legs often overflow one limit together, until they are merged
			t.retry = now.Add(firstRetrial)
		}
	}
	if c.size > t.from*9/8 || t.low.all > patientDatagrams {
		t.phase = resting
	}
}

// judgeGrowth follows a round of a leg that is ignoring its loss on trial.
func (c *Controller) judgeGrowth(used float64, now mono.Time) {
	t, r := &c.trial, &c.round
	if used >= c.size/2 {
		t.high = t.high.plus(r.total)
	}
	done := t.high.all >= provingDatagrams
	flooded := t.high.runs > 3 && t.high.share() > 2*mostOwn
	tooMuch := flooded || t.high.runs > usually(mostOwnRuns*t.high.all) || done && t.high.share() > mostOwn
	switch {
	case r.marked || tooMuch || t.high.exceeds(t.low):
		c.size, c.recovery = t.from, now
		t.fail(now)
	case done: // what had passed for overflows were none, so the path's rate is still to be found
		c.background.accept(t.low.plus(t.high))
		c.state, c.bursts, c.policer = starting, dispersion{}, policer{}
		c.wary, c.held, c.overflowing, c.cliff = 0, 0, 0, 0
		c.saturation, *t = saturation{}, trial{failures: t.failures}
	}
}

func (t *trial) fail(now mono.Time) {
	*t = trial{retry: now.Add(firstRetrial << (2 * t.failures)), failures: min(t.failures+1, maxRetrials)}
}

// farBeyondTCP returns a window that no connection of a crowd would have with such loss (Mathis et al., 1997).
func farBeyondTCP(loss tally) float64 {
	return beyondTCP * 1.22 * Datagram / math.Sqrt(max(loss.share(), maxFrequency))
}
