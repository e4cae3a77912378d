package schedule

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// vetting is a fresh probation for the path that a Careful lane wants. A proof's probes all leave at one instant, which a path
// that flaps passes in any good spell, and its last probation may be from before it began to. One path is vetted at a time.
type vetting struct {
	*candidate
	// until is when it should have been passed.
	began, until mono.Time
}

// stands reports whether the path is still free, has lost nothing, and was vetted lately enough.
func (v *vetting) stands(now mono.Time) bool {
	return v.candidate != nil && !v.InUse && v.Stable(now) && now.Sub(v.began) < path.ProofLife
}

func (v *vetting) underWay(now mono.Time) bool { return v.stands(now) && v.clean < probation }

// vetted returns the move that a lane may make now in place of its best, if any. It begins to vet the best's path, if that is what is missing.
func (s *Scheduler) vetted(m *model, best Move, ready []*candidate, turn bool) (Move, bool) {
	v := &s.vetting
	switch {
	case !m.lanes[best.Lane].Careful:
		return best, true
	case v.underWay(m.now):
		return Move{}, false
	case v.stands(m.now) && slices.Contains(ready, v.candidate):
		if move, ok := s.bestMove(m, []int{best.Lane}, []*candidate{v.candidate}, turn); ok {
			return move, true
		}
	}
	*v = vetting{s.byPath[best.To], m.now, m.now.Add(probation*path.MaxAckDelay + best.To.RTT.Smoothed)}
	v.clean = 0
	return Move{}, false
}
