package seal

import (
	"slices"

	"laneway/internal/wire"
)

// OpenBuffer chooses where a GSO batch's datagrams are unsealed to. It lays slices and chunks end to
// end, so that a super-packet goes to the device in a few parts. The cipher allows
// no partial overlap, so the first is set aside, and the others move up into its room.
type OpenBuffer struct {
	data  []byte
	used  int    // of data; from here to the datagram in hand, nothing is needed any more
	aside []byte // grows by copying, which leaves earlier bodies where they are
}

// Begin takes the next GSO batch.
func (p *OpenBuffer) Begin(gso []byte) { p.data, p.used = gso, 0 }

// Len returns the length of that.
func (p *OpenBuffer) Len() int { return len(p.data) }

// offset returns where b, a part of the GSO batch with its capacity, starts.
func (p *OpenBuffer) offset(b []byte) int { return cap(p.data) - cap(b) }

// Keep leaves the datagram b where it is.
func (p *OpenBuffer) Keep(b []byte) { p.used = p.offset(b) + len(b) }

// HasRoom reports whether a body fits before the datagram b. Then so do those of all that follow it.
func (p *OpenBuffer) HasRoom(size int, b []byte) bool { return p.used+size <= p.offset(b) }

// Take returns room that HasRoom has found.
func (p *OpenBuffer) Take(size int) []byte {
	p.used += size
	return p.data[p.used-size : p.used]
}

// Place returns the room, with length 0, for the body of the datagram b.
func (p *OpenBuffer) Place(h wire.Header, b []byte) []byte {
	size, kind := len(b)-h.ClearLen()-wire.TagLen, h.Subtype.PayloadType()
	switch {
	case h.Type != wire.TypeLaneData || kind != wire.PayloadHead && kind != wire.PayloadSlice && kind != wire.PayloadChunk || len(b) == len(p.data):
		p.Keep(b)
		return b[h.ClearLen():h.ClearLen()]
	case p.HasRoom(size, b):
		return p.Take(size)[:0]
	default:
		start := len(p.aside)
		p.aside = slices.Grow(p.aside, size)[:start+size]
		return p.aside[start:start]
	}
}

// Reset is for when no body is in use.
func (p *OpenBuffer) Reset() { p.data, p.aside = nil, p.aside[:0] }
