package tun

import (
	"encoding/binary"

	"laneway/internal/packet"
)

// The flow hash is a point on a circle of 2^32, cut into one arc per queue.
// Addresses and protocol give a random starting point. Each port then turns it
// by an irrational share of the circle, so that a run of ports 1, 2 or 4 apart,
// as parallel transfers use, lands more evenly than random points would.
//
// steering.go computes the same in the kernel.
const (
	highPortTurn = 0xb504f333 // 1/√2
	lowPortTurn  = 0x61c88647 // 1/φ²

	// MurmurHash3's finalizer.
	mixFactor1 = 0x85ebca6b
	mixFactor2 = 0xc2b2ae35
)

func mix(x uint32) uint32 {
	x = (x ^ x>>16) * mixFactor1
	x = (x ^ x>>13) * mixFactor2
	return x ^ x>>16
}

// wordSalt makes the hash depend on where in an address a word lies.
func wordSalt(word int) uint32 { return uint32(word+1) * lowPortTurn }

func queueOf(f *packet.Flow, queues int) int {
	var sum, turn uint32
	if f.Proto == packet.TCP || f.Proto == packet.UDP {
		sum = uint32(f.Proto)
		turn = uint32(min(f.SrcPort, f.DstPort))*lowPortTurn + uint32(max(f.SrcPort, f.DstPort))*highPortTurn
	}
	src, dst := f.Src[:], f.Dst[:]
	if !f.V6 {
		src, dst = src[12:], dst[12:]
	}
	for word := range len(src) / 4 {
		sum += mix(binary.BigEndian.Uint32(src[4*word:]) + wordSalt(word))
		sum += mix(binary.BigEndian.Uint32(dst[4*word:]) + wordSalt(word))
	}
	return int(uint64(mix(sum)+turn) * uint64(queues) >> 32)
}
