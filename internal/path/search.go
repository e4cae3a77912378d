package path

import (
	"time"

	"laneway/internal/mono"
)

// Search times the rounds of probes that look for a path that works. Width and timeout double together,
// so a silent peer is sent a constant rate, and then far less. Its zero value has not begun.
type Search struct {
	// Began is when the first round left, and Last when the latest did.
	Began, Last mono.Time
	Rounds      int
}

// Round is what to send now.
type Round struct {
	// Others is how many paths to probe, beside OwnProbes on each that is Unsure.
	Others   int
	Priority Priority
	// Overdue says that a few dead paths do not explain it: the peer may be gone or elsewhere, or all paths narrow.
	Overdue bool
}

// Step returns a round if one is due.
func (s *Search) Step(pto time.Duration, now mono.Time) (Round, bool) {
	if now < s.Due(pto) {
		return Round{}, false
	}
	if s.Rounds == 0 {
		s.Began = now
	}
	others := firstRoundWidth << s.Rounds
	if s.Exhausted() {
		others = firstRoundWidth << (narrowRounds - 1)
	}
	s.Last, s.Rounds = now, s.Rounds+1
	return Round{Others: others, Priority: s.Priority(), Overdue: s.Rounds > narrowRounds}, true
}

// Due returns when the next round is, by what is now known of the peer's timeout.
func (s *Search) Due(pto time.Duration) mono.Time {
	if s.Rounds == 0 {
		return 0
	}
	return s.Last.Add(roundGap(s.Rounds-1, pto))
}

// Priority returns that of the latest round.
func (s *Search) Priority() Priority {
	if s.Rounds <= narrowRounds {
		return Failover
	}
	return Handshake
}

// Exhausted reports whether the wide rounds are over.
func (s *Search) Exhausted() bool { return s.Rounds >= wideRounds }

func roundGap(round int, pto time.Duration) time.Duration {
	return max(pto, firstRoundGap<<min(round, wideRounds-1))
}

// WorstFailover returns the longest time from a path's death until its data takes another, if some round
// up to the one given, counted from 0, probes a path that works. The terms are: seeing that data is
// outstanding, its timeout, the rounds that fail, the answer to the last, and validation at full size.
func WorstFailover(pto time.Duration, round int) time.Duration {
	worst := ReportInterval + pto + (pto + MaxAckDelay) + pto
	for failed := range round {
		worst += roundGap(failed, pto)
	}
	return worst
}
