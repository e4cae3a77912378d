package compat

import (
	"time"

	"laneway/internal/path"
)

// WorstFailover returns the longest time from the death of a busy tunnel's path, which had no queue, until its
// data takes another, if some round of the search up to the one given, counted from 0, finds one that works. The
// terms are: the wait for a test, the patience, the rounds that fail, the answer to the last, and one batch of a trial.
func WorstFailover(pto time.Duration, round int) time.Duration {
	return max(maxInterval, pto) + silenceLimit(pto) + path.SearchTime(pto, round) + pto + 32*time.Millisecond + pto
}

// Paths returns how many it has a record of.
func (w *Monitor) Paths() int { return len(w.prober.paths) }
