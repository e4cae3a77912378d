package compat

import (
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// candidate is a path on trial.
type candidate struct {
	*path.Path
	knocks, answers int
}

// lead returns how many more of its knocks have been answered than lost.
func (c candidate) lead() int { return 2*c.answers - c.knocks }

// try compares the path in use with a few others, once one has answered, and returns when it is next due.
func (w *Watch) try(v View, now mono.Time) mono.Time {
	s := &w.search
	if now < s.next {
		return s.next
	}
	switch {
	case s.steps%batchLength != 0:
	case s.steps > 0 && w.decide(v, now):
		return now
	case s.sealed && s.steps > 0: // our tests of the path in use may have drawn the peer back
		w.do(w.prober.scout(s.trial[0].Path, now))
	case !s.sealed:
		for _, p := range w.others(v, trialPaths-len(s.trial), now) {
			if w.reachesPeer(p.Route) {
				s.trial = append(s.trial, candidate{Path: p})
			}
		}
	}
	if s.fault == path.Silent {
		w.ask(v, now)
	} else if w.losesLongKnocks() && v.Knocks {
		w.do(w.knock(v, w.current, now))
	}
	for i := 0; i < len(s.trial) && v.Knocks; i++ {
		s.trial[i].knocks++
		w.do(w.knock(v, s.trial[i].Path, now))
	}
	// An answer that was late may have waited at the peer, which must then be sent less.
	late := max(0, s.trial[0].RTT.Latest-w.timeout())
	s.next = now.Add(path.Jitter(w.rand, probeGap+late/2))
	if s.steps++; s.steps%batchLength == 0 {
		s.next = now.Add(w.timeout() + late - path.MaxAckDelay*2/3) // Nebula delays no reply on purpose
	}
	return s.next
}

// decide follows each batch, and reports whether the trial is over. A path is left only for one that
// has done better at the same time, or a peer that loses packets itself would move its tunnels for ever.
func (w *Watch) decide(v View, now mono.Time) bool {
	s := &w.search
	if s.fault == path.Narrow { // the first to answer may share its way back, which has no queue
		slices.Reverse(s.trial)
	}
	best := slices.MaxFunc(s.trial, func(a, b candidate) int { return a.lead() - b.lead() })
	last, blind := s.steps >= maxBatches*batchLength, !w.knocks(v)
	better := best.lead() >= batchLength-2 || last && best.answers > 0
	if s.fault != path.Silent && !w.losesLongKnocks() { // the path in use passes such knocks too
		better = best.answers >= max(best.knocks, 2*batchLength)
		s.trial = slices.DeleteFunc(s.trial, func(c candidate) bool { return c.answers < c.knocks && c.Path != best.Path })
	}
	switch failed := w.current.State(now) == path.Failed; {
	case w.losesLongKnocks() && w.current.Validated >= s.Began: // a full queue dropped them, for a narrow path passes none
		s.end(now)
		w.current.Reset()
	case failed && (better || blind):
		w.failback.left(w.current, s.fault, now)
		w.move(best.Path, s.fault, now)
	case s.fault == path.Silent && (last || best.answers == 0 && !blind):
		s.trial = nil
	case s.fault != path.Silent && !failed: // it has been excused, or its answers were only late
		s.fault = ""
	case s.fault != path.Silent && last:
		w.stay(now)
	default:
		return false
	}
	return true
}
