// Package order keeps the first two promises at a receiver: a Window admits
// each datagram once, a Sequencer undoes a path's own reordering, and the Guard
// delivers each flow's packets in the order they were stamped.
package order

// WindowSize is how far behind the highest sequence number a Window still
// tells a fresh datagram from a copy.
const WindowSize = (windowWords - 1) * 64

const (
	windowWords, shortWords = 128, 2
	allSeen                 = ^uint64(0)
)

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
	// The ring is short for as long as all below that has been seen, as on most of a server's many sessions.
	short [shortWords]uint64
	long  *[windowWords]uint64
}

// Accept records seq, which must belong to an authenticated datagram.
func (w *Window) Accept(seq uint64) Freshness {
	word, top := seq/64, w.highest/64
	switch {
	case seq > w.highest:
		if word > top {
			w.advance(top, word)
		}
		w.highest = seq
	case w.highest-seq >= WindowSize:
		return TooOld
	case w.long == nil && top-word >= shortWords:
		return Duplicate
	}
	slot, bit := w.slot(word), uint64(1)<<(seq%64)
	if *slot&bit != 0 {
		return Duplicate
	}
	*slot |= bit
	return Fresh
}

// extend records the n sequence numbers after the highest.
func (w *Window) extend(n uint64) {
	for last := w.highest + n; w.highest < last; {
		first := w.highest + 1
		w.Accept(min(first|63, last))
		*w.slot(first / 64) |= (1<<(w.highest-first) - 1) << (first % 64)
	}
}

func (w *Window) slot(word uint64) *uint64 {
	if w.long == nil {
		return &w.short[word%shortWords]
	}
	return &w.long[word%windowWords]
}

// advance clears the words after top, up to next.
func (w *Window) advance(top, next uint64) {
	if w.long == nil && (next > top+1 || next >= shortWords && *w.slot(next) != allSeen) {
		w.lengthen()
	}
	for i := range min(next-top, windowWords) {
		*w.slot(top + 1 + i) = 0
	}
}

func (w *Window) lengthen() {
	long := new([windowWords]uint64)
	for back := range uint64(windowWords) {
		word := w.highest/64 - back
		if long[word%windowWords] = allSeen; back < shortWords {
			long[word%windowWords] = *w.slot(word)
		}
	}
	w.long = long
}

// words returns the length of the ring.
func (w *Window) words() uint64 {
	if w.long == nil {
		return shortWords
	}
	return windowWords
}

// Highest returns the highest sequence number accepted.
func (w *Window) Highest() uint64 { return w.highest }
