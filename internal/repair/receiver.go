package repair

import (
	"sync"

	"laneway/internal/mono"
)

// maxStreams bounds a Receiver. Beyond it a stream is forgotten for each new one.
const maxStreams = 1 << 13

// StreamID names a stream among all that a peer has sent. Rank is as in order.Stamp.
type StreamID struct{ Rank, Generation uint64 }

func (a StreamID) before(b StreamID) bool {
	return a.Rank < b.Rank || a.Rank == b.Rank && a.Generation < b.Generation
}

// Receiver is the streams that come from one peer. Any goroutine may use it, but none that has a Reassembly locked.
type Receiver struct {
	Share Share

	mu      sync.Mutex
	streams map[StreamID]*Reassembly
	// floor is the highest stream that has been forgotten. None up to it may begin, or its bytes could be delivered again.
	floor  StreamID
	closed bool
}

// Find returns a stream, or nil if it is refused. One that began on another tunnel may not begin here:
// the peer's last Receiver, and its floor, may have ended with that tunnel.
func (r *Receiver) Find(id StreamID, mayBegin bool, now mono.Time) *Reassembly {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.streams[id]
	if s == nil {
		if r.closed || !mayBegin || !r.floor.before(id) {
			return nil
		}
		if len(r.streams) >= maxStreams {
			r.evict()
		}
		s = r.add(id)
	}
	s.seen = now
	return s
}

func (r *Receiver) add(id StreamID) *Reassembly {
	if r.streams == nil {
		r.streams = map[StreamID]*Reassembly{}
	}
	s := &Reassembly{share: &r.Share}
	if s.pay() {
		r.streams[id] = s
	} else {
		s.End()
	}
	return s
}

// evict forgets the longest silent of a few streams.
func (r *Receiver) evict() {
	const sample = 16
	var victim StreamID
	oldest, n := mono.Never, 0
	for id, s := range r.streams {
		if s.seen < oldest {
			victim, oldest = id, s.seen
		}
		if n++; n == sample {
			break
		}
	}
	r.forget(victim)
}

func (r *Receiver) forget(id StreamID) {
	s := r.streams[id]
	s.Lock()
	defer s.Unlock()
	s.End()
	if delete(r.streams, id); r.floor.before(id) {
		r.floor = id
	}
	if len(r.streams) == 0 {
		r.streams = nil
	}
}

// Sweep forgets the streams that have long been silent.
func (r *Receiver) Sweep(now mono.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, s := range r.streams {
		if now.Sub(s.seen) > memory {
			r.forget(id)
		}
	}
}

// Close forgets every stream, and refuses new ones.
func (r *Receiver) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for id := range r.streams {
		r.forget(id)
	}
}
