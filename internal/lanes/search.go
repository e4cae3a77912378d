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

// search spreads a link's lanes over the paths.
type search struct {
	*common
	purse  *purse
	trials trials
	swaps  swaps

	retry backoff
	// loaded has a bit for each lane that carried a transfer at the last look.
	loaded uint64
	parts  bucket[time.Duration] // pays partGap
	// young is until when the newest transfer is taken to be in slow start.
	young mono.Time
}

// hurry starts again after something has changed.
func (sr *search) hurry(now mono.Time) {
	sr.retry = backoff{at: min(sr.retry.at, now.Add(firstSearchRetry))}
}

// explore looks for better pairs while heavy flows are being sent, and returns when it is next due.
func (sr *search) explore(now mono.Time) mono.Time {
	if len(sr.lanes) == 1 || !sr.demand.heavy() || sr.peer.relayed() {
		return mono.Never
	}
	next := sr.trials.judge(sr.hurry, now)
	var loaded uint64
	for _, l := range sr.lanes[1:] {
		if sr.demand.loaded(l) {
			loaded |= 1 << (l.number - 1)
		}
	}
	if fresh := loaded &^ sr.loaded; fresh != 0 {
		sr.hurry(now)
		sr.young, sr.swaps.rest = now.Add(youth), backoff{}
		sr.parts.level += partGap * time.Duration(bits.OnesCount64(fresh))
	}
	if sr.loaded = loaded; sr.surveys.running(searching) || sr.surveys.running(furnishing) {
		return next
	}
	if now < sr.retry.at {
		return min(next, sr.retry.at)
	}
	if !sr.purse.settle(now) {
		sr.retry.at = now.Add(beat)
		return min(next, sr.retry.at)
	}

	// The lanes go first and close together, since it is they that are compared.
	s := &survey{purpose: searching, waves: searchWaves, gap: sr.waveGap(), patience: searchPatience, then: sr.searched}
	s.addLanes(sr.lanes)
	s.addCandidates(sr.pairs.nextCandidates(max(searchCandidates, 2*len(sr.lanes))), 0, 1)
	sr.purse.probe(s, now)
	return next
}

// waveGap spreads a search's waves over several bursts of the fastest lane.
func (sr *search) waveGap() time.Duration {
	fastest := 1.0
	for _, l := range sr.lanes {
		fastest = max(fastest, l.txRate)
	}
	return max(minSearchGap, time.Duration(min(float64(maxSearchGap), 8*wire.MaxTrainBytes/fastest*float64(time.Second))))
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

func (sr *search) searched(s *survey, now mono.Time) {
	var loaded, light []*target
	for _, t := range s.targets {
		switch {
		case !t.current():
		case !t.timed[s.waves-1] && !sr.peer.delivering(t.lane, now) || t.lane.suspicion == stalled:
			// Its path may have just died. A move by choice would then wait for markers that never come.
		case sr.demand.loaded(t.lane):
			loaded = append(loaded, t)
		case t.lane.number == 0 || !sr.demand.brisk:
			// Short transfers choose among the lanes, which would all gather on the path that is free at this moment.
			light = append(light, t)
		}
	}
	sr.pairs.judgePool(s, now)
	free := sr.free(s, loaded)

	moved := sr.part(loaded, &free, now) || sr.swaps.swap(s, loaded, now) || sr.trials.start(loaded, &free, now)
	sr.quicken(light, free, now)
	if moved {
		// A flow needs a few round trips to show on its new path.
		sr.retry = backoff{at: now.Add(firstSearchRetry + 2*s.usualRTT())}
		return
	}
	sr.retry.fail(sr.host.Rand, firstSearchRetry, maxSearchRetry, now)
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
func (sr *search) free(s *survey, loaded []*target) []*target {
	clean := sr.pairs.clean(s)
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
func (sr *search) part(loaded []*target, free *[]*target, now mono.Time) (moved bool) {
	slices.SortStableFunc(loaded, func(a, b *target) int { return int(b.lane.txRate - a.lane.txRate) })
	var staying []*target
	sr.parts.fill(time.Second, partGap*partBurst*time.Duration(len(sr.lanes)), now)
	for _, t := range loaded {
		if len(*free) == 0 || t.lane.trial.from != nil || sr.parts.level < 0 ||
			!slices.ContainsFunc(staying, func(o *target) bool { return (t.pair.queued() || o.pair.queued()) && shares(t, o, sameDelay) }) {
			staying = append(staying, t)
			continue
		}
		sr.mover.steer(t.lane, take(free), reasonShared, now)
		sr.parts.level, moved = sr.parts.level-partGap, true
	}
	return moved
}

// quicken moves the base, and lanes without transfers, out of queues and off long paths.
func (sr *search) quicken(light, free []*target, now mono.Time) {
	slices.SortStableFunc(free, byDelay)
	for _, t := range light {
		rest := &t.lane.rest
		if len(free) == 0 || !t.pair.timed || t.pair.delay <= free[0].pair.delay+2*delayMargin || now < rest.at {
			continue
		}
		if now.Sub(rest.at) > maxRest {
			rest.tries = 0
		}
		rest.fail(sr.host.Rand, firstRest, maxRest, now)
		sr.mover.steer(t.lane, free[0].pair, reasonQuicker, now)
		free = free[1:]
	}
}
