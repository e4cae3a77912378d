package schedule

import (
	"time"

	"laneway/internal/mono"
)

// A lane that is on a slow path may join another on a fast one, which is fairer and leaves the slow one empty. Where rates keep
// changing, as on radio links, that path is soon fast again, and nobody is there to notice. See journal/changing-rates.md.
const (
	// A path has slumped if it holds its lanes to one part in slumpRatio of what they have had there.
	slumpRatio = 3
	// Slumps within slumpGap of each other are one event.
	slumpGap = 500 * time.Millisecond
	// Rates count as changeable for slumpMemory after an event that followed another within that time.
	slumpMemory = 10 * time.Second
)

// slumps has the times of the last two events, oldest first.
type slumps [2]mono.Time

// watch looks at the paths of the lanes that have transfers.
func (s *slumps) watch(m *model) {
	for _, i := range m.loaded {
		c := m.on[i]
		carried := m.loads[c.slot].goodput
		if c.height = max(c.height, m.lanes[i].Goodput); slumpRatio*carried >= c.height || !m.long(c.waitNow()) {
			continue
		}
		if c.height = 0; m.now.Sub(s[1]) > slumpGap {
			*s = slumps{s[1], m.now}
		}
	}
}

func (s *slumps) changeable(now mono.Time) bool {
	return s[0] != 0 && s[1].Sub(s[0]) < slumpMemory && now.Sub(s[1]) < slumpMemory
}
