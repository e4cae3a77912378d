package schedule

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// vetting is a fresh probation for the path that a Careful lane wants. A proof's probes all leave at one instant, which a path
// that flaps passes in any good spell, and its last probation may be from before it began to. The lane's own path is probed
// meanwhile, as one train cannot tell a queue from a host's stall. One path is vetted at a time.
type vetting struct {
	*candidate
	// from is the lane's own path, and worse the evidence that it is worth leaving.
	from  *candidate
	worse evidence
	// until is when it should have been passed.
	began, until mono.Time
}

// stands reports whether the path is still free, has lost nothing, and was vetted lately enough.
func (v *vetting) stands(now mono.Time) bool {
	return v.candidate != nil && !v.InUse && v.Stable(now) && now.Sub(v.began) < path.ProofLife
}

func (v *vetting) underWay(now mono.Time) bool { return v.stands(now) && v.clean < probation }

// paths returns those to probe for it.
func (v *vetting) paths(now mono.Time) []*path.Path {
	if !v.underWay(now) {
		return nil
	}
	return []*path.Path{v.from.Path, v.Path}
}

// passed reports whether the lane on a path may take the vetted one.
func (v *vetting) passed(from *candidate, now mono.Time) bool {
	return v.stands(now) && !v.underWay(now) && v.from == from && v.worse.lasts()
}

// begin vets a path for the lane on another, unless it is busy.
func (v *vetting) begin(from, to *candidate, now mono.Time) {
	if !v.underWay(now) {
		*v = vetting{to, from, evidence{looked: now}, now, now.Add(probation*path.MaxAckDelay + to.RTT.Smoothed)}
		v.clean = 0
	}
}

// forget ends it if it is of a path that is no longer a candidate.
func (v *vetting) forget(c *candidate) {
	if v.candidate == c || v.from == c {
		*v = vetting{}
	}
}

// compare takes one look at whether the lane's own path is the worse.
func (v *vetting) compare(m *model, stale mono.Time) {
	if lane := slices.Index(m.on, v.from); lane >= 0 && v.underWay(m.now) {
		slower := lane == 0 && v.from.Delay.Latest > v.Delay.Latest+path.Granularity/2
		v.worse.note(slower || m.suffers(lane, stale), path.ReportInterval, m.now)
	}
}

// vetted returns the move that a lane may make now in place of its best, if any. It begins to vet the best's path, if that is what is missing.
func (s *Scheduler) vetted(m *model, best Move, ready []*candidate, turn bool) (Move, bool) {
	if !m.lanes[best.Lane].Careful {
		return best, true
	}
	v, from := &s.vetting, m.on[best.Lane]
	if v.passed(from, m.now) && slices.Contains(ready, v.candidate) {
		if move, ok := s.bestMove(m, []int{best.Lane}, []*candidate{v.candidate}, turn); ok {
			return move, true
		}
	}
	if v.from == from || !v.passed(v.from, m.now) || m.now > v.until { // or another lane has yet to take what it waited for
		v.begin(from, s.byPath[best.To], m.now)
	}
	return Move{}, false
}

// vettedForBase is vetted for the base, which wants the quickest of some paths.
func (s *Scheduler) vettedForBase(m *model, spare []*candidate) *candidate {
	v, best := &s.baseVetting, s.quickest(m, spare)
	if best == nil || !m.lanes[0].Careful {
		return best
	}
	if v.passed(m.on[0], m.now) && slices.Contains(spare, v.candidate) && s.quickest(m, []*candidate{v.candidate}) != nil {
		return v.candidate
	}
	v.begin(m.on[0], best, m.now)
	return nil
}
