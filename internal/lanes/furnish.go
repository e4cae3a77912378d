package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	firstFurnishRetry   = 20 * time.Millisecond
	maxFurnishRetry     = 20 * time.Second
	maxBusyFurnishRetry = 2 * time.Second
	// eagerTries is how many tries a newly learnt pair can bring forward.
	eagerTries = 8
)

// furnisher finds and proves pairs for the lanes that have none.
type furnisher struct {
	*common
	yield  *yield
	search *search

	retry  backoff
	learnt bool // a pair has been learnt since the last try failed
}

func (f *furnisher) restart() { f.retry = backoff{} }

// notePair brings the next try forward, when only the pairs that the peer opens are any use.
func (f *furnisher) notePair() { f.learnt = f.learnt || !f.pairs.poolWorks && f.retry.tries > 0 }

// stuck reports whether several tries in a row have left some lane bare.
func (f *furnisher) stuck() bool { return f.retry.tries > deafTries }

// furnish returns when it is next due.
func (f *furnisher) furnish(now mono.Time) mono.Time {
	need := len(f.lanes.bare())
	if f.peer.relayed() || f.surveys.running(furnishing) || need == 0 {
		return mono.Never
	}
	if f.learnt && f.retry.tries < eagerTries {
		f.retry.at = min(f.retry.at, now.Add(firstFurnishRetry))
	}
	if f.learnt = false; now < f.retry.at {
		return f.retry.at
	}

	if until := f.yield.hold(now); now < until {
		return until
	}

	// Spares give a choice, which is worth their cost only if flows are waiting.
	n := need + 1
	if (f.demand.heavy() || f.retry.tries > 0) && !f.peer.overloaded(now) {
		n = 2*need + 8 + 8*min(f.retry.tries, 3)
	}
	s := &survey{purpose: furnishing, waves: 1, patience: retrySlack, then: f.furnished}
	s.hush = func(mono.Time) time.Duration {
		if f.demand.heavy() {
			return 0
		}
		return idleHush
	}
	s.enough = func(s *survey) bool { return s.answered >= min(n, need+need/2) }
	s.addCandidates(f.pairs.nextCandidates(n), f.width.probeSize(), 1)
	f.surveys.start(s, now)
	return mono.Never
}

func (f *furnisher) furnished(s *survey, now mono.Time) {
	bare, found := f.lanes.bare(), f.pairs.clean(s)
	for i := range min(len(bare), len(found)) {
		f.mover.steer(bare[i], found[i].pair, reasonFirst, now)
	}
	f.search.hurry(now)
	if len(found) >= len(bare) {
		f.pairs.poolWorks = f.pairs.poolWorks || len(bare) > 0 && found[0].pair.path.Port != 0
		f.restart()
		return
	}
	if s.answered == 0 {
		f.peer.share.NoteSilence(now)
	}
	f.pairs.judgePool(s, now)
	limit := maxFurnishRetry
	if f.demand.heavy() {
		limit = maxBusyFurnishRetry
	}
	if len(found) > 0 {
		f.retry.tries = min(f.retry.tries, deafTries)
	}
	first := firstFurnishRetry
	if f.peer.overloaded(now) || s.answered == 0 && !f.demand.heavy() {
		first = quietRetry
	}
	f.retry.fail(f.host.Rand, first, limit, now)
}
