// Package early keeps the latest data for the indexes of handshakes under way. A Nebula responder sends on a
// new tunnel straight after its reply, and that data is here before the reply has been read.
package early

import (
	"bytes"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/shape"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// MaxCost bounds a Store. After a pause, what comes while a reply is read is a socket's whole backlog.
const MaxCost = 32 << 20

// Store is for one thread at a time. Its zero value is ready.
type Store struct {
	kept []Datagram // oldest first
	cost int        // of them all
}

// Datagram is one that is still sealed.
type Datagram struct {
	Index wire.Index
	Data  []byte
	From  underlay.Path
	// Stamp is when it reached the kernel.
	Stamp mono.Time
	swept bool // a Sweep has found that no handshake awaits it
}

func (d *Datagram) cost() int { return int(shape.Cost(1, len(d.Data))) }

// Keep adds a copy of d, and returns how many of the oldest it has dropped to stay within a limit of cost.
func (s *Store) Keep(d Datagram, limit int) (dropped int) {
	for s.cost += d.cost(); s.cost > limit; dropped++ {
		s.cost -= s.kept[0].cost()
		s.kept[0] = Datagram{}
		s.kept = s.kept[1:]
	}
	d.Data = bytes.Clone(d.Data)
	s.kept = append(s.kept, d)
	return dropped
}

// Take yields those for an index, in order, and forgets them.
func (s *Store) Take(index wire.Index, yield func(Datagram)) {
	s.kept = slices.DeleteFunc(s.kept, func(d Datagram) bool {
		if d.Index == index {
			s.cost -= d.cost()
			yield(d)
		}
		return d.Index == index
	})
}

// Sweep drops what no handshake has awaited since the last one, and returns how many. A busy host may take many seconds to read a reply.
func (s *Store) Sweep(awaited func(wire.Index) bool) (dropped int) {
	var young []Datagram
	for _, d := range s.kept {
		if d.swept {
			s.cost, dropped = s.cost-d.cost(), dropped+1
			continue
		}
		d.swept = !awaited(d.Index)
		young = append(young, d)
	}
	s.kept = young
	return dropped
}
