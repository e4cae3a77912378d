package plane

import (
	"slices"

	"laneway/internal/wire"
)

// packer chooses where a train's datagrams are unsealed to. It lays slices end to
// end, so that a super-packet goes to the device in a few parts. The cipher allows
// no partial overlap, so the first is set aside, and the others move up into its room.
type packer struct {
	train []byte
	used  int    // of train; from here to the datagram in hand, nothing is needed any more
	aside []byte // grows by copying, which leaves earlier bodies where they are
}

func (p *packer) begin(train []byte) { p.train, p.used = train, 0 }

// offset returns where b, a part of the train with its capacity, starts.
func (p *packer) offset(b []byte) int { return cap(p.train) - cap(b) }

// keep leaves the datagram b where it is.
func (p *packer) keep(b []byte) { p.used = p.offset(b) + len(b) }

// place returns the room, with length 0, for the body of the datagram b.
func (p *packer) place(h wire.Header, b []byte) []byte {
	size, cargo := len(b)-wire.Overhead, h.Subtype.Cargo()
	switch {
	case h.Type != wire.TypeLaneData || cargo != wire.CargoHead && cargo != wire.CargoSlice || len(b) == len(p.train):
		p.keep(b)
		return b[wire.HeaderLen:wire.HeaderLen]
	case p.used+size <= p.offset(b):
		p.used += size
		return p.train[p.used-size : p.used-size]
	default:
		start := len(p.aside)
		p.aside = slices.Grow(p.aside, size)[:start+size]
		return p.aside[start:start]
	}
}

// reset is for when no body is in use.
func (p *packer) reset() { p.train, p.aside = nil, p.aside[:0] }
