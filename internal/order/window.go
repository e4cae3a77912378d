// Package order keeps the first two promises at a receiver: a Window admits
// each datagram once, a Sequencer undoes a path's own reordering, and the Guard
// delivers each flow's packets in the order they were stamped.
package order

// WindowSize is how far behind the highest sequence number a Window still
// tells a fresh datagram from a copy.
const WindowSize = (windowWords - 1) * 64

const windowWords = 128

// Freshness is a Window's verdict.
type Freshness uint8

// Only a Fresh datagram may be used.
const (
	Fresh Freshness = iota
	Duplicate
	TooOld
)

// Window is a replay window: a ring of bits, as in RFC 6479. Its zero value has
// seen nothing. The caller serialises its use.
type Window struct {
	highest uint64
	ring    [windowWords]uint64
}

// Accept records seq, which must belong to an authenticated datagram.
func (w *Window) Accept(seq uint64) Freshness {
	word := seq / 64
	if seq > w.highest {
		top := w.highest / 64
		for i := range min(word-top, windowWords) {
			w.ring[(top+1+i)%windowWords] = 0
		}
		w.highest = seq
	} else if w.highest-seq >= WindowSize {
		return TooOld
	}
	slot, bit := &w.ring[word%windowWords], uint64(1)<<(seq%64)
	if *slot&bit != 0 {
		return Duplicate
	}
	*slot |= bit
	return Fresh
}

// Highest returns the highest sequence number accepted.
func (w *Window) Highest() uint64 { return w.highest }
