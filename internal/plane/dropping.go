package plane

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

const (
	// droppingAfter is how long all of a peer's data must have been dropped before that is more than a few stragglers.
	droppingAfter = 2 * time.Second
	// droppingGap is the longest silence within such a spell. TCP's retries soon come further apart than a second.
	droppingGap = 10 * time.Second
)

// dropSpell follows a peer whose data is authentic, and so proves it alive, but is not delivered.
// What a firewall rule refuses counts as delivered, since that is meant.
type dropSpell struct {
	since, last mono.Instant // since is zero if the latest data was delivered
	why         atomic.Uint32
}

func (s *dropSpell) end() {
	if s.since.Get() != 0 {
		s.since.Set(0)
	}
}

// dropData counts n of the peer's packets as dropped.
func (t *Tunnel) dropData(why Drop, n int, now mono.Time) {
	t.plane.drop(why, n)
	t.peer.dropping.note(why, now)
}

func (s *dropSpell) note(why Drop, now mono.Time) {
	if why == DropInNoRule {
		s.end()
		return
	}
	if s.since.Get() == 0 || now.Sub(s.last.Get()) > droppingGap {
		s.since.Set(now)
	}
	s.last.Touch(now)
	s.why.Store(uint32(why))
}

// Dropping reports whether all the data that the peer has lately sent was dropped here, and the latest reason.
func (t *Tunnel) Dropping(now mono.Time) (Drop, bool) {
	s := &t.peer.dropping
	since, last := s.since.Get(), s.last.Get()
	return Drop(s.why.Load()), since != 0 && last.Sub(since) >= droppingAfter && now.Sub(last) <= droppingGap
}
