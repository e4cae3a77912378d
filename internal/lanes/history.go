package lanes

import (
	"slices"

	"laneway/internal/mono"
)

// maxMoves bounds a History.
const maxMoves = 16

// Move is a lane's change of path.
type Move struct {
	At               mono.Time
	Lane             int
	From, To, Reason string
}

// History is a peer's latest moves, oldest first. A busy tunnel makes many by choice, and those do not push out the rare fault.
type History []*Move

// Add makes room by dropping the oldest move of the commonest reason.
func (h *History) Add(m Move) {
	for len(*h) >= maxMoves {
		counts, most := map[string]int{}, 0
		for _, old := range *h {
			counts[old.Reason]++
			most = max(most, counts[old.Reason])
		}
		i := slices.IndexFunc(*h, func(old *Move) bool { return counts[old.Reason] == most })
		*h = slices.Delete(*h, i, i+1)
	}
	*h = append(*h, &m)
}

// Moves returns a copy.
func (h History) Moves() (moves []Move) {
	for _, m := range h {
		moves = append(moves, *m)
	}
	return moves
}
