package repair

import "slices"

// A wait of 4 ms may end a TCP's slow start (HyStart), and CUBIC then takes seconds to fill a long path. One turn of another
// stream can be as long. So young streams go first, as new flows do in FQ-CoDel. See journal/many-files.md.

// young reports whether s has sent less than a window, so that a TCP in slow start cannot yet fill l.
func (l *Leg) young(s *Stream) bool { return s.end < uint64(l.Window.Window()) }

// favours reports whether a stream goes ahead of others. Young ones get no more than a window ahead, so a succession of them starves none.
// Trains have their own rule, in passes.
func (l *Leg) favours(sub *subflow) bool {
	return l.pacing != byTrains && l.turns.len() > 1 && l.young(sub.stream) && l.favoured < l.Window.Window() && !l.outweighed(sub.stream)
}

func (l *Leg) chargeFavour(burst *Burst) {
	if l.turns.len() > 1 && l.young(burst.Stream) {
		l.favoured = min(l.favoured, l.Window.Window()) + burst.Size
	} else {
		l.favoured = max(l.favoured-burst.Size, 0)
	}
}

// promote moves the last of the turns to a place.
func (l *Leg) promote(to int) {
	turns := l.turns.all()
	last := turns[len(turns)-1]
	copy(turns[to+1:], turns[to:])
	turns[to], l.served = last, 0
}

// requeue ends the turn of a stream that may have more to send. If it is young, it waits only for others that are.
func (l *Leg) requeue() {
	sub := l.endTurn()
	if l.turns.push(sub); l.favours(sub) {
		l.promote(slices.IndexFunc(l.turns.all(), func(other *subflow) bool { return other == sub || !l.young(other.stream) }))
	}
}
