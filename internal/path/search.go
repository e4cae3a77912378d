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
	// lanes counts those whose own paths have had their turn.
	lanes int
	// ahead counts the later rounds whose paths have been tried early, as the round trip is long.
	ahead int
	// spared says that the latest round was kept narrow, as the peer had shown no sign of life.
	spared bool
}

// Round is what to send now.
type Round struct {
	// Others is how many paths to probe, beside OwnProbes on each that may have failed.
	Others   int
	Priority Priority
	// Overdue says that a few dead paths do not explain it: the peer may be gone or elsewhere, or all paths narrow.
	Overdue bool
}

// Breadth is how widely a search probes a peer that has shown no sign of life. It may be slow, and have hundreds of others searching too.
type Breadth uint8

// The breadths.
const (
	// Shared is for a peer that searches too. With 7 of 8 paths dead, it misses a way once in 300 searches if the peer does not.
	Shared Breadth = iota
	// Wide is for one that never does, while flows wait.
	Wide
	// Sparing is for a likely overload.
	Sparing
	// Light is for little data, and a peer that has answered nothing. With the tests, it comes to under 56 datagrams in 3 s.
	Light
	// Steady is for little data while many tunnels fail over at once, whose wide rounds would overload this host.
	Steady
)

// silentWidths has the rounds of each Breadth. The last figure repeats. On a busy host the sixth round may leave too late for the promise.
var silentWidths = [...][]int{Shared: {2, 4, 6, 10, 14, 6, 2}, Wide: {2, 4, 8, 16, 32, 64, 8}, Sparing: {2, 2, 2, 1}, Light: {2, 2, 2, 1, 6, 22, 8, 2}, Steady: {3, 3, 4, 8, 16, 8}}

// silentWidth returns Round.Others of the latest round, for a peer that has shown no sign of life on any path.
func (s *Search) silentWidth(b Breadth) int {
	return silentWidths[b][min(s.Rounds+s.ahead, len(silentWidths[b]))-1]
}

// catchUp widens the latest round of an unanswered search, to all the paths that one on a short path would try before this round's answers
// can be back. So a long round trip leaves more of the 3 s for the move, and a silent peer is tried on no more paths in all.
func (s *Search) catchUp(round Round, wide bool, trip time.Duration) Round {
	breadth := Shared
	if wide {
		breadth = Wide
	}
	if s.ahead > 0 {
		round.Others = s.silentWidth(breadth)
	}
	for s.Rounds+s.ahead < wideRounds && SearchTime(0, s.Rounds+s.ahead) <= time.Duration(s.Rounds)*trip {
		s.ahead++
		round.Others += s.silentWidth(breadth)
	}
	round.Priority = s.Priority()
	return round
}

// makeUp has the last wide round sent again, at once. Those after it are too narrow and too far apart to make up for what the peer was spared.
func (s *Search) makeUp(pto time.Duration, now mono.Time) {
	s.Rounds, s.ahead, s.spared = wideRounds-1, 0, false
	s.Last = now.Add(-roundGap(s.Rounds-1, pto))
}

// Overdue reports whether a few dead paths do not explain it.
func (s *Search) Overdue() bool { return s.Rounds > narrowRounds }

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
	return Round{Others: others, Priority: s.Priority(), Overdue: s.Overdue()}, true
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
	if s.Rounds+s.ahead <= narrowRounds {
		return Failover
	}
	return Handshake
}

// LastWideRound reports whether the latest round is that.
func (s *Search) LastWideRound() bool { return s.Rounds == wideRounds }

// Widest reports whether the latest round is that or the one before.
func (s *Search) Widest() bool { return s.Rounds == wideRounds-1 || s.LastWideRound() }

// Exhausted reports whether the wide rounds are over.
func (s *Search) Exhausted() bool { return s.Rounds >= wideRounds }

func roundGap(round int, pto time.Duration) time.Duration {
	return max(pto, firstRoundGap<<min(round, wideRounds-1))
}

// SearchTime returns how long after a search's first round another leaves, counted from 0.
func SearchTime(pto time.Duration, round int) (wait time.Duration) {
	for before := range round {
		wait += roundGap(before, pto)
	}
	return wait
}

// WorstFailover returns the longest time from a fault on a path that carries data until the data takes another, if a round
// of the search up to the one given finds a path that works, and the Budget allows. pto is the timeout of the slowest path in use.
// Where paths usually lose probes, a verdict of Silent needs up to round 2. Loss is chance, so one Lossy verdict in 50 is later.
func WorstFailover(fault Fault, pto time.Duration, round int) time.Duration {
	// Data is looked at, and the probes that test a path are sent, once in each ReportInterval.
	timeout := ReportInterval + pto
	// A timeout allows for a report's delay, and a probe is answered with next to none.
	echo := pto - MaxAckDelay + Granularity
	// The terms are: the last report of earlier data, the timeout, the rounds that fail, the answers to the last, and validation at full size.
	worst := pto + timeout + SearchTime(pto, round) + (echo + MaxAckDelay) + echo
	if fault != Silent {
		// The path answers a first search. Its test may have to wait, and then needs some probes lost, each a timeout apart at most.
		worst += pto + RetestInterval + (max(maxLongProbes, lossyExcess+1)+1)*timeout
	}
	return worst
}
