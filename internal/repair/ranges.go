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

// trim removes the numbers below n.
func (s *ranges) trim(n uint64) {
	if *s = slices.Delete(*s, 0, s.after(n)); len(*s) > 0 {
		(*s)[0].From = max((*s)[0].From, n)
	}
}
