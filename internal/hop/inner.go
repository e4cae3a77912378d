package hop

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A relay cannot open what it passes on, but the headers are in clear. They show enough of a Nebula's own tunnel for the relay to name it,
// and to keep two calls from crossing.

// callTime is when an unanswered message 1 counts as a new call.
const callTime = 5 * time.Second

// innerOrigin is what an entry's frames show of how their sender came by its tunnel.
type innerOrigin uint32

const (
	originUnknown innerOrigin = iota
	// originCalling: it has sent a message 1, and no other tunnel's datagram since.
	originCalling
	// originCalled: the tunnel came of that call.
	originCalled
)

// innerTunnel is one direction of a relayed pair's own tunnel.
type innerTunnel struct {
	index  atomic.Uint32
	origin atomic.Uint32
	data   mono.Instant
	// called is when a message 1 was first passed on, or 0 once it has been answered.
	called mono.Instant
	// yield is what YieldCalls was given.
	yield atomic.Int64
}

// Inner is what the frames that came through an entry and were passed on have shown.
type Inner struct {
	// Index is that of the last sealed datagram, or 0.
	Index wire.Index
	// Called says that the sender began that tunnel.
	Called bool
	// Data is when the last data came, or 0.
	Data mono.Time
}

// Inner is for a forwarder's entry with a Nebula at either end.
func (e *Entry[T]) Inner() Inner {
	i := &e.inner
	return Inner{Index: wire.Index(i.index.Load()), Called: innerOrigin(i.origin.Load()) == originCalled, Data: i.data.Get()}
}

// SetInner is for an entry that takes another's place, or whose tunnel has ended.
func (e *Entry[T]) SetInner(to Inner) {
	origin := originUnknown
	if to.Called {
		origin = originCalled
	}
	e.inner.index.Store(uint32(to.Index))
	e.inner.origin.Store(uint32(origin))
	e.inner.data.Set(to.Data)
}

// YieldCalls has e drop a message 1 while one in the opposite direction is unanswered, and younger than wait. Its sender will repeat it.
func (e *Entry[T]) YieldCalls(wait time.Duration) { e.inner.yield.Store(int64(wait)) }

// Passes takes a datagram that came through e, and reports whether it is to be passed on through onward.
func (e *Entry[T]) Passes(framed []byte, onward *Entry[T], now mono.Time) bool {
	i, back := &e.inner, &onward.inner
	h, err := wire.ParseHeader(framed)
	switch {
	case err != nil:
	case h.Type == wire.TypeHandshake && h.Counter == 1:
		return i.passesCall(back, now)
	case h.Type == wire.TypeHandshake:
		i.origin.Store(uint32(originUnknown))
		back.called.Set(0)
	default:
		if h.Type == wire.TypeData {
			i.data.Touch(now)
		}
		if i.index.Load() != uint32(h.Index) {
			i.index.Store(uint32(h.Index))
			if !i.origin.CompareAndSwap(uint32(originCalling), uint32(originCalled)) {
				i.origin.Store(uint32(originUnknown))
			}
		}
	}
	return true
}

// passesCall notes its own call before it looks for the other, so that two threads cannot both pass theirs.
func (i *innerTunnel) passesCall(back *innerTunnel, now mono.Time) bool {
	before := i.called.Get()
	if before == 0 || now.Sub(before) >= callTime {
		i.called.Set(now)
	}
	if other, wait := back.called.Get(), time.Duration(i.yield.Load()); wait > 0 && other != 0 && now.Sub(other) < wait {
		i.called.Set(before)
		return false
	}
	i.origin.Store(uint32(originCalling))
	return true
}
