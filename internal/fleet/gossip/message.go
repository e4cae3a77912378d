package gossip

import (
	"encoding/binary"
	"net/netip"

	"laneway/internal/fleet/policy"
)

// Message is a datagram to or from a peer, which is named by an overlay address.
type Message struct {
	Peer netip.Addr
	Body []byte
	// Call asks for a tunnel if there is none. The message itself is then lost.
	Call bool
	// Ping asks for a ping on the tunnel as well, and for Node.Pinged if that is answered.
	Ping bool
}

// The first byte of a body.
const (
	kindAnnounce = iota + 1
	kindRequest
	kindBlock
)

const (
	// blockLen fits a path of 1,280 bytes, also through a relay.
	blockLen = 1024
	// window is the number of blocks that one request covers.
	window = 16
)

// claim is what a host says of its policy's age. Only a lighthouse's counts.
type claim uint8

const (
	claimConfirmed claim = iota
	claimUnconfirmed
	claimWaived // it is unconfirmed, and its operator lets hosts go on with it
	claimBlank  // it is unconfirmed, and has lost whatever it had stored
)

// claimsChecked follows an announce. Without it the sender is 0.2.0, which claims to be confirmed 10 s after any start.
const claimsChecked = 1

// announce states the sender's policy.
type announce struct {
	Ask    bool // for an announce in return
	Claim  claim
	Header policy.Header
}

// request asks for the blocks First+i of a policy's body, for each bit i that Wanted has.
type request struct {
	Serial uint64
	First  uint32
	Wanted uint16
}

// block is followed by its bytes.
type block struct {
	Serial uint64
	Index  uint32
}

type fields interface{ announce | request | block }

func encode[T fields](kind byte, m T) []byte {
	b, _ := binary.Append([]byte{kind}, binary.BigEndian, m) // every field has a fixed size
	return b
}

func decode[T fields](body []byte) (m T, rest []byte, ok bool) {
	n, err := binary.Decode(body[1:], binary.BigEndian, &m)
	return m, body[1+n:], err == nil
}

// blockOf returns one block of a body, which is empty past its end.
func blockOf(body []byte, index uint64) []byte {
	start := min(index*blockLen, uint64(len(body)))
	return body[start:min(start+blockLen, uint64(len(body)))]
}
