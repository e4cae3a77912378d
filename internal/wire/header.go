// Package wire parses and appends what travels between hosts: Nebula's
// messages and Laneway's additions to them. It holds no state and no keys.
// docs/protocol.md is the specification.
package wire

import (
	"encoding/binary"
	"errors"
)

const (
	// HeaderLen is the length of the header that starts every datagram.
	HeaderLen = 16
	// TagLen is the length of the AEAD tag that ends a sealed datagram.
	TagLen = 16
	// Overhead is what sealing adds to a packet. A relay frame adds it again.
	Overhead = HeaderLen + TagLen
	// FirstCounter is the counter of a base tunnel's first sealed packet; the
	// handshake has used those below it.
	FirstCounter = 3

	version = 1
)

// Index names a session at the host that chose it. Zero names none.
type Index uint32

// Type is the kind of a datagram.
type Type uint8

// The last two types are sent only to hosts known to run Laneway.
const (
	TypeHandshake Type = iota
	TypeData
	TypeRecvError
	TypeLighthouse
	TypeTest
	TypeClose
	TypeRelayControl
	TypeLaneData
	TypeLaneControl
)

// Subtype qualifies a Type.
type Subtype uint8

// The subtypes of TypeData and TypeTest. Zero is the only one of other Nebula types.
const (
	SubtypeRelayFrame  Subtype = 1
	SubtypeTestRequest Subtype = 0
	SubtypeTestReply   Subtype = 1
)

// Header starts every datagram. On a sealed one it is the associated data.
type Header struct {
	Type    Type
	Subtype Subtype
	// Reserved is zero to and from Nebula. Between Laneway hosts it holds the
	// leg number on TypeLaneData, and the Flag bits on other sealed types.
	Reserved uint16
	Index    Index
	Counter  uint64
}

// Bits of Header.Reserved.
const (
	// FlagLaneway says that the sender runs Laneway.
	FlagLaneway = 1 << iota
	// FlagAway says that the packet took a lane's port pair, so its source is
	// no address to roam to.
	FlagAway
)

// Why ParseHeader refuses a datagram.
var (
	ErrShortHeader = errors.New("datagram is shorter than a header")
	ErrVersion     = errors.New("datagram has an unknown version")
)

// ParseHeader reads the header at the start of a datagram.
func ParseHeader(b []byte) (Header, error) {
	if len(b) < HeaderLen {
		return Header{}, ErrShortHeader
	}
	if b[0]>>4 != version {
		return Header{}, ErrVersion
	}
	return Header{
		Type:     Type(b[0] & 0x0f),
		Subtype:  Subtype(b[1]),
		Reserved: binary.BigEndian.Uint16(b[2:]),
		Index:    Index(binary.BigEndian.Uint32(b[4:])),
		Counter:  binary.BigEndian.Uint64(b[8:]),
	}, nil
}

// Append adds the header to b.
func (h Header) Append(b []byte) []byte { return h.Prefix().Append(b, h.Counter) }

// Prefix is all of a Header but its counter, encoded once for the many datagrams that share it.
type Prefix uint64

// Prefix returns that of h.
func (h Header) Prefix() Prefix {
	return Prefix(version<<4|h.Type)<<56 | Prefix(h.Subtype)<<48 | Prefix(h.Reserved)<<32 | Prefix(h.Index)
}

// Append adds the header with that counter to b.
func (p Prefix) Append(b []byte, counter uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(p)), counter)
}
