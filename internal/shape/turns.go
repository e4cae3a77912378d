package shape

import (
	"slices"
	"sort"
)

// advance is how many bytes beyond its share a member with no queue may send at once. The clock
// can stand still for a whole round, in which a light flow may have several packets.
const advance = 3000

// turns is start-time fair queueing (Goyal, Vin and Cheng, 1996). Members that have something
// to send get equal numbers of bytes, and one that has had less than its share goes next.
type turns[M comparable] struct {
	// clock is the start of the turn in progress, in bytes that each member has had.
	clock   int64
	waiting []slot[M] // by start
}

type slot[M any] struct {
	member M
	start  int64
}

// add lists a member whose last turn ended at the given reading of the clock.
func (t *turns[M]) add(member M, ended int64) {
	start := max(ended, t.clock-1) // ahead of those that tie with the turn in progress
	at := sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].start > start })
	t.waiting = slices.Insert(t.waiting, at, slot[M]{member, start})
}

func (t *turns[M]) remove(member M) {
	t.waiting = slices.DeleteFunc(t.waiting, func(s slot[M]) bool { return s.member == member })
}

// bringForward gives a member that is listed the next turn.
func (t *turns[M]) bringForward(member M) {
	t.remove(member)
	t.waiting = slices.Insert(t.waiting, 0, slot[M]{member, t.clock - 1})
}

// first returns the member whose turn is next.
func (t *turns[M]) first() M { return t.waiting[0].member }

// next removes the member whose turn has come.
func (t *turns[M]) next() M {
	first := t.waiting[0]
	t.waiting[0] = slot[M]{}
	t.waiting, t.clock = t.waiting[1:], max(t.clock, first.start)
	return first.member
}

// end returns where the turn in progress ends, given where its member's last did.
func (t *turns[M]) end(last int64, sent int) int64 {
	return min(max(last, t.clock), t.clock+advance) + int64(sent)
}
