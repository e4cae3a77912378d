package repair

import (
	"slices"
	"sort"

	"laneway/internal/wire"
)

// ranges is a set of numbers, in ascending order. No range is empty, and no two touch.
type ranges []wire.Range

// after returns the index of the first range that ends above n.
func (s ranges) after(n uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To > n })
}

// run reports whether the set has from, and up to where, below to, the same holds.
func (s ranges) run(from, to uint64) (end uint64, has bool) {
	switch i := s.after(from); {
	case i == len(s):
		return to, false
	case s[i].From > from:
		return min(to, s[i].From), false
	default:
		return min(to, s[i].To), true
	}
}

func (s *ranges) add(from, to uint64) {
	set := *s
	if last := len(set) - 1; last >= 0 && set[last].To == from {
		set[last].To = to
		return
	}
	i := set.after(max(from, 1) - 1)
	j := i
	for ; j < len(set) && set[j].From <= to; j++ {
		from, to = min(from, set[j].From), max(to, set[j].To)
	}
	*s = slices.Replace(set, i, j, wire.Range{From: from, To: to})
}

func (s *ranges) remove(from, to uint64) {
	set := *s
	i := set.after(from)
	j := i
	for j < len(set) && set[j].From < to {
		j++
	}
	if i == j {
		return
	}
	left := make(ranges, 0, 2)
	if set[i].From < from {
		left = append(left, wire.Range{From: set[i].From, To: from})
	}
	if set[j-1].To > to {
		left = append(left, wire.Range{From: to, To: set[j-1].To})
	}
	*s = slices.Replace(set, i, j, left...)
}

// skip returns the run that follows the set's n lowest numbers. If it has no more, the run is empty, and short is how many it lacks.
func (s ranges) skip(n uint64) (run wire.Range, short uint64) {
	for _, r := range s {
		if n < r.To-r.From {
			return wire.Range{From: r.From + n, To: r.To}, 0
		}
		n -= r.To - r.From
	}
	return wire.Range{}, n
}
