package mesh

import (
	"slices"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
)

const (
	// sweepBatch tunnels are visited in one turn. Each may cost some look-ups in the kernel's routes, at 15 µs each.
	sweepBatch = 64
	// With more than maxSweeps under way, changes come faster than they are applied, and the oldest is finished at once.
	maxSweeps = 8
)

// sweeper applies a change to every tunnel, a batch at a time, so that events and timers are served meanwhile.
// A tunnel meets the changes in the order in which they came. One that is made after a change is not visited for it.
type sweeper struct {
	table  *hostmap.Table
	next   *timer.Timer
	sweeps []sweep
}

type sweep struct {
	left  []*hostmap.Tunnel
	visit func(*hostmap.Tunnel, mono.Time)
}

// start takes the first turn at once, which on a small host is the only one.
func (s *sweeper) start(now mono.Time, visit func(*hostmap.Tunnel, mono.Time)) {
	s.sweeps = append(s.sweeps, sweep{s.table.All(), visit})
	s.turn(now)
	for len(s.sweeps) > maxSweeps {
		s.turn(now)
	}
}

func (s *sweeper) turn(now mono.Time) {
	oldest := &s.sweeps[0]
	batch := oldest.left[:min(len(oldest.left), sweepBatch)]
	for _, t := range batch {
		if t.Stage() != hostmap.Gone {
			oldest.visit(t, now)
		}
	}
	if oldest.left = oldest.left[len(batch):]; len(oldest.left) == 0 {
		s.sweeps = slices.Delete(s.sweeps, 0, 1)
	}
	if s.next.Stop(); len(s.sweeps) > 0 {
		s.next.Set(now + 1)
	}
}
