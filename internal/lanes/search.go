package lanes

import (
	"math/bits"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

const (
	searchWaves      = 5
	minSearchGap     = time.Millisecond
	maxSearchGap     = 8 * time.Millisecond
	searchPatience   = 10 * time.Millisecond
	searchCandidates = 24
	// Searches follow each other closely while they find something, and then thin out.
	firstSearchRetry = 10 * time.Millisecond
	maxSearchRetry   = 2 * time.Second

	// youth is about how long slow start lasts.
	youth = 200 * time.Millisecond

	// sameDelay is how closely two pairs' delays agree, wave for wave, when they wait in one queue.
	sameDelay = 80 * time.Microsecond
	// A link may part lanes partBurst times for each that it has, and then once
	// every partGap. So it comes to rest even where delays mislead it.
	partBurst = 3
	partGap   = 2 * time.Second
	// Moves that only shorten a lane's delay thin out from firstRest to maxRest.
	firstRest = 50 * time.Millisecond
	maxRest   = 8 * time.Second
)

// search is a link's progress in spreading its lanes over the paths.
type search struct {
	retry backoff
	purse purse
	// loaded has a bit for each lane that carried a transfer at the last look.
	loaded uint64
	// trials spaces out the trials of lanes that are already as fast as any.
	trials backoff
	parts  bucket[time.Duration] // pays partGap
	swaps  backoff
	// young is until when the newest transfer is taken to be in slow start.
	young mono.Time
	// nextGlance is the soonest that another may begin.
	nextGlance mono.Time
}

// hurry starts again after something has changed.
func (s *search) hurry(now mono.Time) {
	s.retry = backoff{at: min(s.retry.at, now.Add(firstSearchRetry))}
}

// explore looks for better pairs while heavy flows are being sent, and returns when it is next due.
func (k *link) explore(now mono.Time) mono.Time {
	sr := &k.search
	if len(k.lanes) == 1 || !k.heavy() || k.home.Relay != nil {
		return mono.Never
	}
	next := k.judgeTrials(now)
	var loaded uint64
	for _, l := range k.lanes[1:] {
		if k.loaded(l) {
			loaded |= 1 << (l.number - 1)
		}
	}
	if fresh := loaded &^ sr.loaded; fresh != 0 {
		sr.hurry(now)
		sr.young, sr.swaps = now.Add(youth), backoff{}
		sr.parts.level += partGap * time.Duration(bits.OnesCount64(fresh))
	}
	if sr.loaded = loaded; k.running(searching) || k.running(furnishing) {
		return next
	}
	if now < sr.retry.at {
		return min(next, sr.retry.at)
	}
	if !k.settle(now) {
		sr.retry.at = now.Add(beat)
		return min(next, sr.retry.at)
	}

	// The lanes go first and close together, since it is they that are compared.
	s := &survey{purpose: searching, waves: searchWaves, gap: k.searchGap(), patience: searchPatience, then: k.searched}
	s.addLanes(k.lanes)
	s.addCandidates(k.candidates(max(searchCandidates, 2*len(k.lanes))), 0, 1)
	k.probe(s, now)
	return next
}

func (s *survey) addLanes(lanes []*lane) {
	for _, l := range lanes {
		if l.pair != nil {
			s.add(l.pair, l, 0, 1)
		}
	}
}

// searchGap spreads a search's waves over several bursts of the fastest lane.
func (k *link) searchGap() time.Duration {
	fastest := 1.0
	for _, l := range k.lanes {
		fastest = max(fastest, l.txRate)
	}
	return max(minSearchGap, time.Duration(min(float64(maxSearchGap), 8*wire.MaxTrainBytes/fastest*float64(time.Second))))
}

// loaded reports whether l carries enough to fill a path, and for long enough to gain from a search.
func (k *link) loaded(l *lane) bool {
	if k.brisk && k.crowd.rate < crowdRate*float64(len(k.lanes)) {
		return l.number != 0 && k.load(l).Lasting > 0
	}
	return l.number != 0 && (k.load(l).Bulk > 0 || l.txRate > crowdRate)
}

// shares reports whether two pairs showed the same delay, to within margin, in most waves.
func shares(a, b *target, margin time.Duration) bool {
	margin += min(a.pair.queue, b.pair.queue) / 50
	both, alike := 0, 0
	for w := range a.timed {
		if a.timed[w] && b.timed[w] {
			both++
			if (a.delays[w] - b.delays[w]).Abs() <= margin {
				alike++
			}
		}
	}
	return both >= 2 && 2*alike > both
}

func (k *link) searched(s *survey, now mono.Time) {
	var loaded, light []*target
	for _, t := range s.targets {
		switch {
		case !t.current():
		case !t.timed[s.waves-1] && !k.delivering(t.lane, now) || t.lane.suspicion == stalled:
			// Its path may have just died. A move by choice would then wait for markers that never come.
		case k.loaded(t.lane):
			loaded = append(loaded, t)
		case t.lane.number == 0 || !k.brisk:
			// Short transfers choose among the lanes, which would all gather on the path that is free at this moment.
			light = append(light, t)
		}
	}
	k.judgePool(s, now)
	free := k.free(s, loaded)

	moved := k.part(loaded, &free, now) || k.swap(s, loaded, now) || k.startTrial(loaded, &free, now)
	k.quicken(light, free, now)
	if moved {
		// A flow needs a few round trips to show on its new path.
		k.search.retry = backoff{at: now.Add(firstSearchRetry + 2*s.usualRTT())}
		return
	}
	k.search.retry.fail(k.m.opts.Rand, firstSearchRetry, maxSearchRetry, now)
}

// usualRTT returns the median round trip of a survey's pairs. The link's own is the longest lately seen.
func (s *survey) usualRTT() time.Duration {
	rtts := make([]time.Duration, len(s.targets))
	for i, t := range s.targets {
		rtts[i] = t.pair.rtt
	}
	slices.Sort(rtts)
	return rtts[len(rtts)/2]
}

// free returns the candidates on paths with no queue, quickest first.
func (k *link) free(s *survey, loaded []*target) []*target {
	clean := k.clean(s)
	return slices.DeleteFunc(slices.Clone(clean), func(c *target) bool {
		// A queue that stands still looks like distance, unless a lane of ours is in it too.
		return c.pair.queued() || c.pair.delay > clean[0].pair.delay+delayMargin &&
			slices.ContainsFunc(loaded, func(t *target) bool { return shares(t, c, delayMargin) })
	})
}

// take removes a candidate from free, with those known to be on its path: they
// share a delay that the quickest does not have.
func take(free *[]*target) *pair {
	chosen := (*free)[0]
	*free = (*free)[1:]
	if n := len(*free); n > 0 && (*free)[n-1].pair.delay > chosen.pair.delay+4*delayMargin {
		// They go to the back rather than away, as several paths may have one length.
		alike := func(c *target) bool { return shares(chosen, c, delayMargin) }
		rest := slices.DeleteFunc(slices.Clone(*free), alike)
		*free = append(rest, slices.DeleteFunc(*free, func(c *target) bool { return !alike(c) })...)
	}
	return chosen.pair
}

// part moves lanes that wait in one queue with a faster lane. That cannot lower
// the total, as the lane that stays will fill the path.
func (k *link) part(loaded []*target, free *[]*target, now mono.Time) (moved bool) {
	slices.SortStableFunc(loaded, func(a, b *target) int { return int(b.lane.txRate - a.lane.txRate) })
	var staying []*target
	sr := &k.search
	sr.parts.fill(time.Second, partGap*partBurst*time.Duration(len(k.lanes)), now)
	for _, t := range loaded {
		if len(*free) == 0 || t.lane.trial.from != nil || sr.parts.level < 0 ||
			!slices.ContainsFunc(staying, func(o *target) bool { return (t.pair.queued() || o.pair.queued()) && shares(t, o, sameDelay) }) {
			staying = append(staying, t)
			continue
		}
		k.steer(t.lane, take(free), reasonShared, now)
		sr.parts.level, moved = sr.parts.level-partGap, true
	}
	return moved
}

// quicken moves the base, and lanes without transfers, out of queues and off long paths.
func (k *link) quicken(light, free []*target, now mono.Time) {
	slices.SortStableFunc(free, func(a, b *target) int { return int(a.pair.delay/delayMargin - b.pair.delay/delayMargin) })
	for _, t := range light {
		rest := &t.lane.trial.rest
		if len(free) == 0 || !t.pair.timed || t.pair.delay <= free[0].pair.delay+2*delayMargin || now < rest.at {
			continue
		}
		if now.Sub(rest.at) > maxRest {
			rest.tries = 0
		}
		rest.fail(k.m.opts.Rand, firstRest, maxRest, now)
		k.steer(t.lane, free[0].pair, reasonQuicker, now)
		free = free[1:]
	}
}
