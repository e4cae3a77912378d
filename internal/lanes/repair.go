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

// repair is a link's progress in replacing pairs that failed their check.
type repair struct {
	retry backoff
	// silent counts the repairs in a row to which nothing at all came back.
	silent int
	// deafSince is when one port of the peer was first the only thing not to answer.
	deafSince mono.Time
}

func (k *link) suspects() []*lane {
	var found []*lane
	for _, l := range k.lanes {
		if l.pair != nil && l.suspicion != trusted {
			found = append(found, l)
		}
	}
	return found
}

// mend tests suspect lanes, and returns when it is next due. A cheap check of
// their own pairs comes first; only if that fails are other pairs probed.
func (k *link) mend(now mono.Time) mono.Time {
	// A replaced tunnel only drains. Its peer has often restarted, and then no pair
	// answers: when a whole site has, searching for one would starve the new tunnels.
	if !k.tunnel.Primary() {
		return mono.Never
	}
	if k.running(checking) || k.running(repairing) || k.running(sizing) {
		return mono.Never
	}
	suspects := k.suspects()
	switch {
	case len(suspects) == 0:
		k.repair = repair{}
		k.widen(now)
	case k.repair.retry.tries == 0:
		s := &survey{purpose: checking, waves: 2, gap: checkGap, patience: checkPatience + k.surgeDelay(now), hush: k.hush, then: k.checked}
		for _, l := range suspects {
			copies := 1
			if l.suspicion == lossy {
				copies = lossyProbes / s.waves
			}
			s.add(l.pair, l, k.probeSize(), copies)
		}
		k.start(s, now)
	case now >= k.repair.retry.at:
		k.startRepair(suspects, now)
	default:
		return k.repair.retry.at
	}
	return mono.Never
}

// sound reports whether a lane's pair answered well enough.
func (t *target) sound() bool {
	if t.sent >= lossyProbes {
		return t.sent-t.got < lossyLosses
	}
	return t.got > 0
}

// failed acquits the lanes that a survey has cleared, and returns the targets of the rest.
func (k *link) failed(s *survey, now mono.Time) []*target {
	var bad []*target
	for _, t := range s.targets {
		switch {
		case !t.current() || t.lane.suspicion == trusted || t.size == 0:
		case t.lane.suspicion == lossy && t.sent < lossyProbes && t.got > 0: // it needs the longer test
		case t.sound():
			if t.lane.suspicion == stalled && t.lane.waiting != 0 {
				k.alarm(now) // data was lost, so the path may have only just come back
			}
			t.lane.acquit(now)
		default:
			bad = append(bad, t)
		}
	}
	return bad
}

func (k *link) checked(s *survey, now mono.Time) {
	bad := k.failed(s, now)
	if len(bad) == 0 {
		return
	}
	if !k.silent(now) && k.heavy() {
		k.warn(bad, now)
	}
	k.startRepair(k.suspects(), now)
}

// warn puts the other lanes under watch, since they may be on the same path as
// those that have failed, and the flows of these may go to them.
func (k *link) warn(bad []*target, now mono.Time) {
	k.alarm(now)
	if !slices.ContainsFunc(bad, func(t *target) bool { return t.got == 0 }) {
		return
	}
	for _, l := range k.lanes {
		if l.pair != nil && !k.delivering(l, now) {
			l.doubt(unproven, now)
		}
	}
}

func (k *link) startRepair(suspects []*lane, now mono.Time) {
	if k.repair.silent > 0 { // one answer is enough to start from
		suspects = suspects[:1]
	}
	e := k.effort(suspects, now)
	s := &survey{purpose: repairing, waves: e.waves, gap: checkGap, patience: repairPatience, urgent: e.urgent, then: k.repaired}
	if anyLossy(suspects) {
		s.waves = 4 // so that a lossy candidate shows
	}
	if k.repair.deafSince != 0 {
		e.candidates = max(e.candidates, 2*deafPairs)
	}
	s.scant = e.candidates < deafPairs+len(suspects)
	size := k.probeSize()
	// Small probes tell a narrow or crowded path from a dead one. They go first, as the rest may fill a queue.
	for _, l := range suspects {
		s.add(l.pair, l, 0, 1)
	}
	for _, l := range suspects {
		copies := e.copies
		if l.suspicion == lossy {
			copies = lossyProbes / s.waves
		}
		s.add(l.pair, l, size, copies)
	}
	// A lane that works shows whether the peer is answering probes at all.
	if i := slices.IndexFunc(k.lanes, func(l *lane) bool { return k.working(l, now) }); i >= 0 {
		s.add(k.lanes[i].pair, k.lanes[i], size, 1)
	}
	if !inUse(k.lanes, k.home) {
		s.add(k.pairs.get(k.home), nil, size, 1) // which also shows the peer our address
	}
	copies := 1
	// The base may carry so little that a second lossy pair would take seconds to show.
	if base := k.lanes[0]; base.suspicion == lossy && k.load(base).Bulk == 0 && k.repair.retry.tries == 0 && !k.frugal(now) {
		copies = baseProbes / s.waves
	}
	s.addCandidates(k.candidates(e.candidates), size, copies)
	k.start(s, now)
}

func (k *link) working(l *lane, now mono.Time) bool {
	return l.pair != nil && l.suspicion == trusted && k.delivering(l, now)
}

func (k *link) repaired(s *survey, now mono.Time) {
	if s.answered > 0 {
		k.repair.silent = 0
	} else {
		k.repair.silent++
		k.share.Silent(now)
	}
	bad, found := k.failed(s, now), k.clean(s)
	if len(bad) == 0 {
		k.repair.retry = backoff{}
		return
	}
	if s.onlySmallAnswered() {
		// Neither a queue nor another lane's reports can excuse this, and no move would help.
		k.stuck(s, true, now)
		return
	}
	if slices.ContainsFunc(bad, func(t *target) bool { return s.deafPort(t.pair.path.Addr) }) {
		if k.repair.deafSince = cmp.Or(k.repair.deafSince, now); now.Sub(k.repair.deafSince) < deafPatience {
			k.repair.retry.fail(k.m.opts.Rand, firstRepairRetry, deafPatience/4, now)
			return
		}
	}
	k.judgePool(s, now)
	// The base is served first, then the lanes with flows.
	slices.SortStableFunc(bad, func(a, b *target) int { return k.claim(b.lane) - k.claim(a.lane) })
	works := len(found) > 0 || slices.ContainsFunc(k.lanes, func(l *lane) bool { return k.working(l, now) })
	stuck := false
	for _, t := range bad {
		l := t.lane
		spare := slices.IndexFunc(found, func(c *target) bool { return c.pair.path != k.home || l.number == 0 })
		switch {
		case spare >= 0:
			k.replace(l, s.reason(l), found[spare].pair, now)
			found = slices.Delete(found, spare, spare+1)
		case t.got > 0 || s.heard(l) && l.pair.queued(): // lossy, but so is everything else
			l.lossChecks.fail(k.m.opts.Rand, lossCheckGap, maxLossyRetry, now)
			l.suspicion = trusted
		case works && l.number != 0 && s.answered > 0:
			k.unsteer(l, s.reason(l), now)
		default:
			stuck = true
		}
	}
	// One witness is enough, as the lanes are likely to have shared a path.
	if i := slices.IndexFunc(bad, func(t *target) bool { return t.got == 0 && !t.current() }); i >= 0 {
		k.pairs.fell(bad[i].pair, s, now)
		k.share.Found(now)
	}
	if s.answered > 0 && !k.heavy() && !k.frugal(now) {
		k.warn(bad, now)
	}
	if k.search.hurry(now); stuck {
		k.stuck(s, works, now)
	} else {
		k.repair.retry = backoff{}
	}
}

func (k *link) claim(l *lane) int {
	if l.number == 0 {
		return 2
	}
	load := k.load(l)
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

func (k *link) replace(l *lane, why reason, to *pair, now mono.Time) {
	if now.Sub(l.movedAt) > 4*maxLossyRetry {
		l.lossChecks.tries = 0
	}
	l.lossChecks.fail(k.m.opts.Rand, lossCheckGap/4, maxLossyRetry, now)
	l.pair.failed = now
	k.steer(l, to, why, now)
}

// stuck follows a repair that left some lane on a pair that does not work.
func (k *link) stuck(s *survey, othersWork bool, now mono.Time) {
	k.putOffRepair(now)
	small := slices.IndexFunc(s.targets, func(t *target) bool { return t.size == 0 && t.got > 0 })
	switch {
	case s.onlySmallAnswered() || small >= 0 && k.repair.retry.tries > 1 && len(k.clean(s)) == 0:
		k.narrow(s.targets[small].pair, now)
	case s.answered == 0 && !othersWork && !k.lagging(now) && (k.heavy() || k.repair.silent > 1):
		k.m.opts.Suspect(k.tunnel, now)
	}
	if k.removed {
		return
	}
	spoke := k.tunnel.Activity().DataSpoke
	for _, l := range k.suspects() {
		if now.Sub(max(spoke, l.doubted)) > giveUp {
			l.acquit(now) // the next packet will raise it again
		}
	}
}
