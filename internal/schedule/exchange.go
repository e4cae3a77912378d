package schedule

// rateOn returns what a lane would carry alone on another path, if it kept as much in flight as it does now (Little's law).
func (m *model) rateOn(lane int, c *candidate) float64 {
	roundTrip := func(c *candidate) float64 { return float64(m.rtt + c.base() - m.nearest) }
	from := m.on[lane]
	return min(m.lanes[lane].Goodput*(roundTrip(from)+float64(from.wait()))/roundTrip(c), m.capacity(c))
}

// carries reports whether a path in use is passing data of full size. A transfer that its path has stalled also has a small window.
func (m *model) carries(c *candidate) bool {
	return !c.Unsure(m.now) && !c.LosingLong() && m.now.Sub(c.Validated) < 2*c.RTT.PTO()
}

// exchange returns the moves by which two of some lanes change places, if that gains. A small window cannot fill
// a long path, while a large one on a short path only makes a queue.
func (m *model) exchange(lanes []int) (moves []Move) {
	gain := price
	for _, small := range lanes {
		for _, large := range lanes {
			long, short := m.on[small], m.on[large]
			if m.limited(small) || !m.limited(large) || long.samples == 0 || !m.carries(long) || !m.carries(short) {
				continue
			}
			if g := (m.rateOn(small, short) + m.rateOn(large, long)) / (m.lanes[small].Goodput + m.lanes[large].Goodput); g > gain {
				moves, gain = []Move{{small, short.Path, Exchanged}, {large, long.Path, Exchanged}}, g
			}
		}
	}
	return moves
}
