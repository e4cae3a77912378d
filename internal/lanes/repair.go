package lanes

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
)

const (
	checkGap = 5 * time.Millisecond
	// checkPatience and repairPatience come on top of the wait that raised the
	// suspicion. Together they outlast a thread that is briefly off its core.
	checkPatience  = 15 * time.Millisecond
	repairPatience = 40 * time.Millisecond

	// A pair is lossy if it loses lossyLosses of lossyProbes. At 30% loss that
	// happens nine times in ten, and at 1% once in two thousand.
	lossyProbes = 16
	lossyLosses = 3
	// A pair that loses 30% passes four probes one time in four, and baseProbes one time in seventy.
	baseProbes = 12
	// maxLossyRetry bounds how long a lane that keeps finding loss, as one that
	// overruns a policer does, stays put.
	maxLossyRetry = 1500 * time.Millisecond

	// giveUp is how long after the last data a search that finds nothing goes on.
	giveUp = 5 * time.Second

	// A port that answers on none of deafPairs pairs, while others do, is more likely
	// waiting for a thread than behind dead paths. It is given deafPatience.
	deafPairs    = 6
	deafPatience = 800 * time.Millisecond
)

// repair checks the pairs of suspect lanes, and replaces those that fail.
type repair struct {
	*common
	vigil     *vigil
	surge     *surge
	search    *search
	furnisher *furnisher
	sizer     sizer

	retry backoff
	// silent counts the repairs in a row to which nothing at all came back.
	silent int
	// deafSince is when one port of the peer was first the only thing not to answer.
	deafSince mono.Time
}

// mend tests suspect lanes, and returns when it is next due. A cheap check of
// their own pairs comes first; only if that fails are other pairs probed.
func (r *repair) mend(now mono.Time) mono.Time {
	// A replaced tunnel only drains. Its peer has often restarted, and then no pair
	// answers: when a whole site has, searching for one would starve the new tunnels.
	if !r.peer.tunnel.Primary() {
		return mono.Never
	}
	if r.surveys.running(checking) || r.surveys.running(repairing) || r.surveys.running(sizing) {
		return mono.Never
	}
	suspects := r.lanes.suspects()
	switch {
	case len(suspects) == 0:
		r.retry, r.silent, r.deafSince = backoff{}, 0, 0
		r.sizer.widen(now)
	case r.retry.tries == 0:
		s := &survey{purpose: checking, waves: 2, gap: checkGap, patience: checkPatience + r.surge.delay(r.lanes, now), hush: r.hush, then: r.checked}
		s.addSuspects(suspects, r.width.probeSize(), 1)
		r.surveys.start(s, now)
	case now >= r.retry.at:
		r.startRepair(suspects, now)
	default:
		return r.retry.at
	}
	return mono.Never
}

// addSuspects gives a lossy lane enough copies to measure its loss.
func (s *survey) addSuspects(suspects []*lane, size, copies int) {
	for _, l := range suspects {
		if l.suspicion == lossy {
			s.add(l.pair, l, size, lossyProbes/s.waves)
		} else {
			s.add(l.pair, l, size, copies)
		}
	}
}

// sound reports whether a lane's pair answered well enough.
func (t *target) sound() bool {
	if t.sent >= lossyProbes {
		return t.sent-t.got < lossyLosses
	}
	return t.got > 0
}

// sift acquits the lanes that a survey has cleared, and returns the targets of the rest.
func (r *repair) sift(s *survey, now mono.Time) []*target {
	var bad []*target
	for _, t := range s.targets {
		switch {
		case !t.current() || t.lane.suspicion == trusted || t.size == 0:
		case t.lane.suspicion == lossy && t.sent < lossyProbes && t.got > 0: // it needs the longer test
		case t.sound():
			if t.lane.suspicion == stalled && t.lane.waiting != 0 {
				r.vigil.alarm(now) // data was lost, so the path may have only just come back
			}
			t.lane.acquit(now)
		default:
			bad = append(bad, t)
		}
	}
	return bad
}

func (r *repair) checked(s *survey, now mono.Time) {
	bad := r.sift(s, now)
	if len(bad) == 0 {
		return
	}
	if r.peer.share.NoteSilence(now); !r.peer.overloaded(now) && r.demand.heavy() {
		r.warn(bad, now)
	}
	r.startRepair(r.lanes.suspects(), now)
}

// warn puts the other lanes under watch, since they may be on the same path as
// those that have failed, and the flows of these may go to them.
func (r *repair) warn(bad []*target, now mono.Time) {
	r.vigil.alarm(now)
	if !slices.ContainsFunc(bad, func(t *target) bool { return t.got == 0 }) {
		return
	}
	for _, l := range r.lanes.paired() {
		if !r.peer.delivering(l, now) {
			l.doubt(unproven, now)
		}
	}
}

func (r *repair) startRepair(suspects []*lane, now mono.Time) {
	if r.silent > 0 { // one answer is enough to start from
		suspects = suspects[:1]
	}
	e := r.effort(suspects, now)
	s := &survey{purpose: repairing, waves: e.waves, gap: checkGap, patience: repairPatience, urgent: e.urgent, then: r.repaired}
	if anyLossy(suspects) {
		s.waves = 4 // so that a lossy candidate shows
	}
	if r.deafSince != 0 {
		e.candidates = max(e.candidates, 2*deafPairs)
	}
	s.scant = e.candidates < deafPairs+len(suspects)
	size := r.width.probeSize()
	// Small probes tell a narrow or crowded path from a dead one. They go first, as the rest may fill a queue.
	s.addLanes(suspects)
	s.addSuspects(suspects, size, e.copies)
	// A lane that works shows whether the peer is answering probes at all.
	if i := slices.IndexFunc(r.lanes, func(l *lane) bool { return r.working(l, now) }); i >= 0 {
		s.add(r.lanes[i].pair, r.lanes[i], size, 1)
	}
	if !r.lanes.uses(r.peer.home) {
		s.add(r.pairs.get(r.peer.home), nil, size, 1) // which also shows the peer our address
	}
	copies := 1
	// The base may carry so little that a second lossy pair would take seconds to show.
	if base := r.lanes[0]; base.suspicion == lossy && r.demand.load(base).Bulk == 0 && r.retry.tries == 0 && !r.peer.overloaded(now) {
		copies = baseProbes / s.waves
	}
	s.addCandidates(r.pairs.nextCandidates(e.candidates), size, copies)
	r.surveys.start(s, now)
}

func (r *repair) working(l *lane, now mono.Time) bool {
	return l.pair != nil && l.suspicion == trusted && r.peer.delivering(l, now)
}

func (r *repair) repaired(s *survey, now mono.Time) {
	if s.answered > 0 {
		r.silent = 0
	} else {
		r.silent++
		r.peer.share.NoteSilence(now)
	}
	bad, found := r.sift(s, now), r.pairs.clean(s)
	if len(bad) == 0 {
		r.retry = backoff{}
		return
	}
	if s.onlySmallAnswered() {
		// Neither a queue nor another lane's reports can excuse this, and no move would help.
		r.retryLater(s, true, now)
		return
	}
	if slices.ContainsFunc(bad, func(t *target) bool { return s.deafPort(t.pair.path.Addr) }) {
		if r.deafSince = cmp.Or(r.deafSince, now); now.Sub(r.deafSince) < deafPatience {
			r.retry.fail(r.host.Rand, firstRepairRetry, deafPatience/4, now)
			return
		}
	}
	r.pairs.judgePool(s, now)
	// The base is served first, then the lanes with flows.
	slices.SortStableFunc(bad, func(a, b *target) int { return r.claim(b.lane) - r.claim(a.lane) })
	works := len(found) > 0 || slices.ContainsFunc(r.lanes, func(l *lane) bool { return r.working(l, now) })
	stuck := false
	for _, t := range bad {
		l := t.lane
		spare := slices.IndexFunc(found, func(c *target) bool { return c.pair.path != r.peer.home || l.number == 0 })
		switch {
		case spare >= 0:
			r.replace(l, s.reason(l), found[spare].pair, now)
			found = slices.Delete(found, spare, spare+1)
		case t.got > 0 || s.heard(l) && l.pair.queued(): // lossy, but so is everything else
			l.lossChecks.fail(r.host.Rand, lossCheckGap, maxLossyRetry, now)
			l.suspicion = trusted
		case works && l.number != 0 && s.answered > 0:
			r.mover.unsteer(l, s.reason(l), now)
			r.furnisher.restart()
		default:
			stuck = true
		}
	}
	// One witness is enough, as the lanes are likely to have shared a path.
	if i := slices.IndexFunc(bad, func(t *target) bool { return t.got == 0 && !t.current() }); i >= 0 {
		r.pairs.fell(bad[i].pair, s, now)
		r.peer.share.Found(now)
	}
	if s.answered > 0 && !r.demand.heavy() && !r.peer.overloaded(now) {
		r.warn(bad, now)
	}
	if r.search.hurry(now); stuck {
		r.retryLater(s, works, now)
	} else {
		r.retry = backoff{}
	}
}

func (r *repair) claim(l *lane) int {
	if l.number == 0 {
		return 2
	}
	load := r.demand.load(l)
	return min(1, load.Bulk+load.Chatty)
}

// heard reports whether anything on l's pair got through during s, a probe or data.
func (s *survey) heard(l *lane) bool {
	return l.reportedAt > s.probes[0].left ||
		slices.ContainsFunc(s.targets, func(t *target) bool { return t.lane == l && t.got > 0 })
}

// deafPort reports whether many pairs to one port of the peer were probed and none answered, while some other did.
// A scant survey cannot rule that out.
func (s *survey) deafPort(remote netip.AddrPort) bool {
	tried := 0
	for _, t := range s.targets {
		if t.pair.path.Addr != remote {
			continue
		}
		if t.got > 0 {
			return false
		}
		if t.lane == nil {
			tried++
		}
	}
	return (tried >= deafPairs || s.scant) && s.answered > 0
}

// onlySmallAnswered reports whether some probe got through, but none of full size on any pair.
func (s *survey) onlySmallAnswered() bool {
	return s.answered > 0 && !slices.ContainsFunc(s.targets, func(t *target) bool { return t.size > 0 && t.got > 0 })
}

// reason says why l must leave a pair that failed in s.
func (s *survey) reason(l *lane) reason {
	switch {
	case s.heard(l):
		return reasonLossy
	case s.deafPort(l.pair.path.Addr):
		return reasonDeaf
	}
	return reasonDead
}

func (r *repair) replace(l *lane, why reason, to *pair, now mono.Time) {
	if now.Sub(l.movedAt) > 4*maxLossyRetry {
		l.lossChecks.tries = 0
	}
	l.lossChecks.fail(r.host.Rand, lossCheckGap/4, maxLossyRetry, now)
	l.pair.failed = now
	r.mover.steer(l, to, why, now)
}

// retryLater follows a repair that left some lane on a pair that does not work.
func (r *repair) retryLater(s *survey, othersWork bool, now mono.Time) {
	r.putOff(now)
	small := slices.IndexFunc(s.targets, func(t *target) bool { return t.size == 0 && t.got > 0 })
	switch {
	case s.onlySmallAnswered() || small >= 0 && r.retry.tries > 1 && len(r.pairs.clean(s)) == 0:
		r.sizer.narrow(s.targets[small].pair, now)
	case s.answered == 0 && !othersWork && r.peer.overload(now) < overloadMeasured && (r.demand.heavy() || r.silent > 1):
		r.host.Suspect(r.peer.tunnel, now)
	}
	if r.peer.removed {
		return
	}
	spoke := r.peer.tunnel.Activity().DataSpoke
	for _, l := range r.lanes.suspects() {
		if now.Sub(max(spoke, l.doubted)) > giveUp {
			l.acquit(now) // the next packet will raise it again
		}
	}
}
