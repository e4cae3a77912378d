package plane

import (
	"errors"
	"slices"
	"sync/atomic"

	"laneway/internal/wire"
)

// ErrIndexInUse reports a local index that is zero or names another session.
var ErrIndexInUse = errors.New("local index is in use")

// indexBuckets keeps a bucket short with the 10,000 sessions of a full fleet. It
// is prime, as lane indexes are chosen by their remainder.
const indexBuckets = 1021

// indexTable finds a session by its local index. Readers take no lock: each
// bucket is copied when its one writer changes it.
type indexTable[T any] struct {
	buckets [indexBuckets]atomic.Pointer[[]indexed[T]]
}

type indexed[T any] struct {
	index wire.Index
	value *T
}

func (t *indexTable[T]) bucket(i wire.Index) []indexed[T] {
	if b := t.buckets[i%indexBuckets].Load(); b != nil {
		return *b
	}
	return nil
}

func (t *indexTable[T]) get(i wire.Index) *T {
	for _, e := range t.bucket(i) {
		if e.index == i {
			return e.value
		}
	}
	return nil
}

func (t *indexTable[T]) free(i wire.Index) bool { return i != 0 && t.get(i) == nil }

func (t *indexTable[T]) put(i wire.Index, v *T) error {
	if !t.free(i) {
		return ErrIndexInUse
	}
	b := append(slices.Clip(t.bucket(i)), indexed[T]{i, v})
	t.buckets[i%indexBuckets].Store(&b)
	return nil
}

func (t *indexTable[T]) remove(i wire.Index, v *T) {
	b := slices.DeleteFunc(slices.Clone(t.bucket(i)), func(e indexed[T]) bool { return e.value == v })
	if len(b) == 0 {
		t.buckets[i%indexBuckets].Store(nil)
		return
	}
	t.buckets[i%indexBuckets].Store(&b)
}

func (t *indexTable[T]) each(visit func(*T)) {
	for i := range wire.Index(indexBuckets) {
		for _, e := range t.bucket(i) {
			visit(e.value)
		}
	}
}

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
