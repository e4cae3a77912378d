// Package index finds a session by its local index.
package index

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"

	"laneway/internal/wire"
)

// ErrInUse reports a local index that is zero or names another session.
var ErrInUse = errors.New("local index is in use")

// minBucketBits gives a Table its smallest size.
const minBucketBits = 4

// Table finds a session by its local index. Readers take no lock:
// an entry that is unlinked still leads to the rest of its chain, and a resize copies every entry.
type Table[T any] struct {
	// buckets is nil, or a power of two long. It has from one to eight for each entry.
	buckets atomic.Pointer[chains[T]]
	// writing guards entries, and every change.
	writing sync.Mutex
	entries int
}

type chains[T any] []atomic.Pointer[indexed[T]]

type indexed[T any] struct {
	index wire.Index
	value *T
	next  atomic.Pointer[indexed[T]]
}

// of hashes by multiplication, as lane indexes are chosen by their remainder.
func (c chains[T]) of(i wire.Index) *atomic.Pointer[indexed[T]] {
	const goldenRatio = 0x9e3779b9
	return &c[uint64(uint32(i)*goldenRatio)*uint64(len(c))>>32]
}

func (c chains[T]) add(i wire.Index, v *T) {
	e, head := &indexed[T]{index: i, value: v}, c.of(i)
	e.next.Store(head.Load())
	head.Store(e)
}

// Get returns the session that i names, or nil. It may be called from any goroutine.
func (t *Table[T]) Get(i wire.Index) *T {
	if buckets := t.buckets.Load(); buckets != nil {
		for e := buckets.of(i).Load(); e != nil; e = e.next.Load() {
			if e.index == i {
				return e.value
			}
		}
	}
	return nil
}

// Free reports whether Put would accept i.
func (t *Table[T]) Free(i wire.Index) bool { return i != 0 && t.Get(i) == nil }

// Put lets i name v, or returns ErrInUse.
func (t *Table[T]) Put(i wire.Index, v *T) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	if !t.Free(i) {
		return ErrInUse
	}
	t.entries++
	t.fit().add(i, v)
	return nil
}

// Remove frees i if it names v.
func (t *Table[T]) Remove(i wire.Index, v *T) {
	t.writing.Lock()
	defer t.writing.Unlock()
	for link := t.fit().of(i); link.Load() != nil; link = &link.Load().next {
		if e := link.Load(); e.value == v {
			link.Store(e.next.Load())
			t.entries--
			return
		}
	}
}

// fit returns the buckets, after a resize if they no longer suit the number of entries.
func (t *Table[T]) fit() chains[T] {
	size := 1 << max(bits.Len(uint(t.entries)), minBucketBits)
	if old := t.buckets.Load(); old != nil && size <= len(*old) && len(*old) <= 4*size {
		return *old
	}
	buckets := make(chains[T], size)
	t.eachEntry(buckets.add)
	t.buckets.Store(&buckets)
	return buckets
}

func (t *Table[T]) eachEntry(visit func(wire.Index, *T)) {
	if buckets := t.buckets.Load(); buckets != nil {
		for i := range *buckets {
			for e := (*buckets)[i].Load(); e != nil; e = e.next.Load() {
				visit(e.index, e.value)
			}
		}
	}
}

// Each visits every session, in no particular order.
func (t *Table[T]) Each(visit func(*T)) { t.eachEntry(func(_ wire.Index, v *T) { visit(v) }) }
