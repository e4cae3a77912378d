package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// maxFallen is the number of bits in a fallenSet.
	maxFallen = 8
	// holdDown is how long after a fallen pair was last silent its path is still avoided.
	holdDown = 10 * time.Second
)

// fallenSet has a bit for each slot of fallen.
type fallenSet uint8

// fallen is the pairs that lanes have left for dead. A path that flaps looks
// the best of all while it is up, being empty, and nothing says which other
// pairs are on it. So a fallen pair is probed beside all candidates, as a
// witness: those that answer while it is silent are on other paths, and while
// it answers, only they are moved to by choice.
type fallen struct {
	pairs [maxFallen]*pair
	until [maxFallen]mono.Time
	// risen are those that answered when last probed.
	risen fallenSet
}

// safe reports whether p is known not to share a path with a fallen pair that has risen.
func (f *fallen) safe(p *pair) bool { return f.risen&^p.outlived == 0 }

// fell notes a pair that was silent all through s.
func (ps *pairs) fell(p *pair, s *survey, now mono.Time) {
	f, slot := &ps.fallen, 0
	for i, until := range f.until {
		if until < f.until[slot] {
			slot = i
		}
	}
	bit := fallenSet(1) << slot
	f.pairs[slot], f.until[slot], f.risen = p, now.Add(holdDown), f.risen&^bit
	for _, other := range ps.known {
		other.outlived &^= bit
	}
	s.outlived(bit)
}

// summon adds the witnesses to a survey of candidates, which come last in it.
func (f *fallen) summon(s *survey, now mono.Time) {
	size := s.targets[len(s.targets)-1].size
	for i, p := range f.pairs {
		bit := fallenSet(1) << i
		if now < f.until[i] {
			s.targets = append(s.targets, &target{pair: p, size: size, copies: 1, witness: bit})
		} else {
			f.risen &^= bit
		}
	}
}

// hear takes what the witnesses of a finished survey showed.
func (f *fallen) hear(s *survey, now mono.Time) {
	for _, t := range s.targets {
		for i, p := range f.pairs {
			switch {
			case t.witness != 1<<i || t.pair != p:
			case t.got > 0:
				f.risen |= t.witness
			case now >= s.deadline: // or else it may only be slower than the rest
				f.until[i], f.risen = now.Add(holdDown), f.risen&^t.witness
				s.outlived(t.witness)
			}
		}
	}
}

// outlived credits the pairs that answered every probe, while some fallen ones answered none.
func (s *survey) outlived(silent fallenSet) {
	for _, t := range s.targets {
		if t.got == t.sent && t.lane == nil {
			t.pair.outlived |= silent
		}
	}
}
