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
	out, in, header   uintptr
	length, headerLen uintptr
	authentic         uintptr
}

// SealOp fills the rest of a datagram that has its header, with body and a tag.
func SealOp(datagram, body []byte) Op {
	return newOp(datagram, datagram[len(datagram):len(datagram)+len(body)+tagLen], body, len(body))
}

// OpenOp fills body, which is as long as the datagram's. If the datagram is forged, body is left with junk.
func OpenOp(datagram, body []byte) Op {
	header := len(datagram) - len(body) - tagLen
	return newOp(datagram[:header], body, datagram[header:], len(body))
}

func newOp(header, out, in []byte, length int) Op {
	at := func(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }
	return Op{out: at(out), in: at(in), header: at(header), length: uintptr(length), headerLen: uintptr(len(header))}
}

// Authentic reports whether OpenAll accepted the datagram.
func (op *Op) Authentic() bool { return op.authentic != 0 }
