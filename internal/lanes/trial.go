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

	keen int // quick tries used since the last success
}

// trials starts and judges the trials of a link's lanes.
type trials struct {
	*common
	// rest spaces them out for lanes that are already as fast as any.
	rest backoff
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

func (ts *trials) period() time.Duration { return max(trialPeriod, trialRTTs*ts.peer.rtt) }

// start tries the slowest lane that is due, of loaded, which is fastest first.
func (ts *trials) start(loaded []*target, free *[]*target, now mono.Time) bool {
	if len(loaded) == 0 || len(*free) == 0 {
		return false
	}
	peak := ts.host.best.note(loaded[0].lane.goodput(), now)
	// A path that one of our lanes does not quite fill looks free, and is no place for a lane that is doing well.
	allFull := !slices.ContainsFunc(loaded, func(t *target) bool { return !t.lane.full() })
	var chosen *lane
	for _, t := range loaded {
		l, tr := t.lane, &t.lane.trial
		if tr.from != nil {
			return false // one at a time, or each would spoil the other's figures
		}
		keen := l.goodput() < laggard*peak && tr.keen < keenTries
		settled := now.Sub(l.movedAt) >= 2*ts.period()
		// A window that fills a long path would overflow a much shorter one, and come back too small.
		delay := (*free)[0].pair.delay
		if l.full() && settled && delay <= l.pair.delay+2*delayMargin &&
			(keen || allFull && delay > l.pair.floor-farMargin && now >= ts.rest.at && now.Sub(l.movedAt) >= firstTrialRetry) {
			chosen = l
		}
	}
	// Hosts that share a queue all see the same free path. Half of them wait.
	if chosen == nil || chosen.pair.queued() && ts.host.Rand.IntN(2) == 0 {
		return chosen != nil
	}
	tr := &chosen.trial
	tr.from, tr.before, tr.marked, tr.due = chosen.pair, chosen.goodput(), 0, now.Add(ts.period())
	ts.mover.steer(chosen, take(free), reasonTrial, now)
	return true
}

// judge calls ended for each trial that is over, and returns when it is next due.
func (ts *trials) judge(ended func(mono.Time), now mono.Time) mono.Time {
	next := mono.Never
	for _, l := range ts.lanes {
		tr := &l.trial
		switch {
		case tr.from == nil:
			continue
		case now < tr.due:
		case tr.marked == 0:
			tr.marked, tr.bytes, tr.due = now, l.Traffic().TxBytes, now.Add(ts.period())
		default:
			ended(now)
			ts.conclude(l, now)
			continue
		}
		next = min(next, tr.due)
	}
	return next
}

func (ts *trials) conclude(l *lane, now mono.Time) {
	tr, from := &l.trial, l.trial.from
	rate := 8 * float64(l.Traffic().TxBytes-tr.bytes) / now.Sub(tr.marked).Seconds() * (1 - l.loss)
	tr.from = nil
	if rate > trialGain*tr.before {
		ts.rest, tr.keen = backoff{}, 0
		return
	}
	if tr.keen++; tr.keen >= keenTries || tr.before >= laggard*ts.host.best.rate {
		ts.rest.fail(ts.host.Rand, 2*firstTrialRetry, maxTrialRetry, now)
	}
	if rate < trialLoss*tr.before && ts.demand.loaded(l) && ts.peer.delivering(l, now) && !ts.lanes.uses(from.path) {
		ts.mover.steer(l, from, reasonBack, now)
	}
}
