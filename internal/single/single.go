// Package single is the data path's state for a Nebula peer, which has a single path and a single socket, and keeps no order itself.
// A Pacer spaces out what such a peer is sent, and keeps that in order across a move. An Intake limits what it may deliver.
//
// The type parameter S is the data path's sending half of a session. This package only hands it back.
package single

import (
	"laneway/internal/mono"
	"laneway/internal/seal"
	"laneway/internal/shape"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

const (
	// Window is how many counters a forced move skips. Nebula 1.12's replay window is 8,192, and
	// a proposed one grows to this by default. Nebula counts the skip as loss. See journal/stock-order.md.
	Window = 1 << 16
	// FirstWindow is that of Nebula 1.11.1 and older.
	FirstWindow = 1024
)

// Batch is Count sealed datagrams for one path.
type Batch[S any] struct {
	Session S
	// Tunnel is the serial of Session's tunnel, and is never 0.
	Tunnel uint64
	Path   underlay.Path
	Count  int
	Sealed *seal.Batch
}

func (b *Batch[S]) cost() float64 { return shape.Cost(b.Count, len(b.Sealed.Data)) }

func (b *Batch[S]) isFrame() bool { return wire.Subtype(b.Sealed.Data[1]) == wire.SubtypeRelayFrame }

// IsData reports whether sealed datagrams begin with Nebula's data, or with a relay frame.
func IsData(sealed []byte) bool { return len(sealed) > 0 && wire.Type(sealed[0]&0x0f) == wire.TypeData }

// Sink is one thread's way out. It is called with the Pacer locked, which keeps the order.
type Sink[S any] interface {
	// Emit sends a batch now, and keeps nothing of it.
	Emit(b Batch[S], now mono.Time)
	// HoldsFrames reports whether a path takes a relay entry that is keeping its frames back.
	HoldsFrames(path underlay.Path, now mono.Time) bool
}

// Verdict is what is left for the caller to do.
type Verdict struct {
	// Late and NoRoom count the datagrams that were dropped.
	Late, NoRoom int
	// Due is when Pacers.Expire must be called, or mono.Never.
	Due mono.Time
}
