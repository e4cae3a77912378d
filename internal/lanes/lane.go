package lanes

import (
	"iter"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// fullLoss is the loss at which a lane is taken to be pushing against a limit.
const fullLoss = 0.002

// lane is the sending direction of a lane.
type lane struct {
	*plane.Lane
	number  int
	attempt uint32 // of the handshake that made it
	pair    *pair  // nil while it has none
	movedAt mono.Time

	health
	sampled        mono.Time
	traffic        plane.Traffic // at sampled
	txRate, rxRate float64       // bit/s
	reported       uint64        // datagrams received, at the last report
	received       wire.Progress // at the last beat

	trial trial
	rest  backoff // spaces out the moves that need no trial
	// behind is as in place.Lane.
	behind time.Duration
}

// full reports whether the lane's path is queueing or dropping.
func (l *lane) full() bool { return l.pair.queued() || l.loss > fullLoss }

// laneList is a link's lanes by number, from the base.
type laneList []*lane

// paired yields the lanes that have a pair.
func (ls laneList) paired() iter.Seq2[int, *lane] {
	return func(yield func(int, *lane) bool) {
		for i, l := range ls {
			if l.pair != nil && !yield(i, l) {
				return
			}
		}
	}
}

func (ls laneList) where(keep func(*lane) bool) (found laneList) {
	for _, l := range ls {
		if keep(l) {
			found = append(found, l)
		}
	}
	return found
}

func (ls laneList) bare() laneList { return ls.where(func(l *lane) bool { return l.pair == nil }) }

func (ls laneList) suspects() laneList {
	return ls.where(func(l *lane) bool { return l.pair != nil && l.suspicion != trusted })
}

func (ls laneList) uses(path plane.Path) bool {
	return slices.ContainsFunc(ls, func(l *lane) bool { return l.pair != nil && l.pair.path == path })
}

func (ls laneList) progress() (all []wire.Progress) {
	for _, l := range ls {
		if progress, ok := l.Received(); ok {
			all = append(all, progress)
		}
	}
	return all
}
