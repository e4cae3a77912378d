package lanes

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	// A trial lets the flows settle for one period, and measures them over the next.
	trialPeriod = 30 * time.Millisecond
	trialRTTs   = 4
	// A move is a success above trialGain of the rate before, and is undone below trialLoss.
	trialGain = 1.25
	trialLoss = 0.75

	// A lane under laggard of the host's fastest tries keenTries pairs in quick succession.
	laggard   = 0.7
	keenTries = 12
	// Other trials begin after firstTrialRetry, and thin out as they fail.
	firstTrialRetry = 500 * time.Millisecond
	maxTrialRetry   = time.Minute
	// peakMemory is the time constant with which the host's fastest rate is forgotten.
	peakMemory = 20 * time.Second
)

// trial moves a lane that is pushing against some limit, to see whether it goes
// faster. It finds what delays cannot show: a policer with no queue, or a path
// shared with other hosts.
type trial struct {
	from   *pair // not nil during a trial
	before float64
	due    mono.Time
	marked mono.Time // when measuring began, or 0 while settling
	bytes  uint64    // sent by then

	keen int     // quick tries used since the last success
	rest backoff // spaces out the moves that need no trial
}

// peakRate is the fastest that any lane of the host has lately gone.
type peakRate struct {
	rate float64
	at   mono.Time
}

func (p *peakRate) note(rate float64, now mono.Time) float64 {
	p.rate, p.at = max(rate, p.rate*(1-gainOf(now.Sub(p.at), peakMemory))), now
	return p.rate
}

func (l *lane) goodput() float64 { return l.txRate * (1 - l.loss) }

func (k *link) trialPeriod() time.Duration { return max(trialPeriod, trialRTTs*k.rtt) }

// startTrial tries the slowest lane that is due, of loaded, which is fastest first.
func (k *link) startTrial(loaded []*target, free *[]*target, now mono.Time) bool {
	if len(loaded) == 0 || len(*free) == 0 {
		return false
	}
	peak := k.m.best.note(loaded[0].lane.goodput(), now)
	// A path that one of our lanes does not quite fill looks free, and is no place for a lane that is doing well.
	allFull := !slices.ContainsFunc(loaded, func(t *target) bool { return !t.lane.full() })
	var chosen *lane
	for _, t := range loaded {
		l, tr := t.lane, &t.lane.trial
		if tr.from != nil {
			return false // one at a time, or each would spoil the other's figures
		}
		keen := l.goodput() < laggard*peak && tr.keen < keenTries
		settled := now.Sub(l.movedAt) >= 2*k.trialPeriod()
		// A window that fills a long path would overflow a much shorter one, and come back too small.
		delay := (*free)[0].pair.delay
		if l.full() && settled && delay <= l.pair.delay+2*delayMargin &&
			(keen || allFull && delay > l.pair.floor-farMargin && now >= k.search.trials.at && now.Sub(l.movedAt) >= firstTrialRetry) {
			chosen = l
		}
	}
	// Hosts that share a queue all see the same free path. Half of them wait.
	if chosen == nil || chosen.pair.queued() && k.m.opts.Rand.IntN(2) == 0 {
		return chosen != nil
	}
	tr := &chosen.trial
	tr.from, tr.before, tr.marked, tr.due = chosen.pair, chosen.goodput(), 0, now.Add(k.trialPeriod())
	k.steer(chosen, take(free), reasonTrial, now)
	return true
}

// judgeTrials returns when it is next due.
func (k *link) judgeTrials(now mono.Time) mono.Time {
	next := mono.Never
	for _, l := range k.lanes {
		tr := &l.trial
		switch {
		case tr.from == nil:
			continue
		case now < tr.due:
		case tr.marked == 0:
			tr.marked, tr.bytes, tr.due = now, l.Traffic().TxBytes, now.Add(k.trialPeriod())
		default:
			k.judgeTrial(l, now)
			continue
		}
		next = min(next, tr.due)
	}
	return next
}

func (k *link) judgeTrial(l *lane, now mono.Time) {
	tr, from := &l.trial, l.trial.from
	rate := 8 * float64(l.Traffic().TxBytes-tr.bytes) / now.Sub(tr.marked).Seconds() * (1 - l.loss)
	tr.from = nil
	if k.search.hurry(now); rate > trialGain*tr.before {
		k.search.trials, tr.keen = backoff{}, 0
		return
	}
	if tr.keen++; tr.keen >= keenTries || tr.before >= laggard*k.m.best.rate {
		k.search.trials.fail(k.m.opts.Rand, 2*firstTrialRetry, maxTrialRetry, now)
	}
	if rate < trialLoss*tr.before && k.loaded(l) && k.delivering(l, now) && !inUse(k.lanes, from.path) {
		k.steer(l, from, reasonBack, now)
	}
}
