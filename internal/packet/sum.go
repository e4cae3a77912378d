package packet

import (
	"encoding/binary"
	"math/bits"
)

// Sum adds b, read as big-endian 16-bit words, to initial in ones-complement
// arithmetic. The checksum to store is its inverse, and data that holds a
// correct checksum sums to 0xffff. When sums are chained through initial, only
// the last piece may have an odd length.
func Sum(b []byte, initial uint16) uint16 {
	// The sum does not depend on byte order (RFC 1071, 2B), so words are loaded
	// the cheap way round and only the result is swapped.
	le := binary.LittleEndian
	sum := uint64(bits.ReverseBytes16(initial))
	for len(b) >= 128 {
		// Each run starts and ends without a carry, so the compiler keeps the
		// carry in the flags and the processor overlaps the two runs.
		sum = add(sum, add(sum64((*[64]byte)(b)), sum64((*[64]byte)(b[64:]))))
		b = b[128:]
	}
	for len(b) >= 8 {
		sum = add(sum, le.Uint64(b))
		b = b[8:]
	}
	var tail uint64
	for i, c := range b {
		tail |= uint64(c) << (8 * i)
	}
	return bits.ReverseBytes16(fold(add(sum, tail)))
}

func sum64(b *[64]byte) uint64 {
	le := binary.LittleEndian
	s, c := bits.Add64(le.Uint64(b[0:]), le.Uint64(b[8:]), 0)
	s, c = bits.Add64(s, le.Uint64(b[16:]), c)
	s, c = bits.Add64(s, le.Uint64(b[24:]), c)
	s, c = bits.Add64(s, le.Uint64(b[32:]), c)
	s, c = bits.Add64(s, le.Uint64(b[40:]), c)
	s, c = bits.Add64(s, le.Uint64(b[48:]), c)
	s, c = bits.Add64(s, le.Uint64(b[56:]), c)
	s, _ = bits.Add64(s, 0, c)
	return s
}

// PseudoSum returns the sum of the pseudo-header that TCP, UDP and ICMPv6
// checksums cover, for l4len bytes of transport header and payload.
func PseudoSum(f *Flow, l4len int) uint16 {
	// The ::ffff: before an IPv4 address is a ones-complement zero.
	sum := add(be.Uint64(f.Src[:]), be.Uint64(f.Src[8:]))
	sum = add(sum, add(be.Uint64(f.Dst[:]), be.Uint64(f.Dst[8:])))
	return fold(add(sum, uint64(f.Proto)+uint64(l4len)))
}

// add is ones-complement addition.
func add(a, b uint64) uint64 {
	s, carry := bits.Add64(a, b, 0)
	s, _ = bits.Add64(s, 0, carry)
	return s
}

// fold reduces a sum to 16 bits. Adding a word to itself with its halves
// swapped leaves their ones-complement sum in the upper half.
func fold(sum uint64) uint16 {
	s := uint32((sum + bits.RotateLeft64(sum, 32)) >> 32)
	return uint16((s + bits.RotateLeft32(s, 16)) >> 16)
}
