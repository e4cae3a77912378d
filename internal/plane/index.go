package plane

import (
	"errors"
	"math/bits"
	"sync/atomic"

	"laneway/internal/wire"
)

// ErrIndexInUse reports a local index that is zero or names another session.
var ErrIndexInUse = errors.New("local index is in use")

// minBucketBits gives an indexTable its smallest size.
const minBucketBits = 4

// indexTable finds a session by its local index. It has one writer, and readers take no lock:
// an entry that is unlinked still leads to the rest of its chain, and a resize copies every entry.
type indexTable[T any] struct {
	// buckets is nil, or a power of two long. It has from one to eight for each entry.
	buckets atomic.Pointer[chains[T]]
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

func (t *indexTable[T]) get(i wire.Index) *T {
	if buckets := t.buckets.Load(); buckets != nil {
		for e := buckets.of(i).Load(); e != nil; e = e.next.Load() {
			if e.index == i {
				return e.value
			}
		}
	}
	return nil
}

func (t *indexTable[T]) free(i wire.Index) bool { return i != 0 && t.get(i) == nil }

func (t *indexTable[T]) put(i wire.Index, v *T) error {
	if !t.free(i) {
		return ErrIndexInUse
	}
	t.entries++
	t.fit().add(i, v)
	return nil
}

func (t *indexTable[T]) remove(i wire.Index, v *T) {
	for link := t.fit().of(i); link.Load() != nil; link = &link.Load().next {
		if e := link.Load(); e.value == v {
			link.Store(e.next.Load())
			t.entries--
			return
		}
	}
}

// fit returns the buckets, after a resize if they no longer suit the number of entries.
func (t *indexTable[T]) fit() chains[T] {
	size := 1 << max(bits.Len(uint(t.entries)), minBucketBits)
	if old := t.buckets.Load(); old != nil && size <= len(*old) && len(*old) <= 4*size {
		return *old
	}
	buckets := make(chains[T], size)
	t.eachEntry(buckets.add)
	t.buckets.Store(&buckets)
	return buckets
}

func (t *indexTable[T]) eachEntry(visit func(wire.Index, *T)) {
	if buckets := t.buckets.Load(); buckets != nil {
		for i := range *buckets {
			for e := (*buckets)[i].Load(); e != nil; e = e.next.Load() {
				visit(e.index, e.value)
			}
		}
	}
}

func (t *indexTable[T]) each(visit func(*T)) { t.eachEntry(func(_ wire.Index, v *T) { visit(v) }) }

// IndexFree reports whether a tunnel or lane may take i.
func (p *Plane) IndexFree(i wire.Index) bool { return p.sessions.free(i) }

// LaneIndex makes a free index from random bits. Successive ones are steered to
// successive receiving sockets, so that lanes share a core neither with each
// other nor with the light flows on t's base.
func (t *Tunnel) LaneIndex(random func() uint32) wire.Index {
	p, n := t.plane, uint32(t.plane.cfg.Receivers)
	if p.spread++; n > 2 && p.spread%n == uint32(t.base.local)%n {
		p.spread++
	}
	for {
		i := wire.Index(random()%(1<<32-1-n)/n*n + p.spread%n)
		if p.IndexFree(i) {
			return i
		}
	}
}
