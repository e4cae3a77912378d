package plane

import "laneway/internal/wire"

// IndexFree reports whether a tunnel or lane may take i.
func (p *Plane) IndexFree(i wire.Index) bool { return p.sessions.Free(i) }

// LaneIndex makes a free index from random bits. Successive ones are steered to
// successive receiving sockets, so that lanes share a core neither with each
// other nor with the light flows on t's base.
func (t Lanes) LaneIndex(random func() uint32) wire.Index {
	p, n := t.plane, uint32(t.plane.cfg.Receivers)
	if p.spread++; n > 2 && p.spread%n == uint32(t.base.local)%n {
		p.spread++
	}
	for {
		i := wire.Index(random()%(1<<32-1-n)/n*n + p.spread%n)
		if p.IndexFree(i) {
			return i
		}
	}
}
