package lanes

import (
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

func (r *repair) effort(suspects []*lane, now mono.Time) effort {
	overloaded := r.peer.overloaded(now)
	eager := r.demand.heavy() && !overloaded
	e := effort{waves: 2, copies: 2, candidates: min(6+2*len(suspects)+16*r.retry.tries, mostPairs), urgent: true}
	switch {
	case r.silent > 0 && r.peer.overload(now) >= overloadSeen || r.silent >= wideSilences && overloaded:
		return effort{waves: 1, copies: 1, candidates: 2}
	case r.silent == 0 && overloaded || r.retry.tries == 0 && !eager && !anyLossy(suspects):
		return effort{waves: 2, copies: 1, candidates: 3 + len(suspects), urgent: !overloaded}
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

func (r *repair) putOff(now mono.Time) {
	first := firstRepairRetry
	if r.peer.overloaded(now) || r.silent > 0 && !r.demand.heavy() {
		first = quietRetry
	}
	r.retry.fail(r.host.Rand, first, maxRepairRetry, now)
}

// hush returns how much longer than usual a check waits, if nothing at all comes back.
func (r *repair) hush(now mono.Time) time.Duration {
	patience := r.peer.share.Patience(now)
	switch {
	case now < r.vigil.until:
		return patience
	case now.Sub(r.peer.tunnel.Activity().DataSpoke) > giveUp:
		return patience + idleHush
	case now.Sub(r.surge.woke) < 2*surgeQueue || now < r.peer.overtaken:
		return max(patience, surgeQueue)
	}
	return patience
}
