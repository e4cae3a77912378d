package main

import (
	"time"
	"unsafe"

	"laneway/internal/mono"
)

// bufferMargin is how much longer than the skew a gap is waited at. The buffer is
// told the skew, which flatters it: a real one would have to measure it.
const bufferMargin = 10 * time.Millisecond

// reorderBuffer puts one counter's datagrams back in order. It is a ring, since
// order.Sequencer's sorted list suits only the few that a single path displaces.
type reorderBuffer struct {
	patience time.Duration
	ring     []arrival // by counter; read is 0 in an empty slot
	next     uint64
	// highs holds each datagram that was the highest when it came: any gap below it is at least as old.
	highs      []high
	held, peak int
}

type high struct {
	counter uint64
	at      mono.Time
}

func newReorderBuffer(patience time.Duration) *reorderBuffer {
	return &reorderBuffer{patience: patience, ring: make([]arrival, 2*wideWindow)}
}

// add keeps a copy of a, or reports that its place was given up.
func (b *reorderBuffer) add(a *arrival, deliver func(*arrival)) bool {
	if a.counter < b.next {
		return false
	}
	for a.counter-b.next >= uint64(len(b.ring)) {
		b.step(deliver)
	}
	*b.slot(a.counter) = *a
	b.held++
	b.peak = max(b.peak, b.held)
	if n := len(b.highs); n == 0 || a.counter > b.highs[n-1].counter {
		b.highs = append(b.highs, high{a.counter, a.read})
	}
	return true
}

// release delivers what is in turn, and passes the gaps that have been waited at long enough.
func (b *reorderBuffer) release(now mono.Time, deliver func(*arrival)) {
	for b.held > 0 {
		for b.highs[0].counter < b.next {
			b.highs = b.highs[1:]
		}
		if b.slot(b.next).read == 0 && now.Sub(b.highs[0].at) < b.patience {
			return
		}
		b.step(deliver)
	}
}

func (b *reorderBuffer) step(deliver func(*arrival)) {
	if a := b.slot(b.next); a.read != 0 {
		deliver(a)
		a.read = 0
		b.held--
	}
	b.next++
}

func (b *reorderBuffer) slot(counter uint64) *arrival { return &b.ring[counter%uint64(len(b.ring))] }

// memory counts the most slots ever in use, not the whole ring.
func (b *reorderBuffer) memory() int { return b.peak * int(unsafe.Sizeof(arrival{})) }
