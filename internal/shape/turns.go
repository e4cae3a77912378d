package shape

import (
	"slices"
	"sort"
)

// turns is start-time fair queueing (Goyal, Vin and Cheng, 1996). Members that have something
// to send get equal numbers of bytes, and one that has had less than its share goes next.
type turns[M any] struct {
	// clock is the start of the turn in progress, in bytes that each member has had.
	clock   int64
	waiting []turn[M] // by start
}

type turn[M any] struct {
	member M
	start  int64
}

// add lists a member whose last turn ended at the given reading of the clock.
func (t *turns[M]) add(member M, ended int64) {
	start := max(ended, t.clock-1) // ahead of those that tie with the turn in progress
	at := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].start > start })
	t.waiting = slices.Insert(t.waiting, at, turn[M]{member, start})
}

// next removes the member whose turn has come. The turn ends as many bytes after its start as the member sends.
func (t *turns[M]) next() (member M, start int64) {
	first := t.waiting[0]
	t.waiting[0] = turn[M]{}
	t.waiting, t.clock = t.waiting[1:], max(t.clock, first.start)
	return first.member, t.clock
}
