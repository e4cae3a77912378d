package hop

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// A Nebula's frames take another hop at once, and that hop's counters say nothing of what the last one still has on its way.
// The headers inside the frames do. So a relay sets an entry's first frames aside until they are the next there.

const (
	// Skew is how long to wait for the frames of an old hop, which are read from another socket.
	Skew = 10 * time.Millisecond
	// RerouteDelay is how much longer an old way may become while the peer is leaving it.
	RerouteDelay = 100 * time.Millisecond
)

// way is one direction of a pair that this host is the relay for. A peer's entries for one target share it, whichever hop they are on.
type way[T any] struct {
	target netip.Addr
	// entry has brought the latest frames, or is nil.
	entry atomic.Pointer[Entry[T]]

	mu sync.Mutex
	// from is where those came from, and index and counter are of the newest datagram that they held.
	from    underlay.Path
	index   wire.Index
	counter uint64

	entries int // belongs to the control goroutine
}

// Ways is one peer's, by target. It belongs to the control goroutine.
type Ways[T any] map[netip.Addr]*way[T]

// Join makes e the state of owner, an entry for the host beyond the relay.
func (all *Ways[T]) Join(e *Entry[T], owner T, target netip.Addr) {
	if *all == nil {
		*all = Ways[T]{}
	}
	if (*all)[target] == nil {
		(*all)[target] = &way[T]{target: target}
	}
	e.owner, e.way = owner, (*all)[target]
	e.way.entries++
}

// Leave undoes Join.
func (all *Ways[T]) Leave(e *Entry[T]) {
	e.way.entry.CompareAndSwap(e, nil)
	e.way.entries--
	if e.way.entries == 0 {
		delete(*all, e.way.target)
	}
}

// sealedHeader returns the header of a framed datagram, if that has a place in a tunnel's sequence.
func sealedHeader(framed []byte) (wire.Header, bool) {
	h, err := wire.ParseHeader(framed)
	return h, err == nil && h.Type != wire.TypeHandshake
}

// Passed takes what a Nebula's frames held, once that has been passed on. The caller has locked the hop's receiver.
func (e *Entry[T]) Passed(datagrams [][]byte) {
	w := e.way
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, framed := range datagrams {
		if h, ok := sealedHeader(framed); ok && (h.Index != w.index || h.Counter > w.counter) {
			w.from, w.index, w.counter = e.from, h.Index, h.Counter
			w.entry.Store(e)
		}
	}
}

// ChangesHop reports whether e's way has last taken another entry. It takes no lock.
func (e *Entry[T]) ChangesHop() bool {
	last := e.way.entry.Load()
	return last != nil && last != e
}

// Turn returns until when a frame may wait for earlier ones on another hop, or 0 if none is missing.
func (e *Entry[T]) Turn(f *Frame) mono.Time {
	if f.Laneway || !e.ChangesHop() {
		return 0
	}
	h, ok := sealedHeader(f.Body)
	w := e.way
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !ok || h.Index == w.index && h.Counter <= w.counter+1:
		return 0
	case h.Index != w.index && f.From == w.from: // nothing shows a gap, and only another socket could have filled it
		return f.Stamp.Add(Skew)
	}
	return f.Stamp.Add(RerouteDelay)
}

func (e *Entry[T]) overtakenOnAnotherHop(f *Frame) bool {
	if f.Laneway || !e.ChangesHop() {
		return false
	}
	h, ok := sealedHeader(f.Body)
	w := e.way
	w.mu.Lock()
	defer w.mu.Unlock()
	earlier := ok && h.Index == w.index && h.Counter < w.counter
	return earlier && f.From != w.from
}
