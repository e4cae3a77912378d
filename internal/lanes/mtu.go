package lanes

import (
	"time"

	"laneway/internal/mono"
)

// pathMTU finds how long a packet the paths carry by probing (RFC 8899), as ICMP and fragments may both be dropped.
type pathMTU struct {
	// full is the longest packet that the device may yield for the peer, and limit the longest that passes, or 0 for any.
	full, limit int
	searched    mono.Time

	// The round under way tries sizes step apart up to high, until due. widest is the longest of them that has been answered.
	step, high, widest int
	due                mono.Time
}

// size returns the size at which a path must be validated.
func (m *pathMTU) size() int {
	if m.limit != 0 {
		return min(m.limit, m.full)
	}
	return m.full
}

func (m *pathMTU) searching() bool { return m.step != 0 }

// stale reports whether a narrow path is due to be tried again.
func (m *pathMTU) stale(now mono.Time) bool {
	return m.limit != 0 && now.Sub(m.searched) > raiseInterval
}

// begin returns the sizes of a search's first round.
func (m *pathMTU) begin(pto time.Duration, now mono.Time) []int {
	m.searched, m.widest = now, 0
	return m.round(minMTU, m.full, pto, now)
}

func (m *pathMTU) round(low, high int, pto time.Duration, now mono.Time) (sizes []int) {
	m.step, m.high, m.due = max(1, (high-low+mtuSteps-1)/mtuSteps), high, now.Add(pto)
	for size := low; size < high+m.step; size += m.step {
		sizes = append(sizes, min(size, high))
	}
	return sizes
}

// answered takes the answer to a padded probe.
func (m *pathMTU) answered(size int, sent mono.Time) {
	if m.searching() && sent >= m.searched {
		m.widest = max(m.widest, size)
	}
}

// finish ends a round that is due. It sets the limit from what has been answered, and returns the sizes of the next round, if any.
func (m *pathMTU) finish(pto time.Duration, now mono.Time) []int {
	step := m.step
	m.step = 0
	switch {
	case m.widest >= m.full:
		m.limit = 0
	case m.widest > 0:
		if m.limit = m.widest; m.widest >= m.high { // the last round's probe of that size was lost by chance
			return m.round(m.widest, m.full, pto, now)
		} else if step > 1 {
			return m.round(m.widest, min(m.widest+step, m.full), pto, now)
		}
	}
	return nil
}
