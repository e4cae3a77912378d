package lanes

import (
	"slices"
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

func (k *link) bare() []*lane {
	return slices.DeleteFunc(slices.Clone(k.lanes), func(l *lane) bool { return l.pair != nil })
}

// furnish finds and proves pairs for the lanes that have none, and returns when it is next due.
func (k *link) furnish(now mono.Time) mono.Time {
	o := &k.opening
	if k.home.Relay != nil || k.running(furnishing) || !slices.ContainsFunc(k.lanes, func(l *lane) bool { return l.pair == nil }) {
		return mono.Never
	}
	if o.learnt && o.furnishing.tries < eagerTries {
		o.furnishing.at = min(o.furnishing.at, now.Add(firstFurnishRetry))
	}
	if o.learnt = false; now < o.furnishing.at {
		return o.furnishing.at
	}

	if until := k.yield(now); now < until {
		return until
	}

	// Spares give a choice, which is worth their cost only if flows are waiting.
	need := len(k.bare())
	n := need + 1
	if (k.heavy() || o.furnishing.tries > 0) && !k.frugal(now) {
		n = 2*need + 8 + 8*min(o.furnishing.tries, 3)
	}
	s := &survey{purpose: furnishing, waves: 1, patience: retrySlack, then: k.furnished}
	s.hush = func(mono.Time) time.Duration {
		if k.heavy() {
			return 0
		}
		return idleHush
	}
	s.enough = func(s *survey) bool { return s.answered >= min(n, need+need/2) }
	s.addCandidates(k.candidates(n), k.probeSize(), 1)
	k.start(s, now)
	return mono.Never
}

func (k *link) furnished(s *survey, now mono.Time) {
	bare, found := k.bare(), k.clean(s)
	for i := range min(len(bare), len(found)) {
		k.steer(bare[i], found[i].pair, reasonFirst, now)
	}
	k.search.hurry(now)
	if len(found) >= len(bare) {
		k.pairs.poolWorks = k.pairs.poolWorks || len(bare) > 0 && found[0].pair.path.Port != 0
		k.opening.furnishing = backoff{}
		return
	}
	if s.answered == 0 {
		k.share.Silent(now)
	}
	k.judgePool(s, now)
	limit := maxFurnishRetry
	if k.heavy() {
		limit = maxBusyFurnishRetry
	}
	if len(found) > 0 {
		k.opening.furnishing.tries = min(k.opening.furnishing.tries, deafTries)
	}
	first := firstFurnishRetry
	if k.frugal(now) || s.answered == 0 && !k.heavy() {
		first = quietRetry
	}
	k.opening.furnishing.fail(k.m.opts.Rand, first, limit, now)
}
