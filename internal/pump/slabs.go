package pump

import (
	"sync"
	"weak"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A slab has at least three whole huge pages, wherever it begins.
	slabSize  = 4 * hugePage
	cacheLine = 64
)

// slabs cuts buffers from huge pages. A stream keeps each read until it is acknowledged, so a fast host reads into
// megabytes of buffers in turn, and with small pages a fifth of the time of a read is misses in the TLB.
// The collector frees a slab with the last of its buffers.
type slabs struct {
	mu     sync.Mutex
	latest weak.Pointer[[slabSize]byte]
	used   int
}

func (s *slabs) cut(size int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	slab := s.latest.Value()
	if slab == nil || s.used+size > slabSize {
		slab = new([slabSize]byte)
		s.latest, s.used = weak.Make(slab), 0
		for at := 0; at < slabSize; at += hugePage {
			slab[at] = 1 // the kernel collapses no range that is wholly absent
		}
		// MADV_HUGEPAGE would have a worker's page fault wait for the kernel to compact memory. A failure leaves small pages.
		go unix.Madvise(slab[:], unix.MADV_COLLAPSE) //nolint:errcheck // it only tunes
	}
	start := s.used
	s.used += (size + cacheLine - 1) &^ (cacheLine - 1)
	return slab[start : start+size : start+size]
}
