package gcm

import "unsafe"

// HeaderLen is the least length of an Op's header, all of which is authenticated. The
// last 8 of those bytes, after 4 of zero, are the nonce.
const HeaderLen = 16

const tagLen = 16

// Batcher is a cipher that takes many datagrams in one call, in the order given.
type Batcher interface {
	SealAll(ops []Op)
	OpenAll(ops []Op)
}

// Op is one datagram of a batch, laid out as the C side's struct op. It does not keep
// its buffers alive: they must be on the heap, and used again after the batch has run.
type Op struct {
	// With over four fields the compiler would build an Op on the stack, and copying that stalls on its stores.
	datagram, body uintptr
	lengths        uint64 // the header's, above the body's
	authentic      uint64
}

// SealOp fills the rest of a datagram that has its header, with body and a tag.
func SealOp(datagram, body []byte) Op {
	_ = datagram[:len(datagram)+len(body)+tagLen] // which C would not check
	return newOp(datagram, body)
}

// OpenOp fills body, which is as long as the datagram's. If the datagram is forged, body is left with junk.
func OpenOp(datagram, body []byte) Op {
	return newOp(datagram[:len(datagram)-len(body)-tagLen], body)
}

func newOp(header, body []byte) Op {
	return Op{datagram: address(header), body: address(body), lengths: uint64(len(header))<<32 | uint64(len(body))}
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// Authentic reports whether OpenAll accepted the datagram.
func (op *Op) Authentic() bool { return op.authentic != 0 }
