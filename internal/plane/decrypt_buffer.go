package plane

import (
	"slices"

	"laneway/internal/wire"
)

// decryptBuffer chooses where a GSO batch's datagrams are unsealed to. It lays slices and chunks end to
// end, so that a super-packet goes to the device in a few parts. The cipher allows
// no partial overlap, so the first is set aside, and the others move up into its room.
type decryptBuffer struct {
	data  []byte
	used  int    // of GSO batch; from here to the datagram in hand, nothing is needed any more
	aside []byte // grows by copying, which leaves earlier bodies where they are
}

func (p *decryptBuffer) begin(gso []byte) { p.data, p.used = gso, 0 }

// offset returns where b, a part of the GSO batch with its capacity, starts.
func (p *decryptBuffer) offset(b []byte) int { return cap(p.data) - cap(b) }

// keep leaves the datagram b where it is.
func (p *decryptBuffer) keep(b []byte) { p.used = p.offset(b) + len(b) }

// hasRoom reports whether a body fits before the datagram b. Then so do those of all that follow it.
func (p *decryptBuffer) hasRoom(size int, b []byte) bool { return p.used+size <= p.offset(b) }

func (p *decryptBuffer) take(size int) []byte {
	p.used += size
	return p.data[p.used-size : p.used]
}

// place returns the room, with length 0, for the body of the datagram b.
func (p *decryptBuffer) place(h wire.Header, b []byte) []byte {
	size, kind := len(b)-h.ClearLen()-wire.TagLen, h.Subtype.PayloadType()
	switch {
	case h.Type != wire.TypeLaneData || kind != wire.PayloadHead && kind != wire.PayloadSlice && kind != wire.PayloadChunk || len(b) == len(p.data):
		p.keep(b)
		return b[h.ClearLen():h.ClearLen()]
	case p.hasRoom(size, b):
		return p.take(size)[:0]
	default:
		start := len(p.aside)
		p.aside = slices.Grow(p.aside, size)[:start+size]
		return p.aside[start:start]
	}
}

// reset is for when no body is in use.
func (p *decryptBuffer) reset() { p.data, p.aside = nil, p.aside[:0] }
