package plane

import (
	"sync/atomic"

	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A relay cannot open what it passes on, but the headers are in clear. They show enough of a Nebula's own tunnel for the relay to name it.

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
	data   instant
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
func (r *Relay) Inner() Inner {
	i := &r.inner
	return Inner{Index: wire.Index(i.index.Load()), Called: innerOrigin(i.origin.Load()) == originCalled, Data: i.data.get()}
}

// SetInner is for an entry that takes another's place, or whose tunnel has ended.
func (r *Relay) SetInner(to Inner) {
	origin := originUnknown
	if to.Called {
		origin = originCalled
	}
	r.inner.index.Store(uint32(to.Index))
	r.inner.origin.Store(uint32(origin))
	r.inner.data.Store(int64(to.Data))
}

// SaveInner returns what InheritInner needs in another process.
func (r *Relay) SaveInner(now mono.Time) handover.Inner {
	inner := r.Inner()
	return handover.Inner{Index: uint32(inner.Index), Called: inner.Called, DataAge: r.inner.data.age(now)}
}

// InheritInner takes what SaveInner returned.
func (r *Relay) InheritInner(saved handover.Inner, now mono.Time) {
	if saved.Index != 0 {
		r.SetInner(Inner{Index: wire.Index(saved.Index), Called: saved.Called})
		r.inner.data.inherit(saved.DataAge, now)
	}
}

// note takes a datagram that is to be passed on.
func (i *innerTunnel) note(framed []byte, now mono.Time) {
	h, err := wire.ParseHeader(framed)
	switch {
	case err != nil:
	case h.Type == wire.TypeHandshake && h.Counter == 1:
		i.origin.Store(uint32(originCalling))
	case h.Type == wire.TypeHandshake:
		i.origin.Store(uint32(originUnknown))
	default:
		if h.Type == wire.TypeData {
			i.data.touch(now)
		}
		if i.index.Load() != uint32(h.Index) {
			i.index.Store(uint32(h.Index))
			if !i.origin.CompareAndSwap(uint32(originCalling), uint32(originCalled)) {
				i.origin.Store(uint32(originUnknown))
			}
		}
	}
}
