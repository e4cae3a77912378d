// Package wiretest helps tests to judge captured datagrams.
package wiretest

import "laneway/internal/wire"

// Nonce keeps of a sealed datagram's header only what names its key and its nonce.
func Nonce(h wire.Header) wire.Header {
	switch h.Type {
	case wire.TypeLaneData:
		h.Subtype = 0
	case wire.TypeLaneControl:
		h.Reserved = 0
	default: // Nebula's types share a key
		h.Type, h.Subtype, h.Reserved = 0, 0, 0
	}
	return h
}
