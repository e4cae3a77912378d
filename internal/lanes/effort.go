package lanes

import (
	"cmp"
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	firstRepairRetry = 20 * time.Millisecond
	maxRepairRetry   = 600 * time.Millisecond
	// quietRetry replaces firstRepairRetry when more probes may only lengthen a queue.
	quietRetry = 150 * time.Millisecond
	// idleHush is how long a busy peer may take to begin answering, when no flow waits for it.
	idleHush = 500 * time.Millisecond

	// Lanes that yield look again at random within yieldGap, so that a fleet's do not all open at once.
	yieldGap     = 8 * time.Second
	longestYield = 20 * time.Second

	// mostPairs bounds one repair's candidates.
	mostPairs = 40
	// A light link tries stepPairs more after each repair to which nothing came back.
	stepPairs = 12
	// After wideSilences, dozens of pairs have failed, so the peer has probably
	// gone. A repair then tries fewPairs, since all its peers are doing the same.
	wideSilences = 4
	fewPairs     = 8
)

// effort is how much one repair sends. A peer that is overloaded is as silent as a dead path, and
// hundreds of hosts may be probing it. So only a transfer, or a peer that has just answered, earns much.
type effort struct {
	// Each wave has copies full probes on each suspect pair, and one on each candidate.
	waves, copies, candidates int
	// urgent has the peer answer on many pairs.
	urgent bool
}

func (k *link) effort(suspects []*lane, now mono.Time) effort {
	r, frugal := &k.repair, k.frugal(now)
	eager := k.heavy() && !frugal
	e := effort{waves: 2, copies: 2, candidates: min(6+2*len(suspects)+16*r.retry.tries, mostPairs), urgent: true}
	switch {
	case r.silent > 0 && k.queued(now) || r.silent >= wideSilences && frugal:
		return effort{waves: 1, copies: 1, candidates: 2}
	case r.silent == 0 && frugal || r.retry.tries == 0 && !eager && !anyLossy(suspects):
		return effort{waves: 2, copies: 1, candidates: 3 + len(suspects), urgent: !frugal}
	case r.silent >= wideSilences || r.silent >= wideSilences/2 && eager:
		e.candidates = fewPairs
	case r.silent > 0 && !eager:
		e.waves, e.candidates = 1, stepPairs*(r.silent+1)
	}
	return e
}

func anyLossy(lanes []*lane) bool {
	return slices.ContainsFunc(lanes, func(l *lane) bool { return l.suspicion == lossy })
}

func (k *link) putOffRepair(now mono.Time) {
	first := firstRepairRetry
	if k.frugal(now) || k.repair.silent > 0 && !k.heavy() {
		first = quietRetry
	}
	k.repair.retry.fail(k.m.opts.Rand, first, maxRepairRetry, now)
}

// hush returns how much longer than usual a check waits, if nothing at all comes back.
func (k *link) hush(now mono.Time) time.Duration {
	patience := k.share.Patience(now)
	switch {
	case now < k.vigil.until:
		return patience
	case now.Sub(k.tunnel.Activity().DataSpoke) > giveUp:
		return patience + idleHush
	case now.Sub(k.surge.woke) < 2*surgeQueue || now < k.overtaken:
		return max(patience, surgeQueue)
	}
	return patience
}

// yield returns the time until which lanes that no flow waits for leave the network to base tunnels.
func (k *link) yield(now mono.Time) mono.Time {
	o := &k.opening
	switch {
	case k.heavy():
		return now
	case now < o.yieldUntil:
	case !k.lagging(now) && !k.m.opts.Meeting(k.tunnel, now):
		o.yielding = 0
	case o.yielding == 0 || now.Sub(o.yielding) < longestYield:
		o.yielding = cmp.Or(o.yielding, now)
		o.yieldUntil = now.Add(time.Duration(k.m.opts.Rand.Int64N(int64(yieldGap))))
	}
	return o.yieldUntil
}

// frugal reports whether the link must probe as little as it can.
func (k *link) frugal(now mono.Time) bool { return k.lagging(now) || k.share.Frugal(now) }

// queued reports whether answers have lately come late.
func (k *link) queued(now mono.Time) bool { return k.lagging(now) || k.share.Queued(now) }

// silent notes that the peer has left something unanswered, and returns frugal.
func (k *link) silent(now mono.Time) bool { return k.share.Silent(now) || k.lagging(now) }
