package repair

import (
	"sync/atomic"

	"laneway/internal/bound"
)

// MaxBytes bounds a Budget. Half of it, which one peer may have, is 20 Gbit/s for 100 ms.
const MaxBytes = 512 << 20

// Budget counts the bytes that a host keeps for one direction of all its streams.
type Budget struct {
	// Memory may lower its bound.
	Memory bound.Memory
	used   atomic.Int64
}

func (b *Budget) free() int64 { return int64(b.Memory.Limit(MaxBytes)) - b.used.Load() }

// Used returns that count.
func (b *Budget) Used() int { return int(b.used.Load()) }

// Share is one peer's part of a Budget. It may grow only while it is less than what remains free, so n peers that
// take all they can leave a part as large as each of theirs (Choudhury and Hahne's dynamic threshold).
type Share struct {
	Of   *Budget
	used atomic.Int64
	// hostWait is the smoothed wait of NoteWait, where that is most of the round trip.
	hostWait atomic.Int64
}

// Fullness returns 0 for an empty Share, and about 1 for one that can take no more.
func (s *Share) Fullness() float64 {
	used := s.used.Load()
	return 2 * float64(used) / float64(max(1, s.Of.free()+used))
}

func (s *Share) take(bytes int) bool {
	n := int64(bytes)
	if s.used.Load()+n > s.Of.free()-n {
		return false
	}
	s.used.Add(n)
	s.Of.used.Add(n)
	return true
}

func (s *Share) give(bytes int) {
	s.used.Add(-int64(bytes))
	s.Of.used.Add(-int64(bytes))
}
