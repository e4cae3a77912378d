package repair

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"laneway/internal/offload"
)

// Buffers come in powers of two, from 1<<minBufferBits. The largest has room for any read from the device.
const (
	minBufferBits, maxBufferBits = 8, 16
	maxBuffer                    = offload.HeaderLen + offload.MaxPacket
)

// Buffer is pooled memory that several threads may be reading.
type Buffer struct {
	Bytes []byte
	users atomic.Int32
}

var buffers [maxBufferBits + 1]sync.Pool

func bufferBits(size int) int {
	return min(max(bits.Len(uint(size-1)), minBufferBits), maxBufferBits)
}

// NewBuffer returns at least size bytes, up to maxBuffer, with one user.
func NewBuffer(size int) *Buffer {
	return NewBufferFrom(size, func(size int) []byte { return make([]byte, size) })
}

// NewBufferFrom is NewBuffer with a source of memory, for when none is in the pool.
func NewBufferFrom(size int, allocate func(size int) []byte) *Buffer {
	class := bufferBits(size)
	b, ok := buffers[class].Get().(*Buffer)
	if !ok {
		if size = 1 << class; class == maxBufferBits {
			size = maxBuffer
		}
		b = &Buffer{Bytes: allocate(size)}
	}
	b.users.Store(1)
	return b
}

// Release ends one use.
func (b *Buffer) Release() {
	if b.users.Add(-1) == 0 {
		buffers[bufferBits(len(b.Bytes))].Put(b)
	}
}
