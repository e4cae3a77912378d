// Package ecn carries congestion marks from a lane's datagrams to the packets inside them (RFC 6040), and notes what the path has done to the field.
package ecn

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// maxQueuedMarking is how long a run of marks is believed if none is known to be forged. The sender judges them long
// before, by its path's delay, and stops using ECN. A path that marks every datagram goes on all the same.
const maxQueuedMarking = 30 * time.Second

// Receiver is what the path has done to the ECN fields of one lane's datagrams. Any thread may use it.
type Receiver struct {
	// These are as in wire.Progress.
	marked, intact, latest atomic.Uint32
	// markedSince is when the present run of marks began. It is 0 after an unmarked datagram.
	markedSince mono.Instant
}

// Forgery says whether some path of a tunnel has marked a datagram that was not ECN-capable.
type Forgery struct{ seen atomic.Bool }

// NoteControl takes the field of a control message, which never is.
func (f *Forgery) NoteControl(outer uint8) {
	if outer == packet.CE {
		f.seen.Store(true)
	}
}

// maxMarking returns how long a run of marks is believed. A path that forges them goes on when the sender has stopped using ECN.
func (f *Forgery) maxMarking() time.Duration {
	if f.seen.Load() {
		return wire.MaxMarking
	}
	return maxQueuedMarking
}

// Decapsulate takes the two fields of so many datagrams, and returns what the inner one must become: CE, or 0 for no change.
//
// The sender made the outer field a copy of the inner one, or Not-ECT, and a router may only turn ECT into CE. So
// where RFC 6040, 4.2 drops a packet or passes on ECT(1), a middlebox is at fault, and the packet is delivered as it was sent.
func (r *Receiver) Decapsulate(outer, inner uint8, datagrams int, forgery *Forgery, now mono.Time) (field uint8) {
	if outer != packet.CE && r.markedSince.Get() != 0 {
		r.markedSince.Set(0)
	}
	change := wire.ECNIntact
	switch {
	case inner == packet.NotECT:
		if outer == packet.CE {
			r.markedSince.Set(now.Add(-maxQueuedMarking))
		}
		return 0
	case inner == packet.CE: // one that was marked before it entered says nothing of this path
		return 0
	case outer == inner:
		r.intact.Add(uint32(datagrams))
	case outer == packet.NotECT:
		change = wire.ECNBleached
	case outer != packet.CE:
		change = wire.ECNRemarked
	default:
		change = wire.ECNMarked
		r.markedSince.CompareAndSwap(0, now)
		if now.Sub(r.markedSince.Get()) < forgery.maxMarking() {
			field = packet.CE
			r.marked.Add(uint32(datagrams))
		}
	}
	if r.latest.Load() != uint32(change) {
		r.latest.Store(uint32(change))
	}
	return field
}

// NewLeg forgets the latest change, which another path made.
func (r *Receiver) NewLeg() { r.latest.Store(uint32(wire.ECNIntact)) }

// Report fills in its part of p.
func (r *Receiver) Report(p *wire.Progress) {
	p.Marked, p.Intact, p.Latest = uint16(r.marked.Load()), uint16(r.intact.Load()), wire.ECNChange(r.latest.Load())
}
