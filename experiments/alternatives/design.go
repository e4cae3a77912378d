package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"laneway/internal/order"
)

// design is one way to carry a tunnel over several paths.
type design struct {
	name string
	// window is the size of the one session's replay window. If it is 0, each path has a session.
	window uint64
	// eachPacket takes the counter and the window's lock for each datagram, as
	// Nebula does, rather than once for a batch.
	eachPacket bool
	// spray sends each datagram on the next path. Otherwise a flow keeps to one.
	spray bool
	// resequence undoes the spraying at the receiver.
	resequence bool
}

// wideWindow is the power of two above the 80,000 datagrams that 40 ms hold at 2 Mpps.
const wideWindow = 1 << 17

var designs = []design{
	{name: "lanes"},
	{name: "shared-1024", window: 1024, eachPacket: true},
	{name: "shared-8192", window: 8192, eachPacket: true},
	{name: "shared-wide", window: wideWindow, eachPacket: true},
	{name: "shared-wide-batched", window: wideWindow},
	{name: "spray", window: wideWindow, spray: true},
	{name: "spray-buffered", window: wideWindow, spray: true, resequence: true},
}

// session is a key with both of its ends.
type session struct {
	aead cipher.AEAD
	next atomic.Uint64
	_    [64]byte // the two ends would be on different hosts, so must not share a cache line

	mu     sync.Mutex
	window interface{ Accept(uint64) order.Freshness }
	buffer *reorderBuffer // nil unless the design resequences
	memory int            // of the window
}

// sessions returns each path's session.
func (d design) sessions(skew time.Duration) (all [paths]*session, err error) {
	for i := range all {
		if i > 0 && d.window > 0 {
			all[i] = all[0]
			continue
		}
		s := &session{window: new(order.Window), memory: int(unsafe.Sizeof(order.Window{}))}
		if d.window > 0 {
			w := newWindow(d.window)
			s.window, s.memory = w, 8*len(w.ring)
		}
		if d.resequence {
			s.buffer = newReorderBuffer(skew + bufferMargin)
		}
		if s.aead, err = newAEAD(); err != nil {
			return all, err
		}
		all[i] = s
	}
	return all, nil
}

func newAEAD() (cipher.AEAD, error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // never fails
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

type nonce [12]byte

func (n *nonce) of(counter uint64) []byte {
	binary.BigEndian.PutUint64(n[4:], counter)
	return n[:]
}

// window is order.Window with a size chosen at run time.
type window struct {
	size, highest uint64
	ring          []uint64
}

func newWindow(size uint64) *window { return &window{size: size, ring: make([]uint64, size/64+1)} }

func (w *window) Accept(seq uint64) order.Freshness {
	words := uint64(len(w.ring))
	if seq > w.highest {
		top := w.highest / 64
		for i := range min(seq/64-top, words) {
			w.ring[(top+1+i)%words] = 0
		}
		w.highest = seq
	} else if w.highest-seq >= w.size {
		return order.TooOld
	}
	slot, bit := &w.ring[seq/64%words], uint64(1)<<(seq%64)
	if *slot&bit != 0 {
		return order.Duplicate
	}
	*slot |= bit
	return order.Fresh
}
