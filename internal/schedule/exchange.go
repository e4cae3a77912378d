package schedule

import (
	"laneway/internal/mono"
	"laneway/internal/path"
)

// rateOn returns what a lane would carry alone on another path, if it kept as much in flight as it does now (Little's law).
func (m *model) rateOn(lane int, c *candidate) float64 {
	roundTrip := func(c *candidate) float64 { return float64(m.rtt + c.base() - m.nearest) }
	from := m.on[lane]
	return min(m.lanes[lane].Goodput*(roundTrip(from)+float64(from.wait()))/roundTrip(c), m.capacity(c))
}

// unproved returns the paths of some moves that have not just passed anything of full size. A transfer that a narrow path has stalled also has a small window.
func unproved(moves []Move, now mono.Time) (paths []*path.Path) {
	for _, move := range moves {
		if now.Sub(move.To.Validated) > 2*move.To.RTT.PTO() {
			paths = append(paths, move.To)
		}
	}
	return paths
}

// exchange returns the moves by which two of some lanes change places, if that gains. A small window cannot fill
// a long path, while a large one on a short path only makes a queue.
func (m *model) exchange(lanes []int) (moves []Move) {
	gain := price
	for _, small := range lanes {
		for _, large := range lanes {
			long, short := m.on[small], m.on[large]
			if m.limited(small) || !m.limited(large) || long.samples == 0 || long.MayHaveFailed(m.now) || short.MayHaveFailed(m.now) || long.LosingLong() || short.LosingLong() {
				continue
			}
			if g := (m.rateOn(small, short) + m.rateOn(large, long)) / (m.lanes[small].Goodput + m.lanes[large].Goodput); g > gain {
				moves, gain = []Move{{small, short.Path, Exchanged}, {large, long.Path, Exchanged}}, g
			}
		}
	}
	return moves
}
