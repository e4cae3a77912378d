package bound

import (
	"log/slog"
	"sync"
	"time"

	"laneway/internal/mono"
)

// memory is how long a table is shown as full after its last overflow, and the gap between its log lines.
const memory = time.Minute

// State is what a Reporter knows of one table.
type State struct {
	Table     Table
	Overflows uint64
	// Full says that the table has overflowed in the last minute.
	Full bool

	fullUntil, quietUntil mono.Time
}

// Reporter adds up the Counts of one host. Any goroutine may use it.
type Reporter struct {
	log    *slog.Logger
	counts []*Counts

	mu     sync.Mutex
	states [numTables]State
}

// NewReporter returns a Reporter over counts.
func NewReporter(log *slog.Logger, counts ...*Counts) *Reporter {
	return &Reporter{log: log, counts: counts}
}

// Check logs the tables that have overflowed since the last call, and returns the state of all.
func (w *Reporter) Check(now mono.Time) [numTables]State {
	w.mu.Lock()
	defer w.mu.Unlock()
	for t := range numTables {
		s, total := &w.states[t], uint64(0)
		for _, c := range w.counts {
			total += c.Of(t)
		}
		if total > s.Overflows {
			s.fullUntil = now.Add(memory)
			if now >= s.quietUntil {
				s.quietUntil = now.Add(memory)
				w.log.Warn("A table is full", "table", t.String(), "effect", t.Effect(), "overflows", total)
			}
		}
		s.Table, s.Overflows, s.Full = t, total, now < s.fullUntil
	}
	return w.states
}
