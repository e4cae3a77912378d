package repair

import (
	"errors"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// The reasons for which Find returns no stream.
var (
	ErrRefused = errors.New("stream may have been forgotten")
	ErrNoRoom  = errors.New("no room in the peer's share of memory")
)

// StreamID names a stream among all that a peer has sent. Rank is as in order.Stamp.
type StreamID struct{ Rank, Generation uint64 }

func (a StreamID) before(b StreamID) bool {
	return a.Rank < b.Rank || a.Rank == b.Rank && a.Generation < b.Generation
}

// Receiver is the streams that come from one peer. Any goroutine may use it, but none that has a Reassembly locked.
// Its Share bounds them. None gives way to another, since its sender may yet go on with it.
type Receiver struct {
	Share Share

	mu      sync.Mutex
	streams map[StreamID]*Reassembly
	// floor is the highest stream that has been forgotten. None up to it may begin, or its bytes could be delivered again.
	floor  StreamID
	closed bool
	// count is that of streams, for a thread that has one locked.
	count atomic.Int32
}

// Find returns a stream. One that began on another tunnel may not begin here:
// the peer's last Receiver, and its floor, may have ended with that tunnel.
func (r *Receiver) Find(id StreamID, mayBegin bool, now mono.Time) (*Reassembly, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.streams[id]
	if s == nil {
		if r.closed || !mayBegin || !r.floor.before(id) {
			return nil, ErrRefused
		}
		if s = r.add(id); s == nil {
			return nil, ErrNoRoom
		}
	}
	s.seen = now
	return s, nil
}

// Len counts the streams. It takes no lock.
func (r *Receiver) Len() int { return int(r.count.Load()) }

// Mark gives a stream the marker that ends it, and reports whether that is due already. If not, TakeMarker will return it.
// A marker for an unknown stream is dropped, as it cannot tell whether that may begin here.
func (r *Receiver) Mark(id StreamID, m wire.Marker) bool {
	r.mu.Lock()
	s := r.streams[id]
	r.mu.Unlock()
	if s == nil {
		return false
	}
	s.Lock()
	defer s.Unlock()
	s.marker = &m
	return s.TakeMarker() != nil
}

// add returns nil if there is no room.
func (r *Receiver) add(id StreamID) *Reassembly {
	if !r.Share.take(reassemblySize) {
		return nil
	}
	if r.streams == nil {
		r.streams = map[StreamID]*Reassembly{}
	}
	s := &Reassembly{share: &r.Share}
	r.streams[id] = s
	r.count.Add(1)
	return s
}

func (r *Receiver) raiseFloor(id StreamID) {
	if r.floor.before(id) {
		r.floor = id
	}
}

func (r *Receiver) forget(id StreamID) {
	s := r.streams[id]
	s.Lock()
	defer s.Unlock()
	s.End()
	r.Share.give(reassemblySize)
	r.raiseFloor(id)
	r.count.Add(-1)
	if delete(r.streams, id); len(r.streams) == 0 {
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
