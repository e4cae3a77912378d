package tail

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

const (
	// Life outlasts the slowest failover. An older datagram would teach TCP a long round trip.
	Life = 2500 * time.Millisecond
	// maxTails bounds a peer's tails. The oldest makes room, if need be one that has copies to come.
	maxTails = 32
)

// Store holds the last sealed datagram of each post-idle flow to one peer, for a tail-loss probe. Such a flow
// would wait seconds to repeat what was lost, so a failover or a full queue has its tail sent
// again, and TCP's answer to that brings the rest. The bytes are the same, so the peer's
// replay window admits only one copy, and nothing of the flow has followed, so order holds.
//
// Its zero value is ready, and any thread may use it.
type Store[L comparable] struct {
	mu   sync.Mutex
	kept []Tail[L] // oldest first, and one for each flow at most
	// copyDebt is the bytes of copies of retries that data has yet to pay for.
	copyDebt int
	// unanswered has the PortBit of each such tail, so that other inbound packets need no lock.
	unanswered atomic.Uint64
	// urgent says that some tail is, so that other batches need no lock.
	urgent atomic.Bool
}

// Tail is a flow's last TCP segment, as it was sealed.
type Tail[L comparable] struct {
	Leg      L
	Datagram []byte
	// Stride, unless 0, says that the segment crossed in pieces: datagrams of that length.
	Stride int
	ECN    uint8 // or the receiver would take it that the path had cleared the field

	flow packet.Flow
	seq  uint64 // of its last datagram
	// plan is Replaced again once something of its connection has come, or a copy would be refused.
	plan Plan
	// maybeLost says that its path dropped data, or was left in trouble, while it was on its way.
	maybeLost    bool
	copies       int // toward Nebula
	sent, copied mono.Time
}

func (k *Tail[L]) unanswered() bool { return k.plan != Replaced }

// urgent reports whether k has copies left that cannot wait for a test.
func (k *Tail[L]) urgent() bool { return k.plan == Retry && k.copies < retryCopies }

// Note is a flow's new tail, as a place in a batch. Of one that is Dropped only the Flow counts.
type Note struct {
	Flow       packet.Flow
	Plan       Plan
	Seq        uint64
	Start, End int
	// Stride and ECN are as in Tail.
	Stride int
	ECN    uint8
}

// Batch is Count datagrams that a leg has sealed, with sequence numbers from First on.
type Batch[L comparable] struct {
	Leg   L
	First uint64
	Count int
	Data  []byte
	Notes []Note
}

// Keep takes the tails of a batch that has left for a Laneway peer. Its order guard refuses
// an older tail that has followed the batch, so its lanes need not share the lock while they send.
func (s *Store[L]) Keep(b *Batch[L], now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepAll(b, now)
}

func (s *Store[L]) keepAll(b *Batch[L], now mono.Time) {
	for i := range b.Notes {
		n := &b.Notes[i]
		room := s.makeRoom(n)
		if n.Plan.Keeps() {
			s.kept = append(s.kept, Tail[L]{
				Leg: b.Leg, Datagram: append(room, b.Data[n.Start:n.End]...), Stride: n.Stride, ECN: n.ECN,
				flow: n.Flow, seq: n.Seq, plan: n.Plan, sent: now,
			})
		}
	}
}

// makeRoom removes the tail that n takes the place of, if any, and returns its memory.
func (s *Store[L]) makeRoom(n *Note) []byte {
	i := len(s.kept) - 1
	for i >= 0 && s.kept[i].flow != n.Flow {
		i--
	}
	if i < 0 && len(s.kept) == maxTails && n.Plan.Keeps() {
		i = max(0, slices.IndexFunc(s.kept, func(k Tail[L]) bool { return !k.urgent() && !k.maybeLost }))
	}
	if i < 0 {
		return nil
	}
	room := s.kept[i].Datagram[:0]
	s.kept = slices.Delete(s.kept, i, i+1)
	return room
}

// Sweep forgets the tails that have outlived Life.
func (s *Store[L]) Sweep(now mono.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(k Tail[L]) bool { return now.Sub(k.sent) > Life })
	if len(s.kept) == 0 {
		s.kept = nil
	}
	s.publish()
}

// Heard takes the flow of an inbound packet, which answers the tail of its reverse.
func (s *Store[L]) Heard(f *packet.Flow) {
	if s.unanswered.Load()&f.PortBit() != 0 {
		s.answer(f.Reverse())
	}
}

func (s *Store[L]) answer(f packet.Flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.kept {
		if k := &s.kept[i]; k.flow == f {
			k.plan = Replaced
		}
	}
	s.publish()
}

// publish brings the atomics up to date. The caller holds the lock.
func (s *Store[L]) publish() {
	bits, urgent := uint64(0), false
	for i := range s.kept {
		if k := &s.kept[i]; k.unanswered() {
			bits |= k.flow.PortBit()
			urgent = urgent || k.urgent()
		}
	}
	s.unanswered.Store(bits)
	s.urgent.Store(urgent)
}
