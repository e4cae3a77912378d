package promise

import (
	"math/bits"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// The receiving side: a host grants a credit beyond its reader's window, and holds what that does not yet admit.
// It acknowledges nothing. So it may lose what it holds, which the sender's daemon then sends again.

// A credit lies in the urgent pointer, which TCP ignores unless URG is set: creditTag, plus the credit's logarithm.
const creditTag, creditBits = 0xe5a0, 0x1f

// maxCredit is the logarithm of the largest. Sequence numbers compare well only within 2^31.
const maxCredit = 28

func creditOf(s *segment) int {
	word := be.Uint16(s.header[urgentAt:])
	if s.has(urg) || word&^creditBits != creditTag {
		return 0
	}
	return 1 << min(word&creditBits, maxCredit)
}

// hold is the far end's bytes that wait for the local window.
type hold struct {
	held store
	// granted says that a credit has been, so that the far end's packets may lie beyond the window.
	granted bool
	// seen is the highest sequence number that the local end has been given within its window. A packet from below its last acknowledgement would be ignored.
	seen seq
	// fin, if finHeld, is that of a FIN that waits too.
	fin     seq
	finHeld bool
}

// grant puts a credit in a packet that leaves.
func (c *conn) grant(s *segment, way Way) {
	if share := c.in.held.share(); share > 0 && way.Streams && c.table.on.Load() && !s.has(urg) && !s.foreign {
		c.in.granted = true
		s.put16(urgentAt, creditTag|uint16(min(bits.Len(uint(share))-1, maxCredit)))
	}
}

// admit reports whether a segment may be written now. If not it holds it, and tells the local end what else it says.
func (c *conn) admit(s *segment, now mono.Time) bool {
	h, edge := &c.in, c.local.edge
	behindHeld := !h.held.empty() && h.held.pieces[0].seq.before(s.end())
	switch beyond := edge.before(s.end()); {
	case !beyond && (!behindHeld || s.bare()):
		h.seen = later(h.seen, s.end())
		return true
	case !h.granted || s.foreign || s.has(urg) || s.end().minus(edge) > 2<<maxCredit:
		return true
	case s.bare():
		s.put32(seqAt, h.seen)
		return true
	}
	if !h.held.add(s, c.local.ack) {
		if c.table.overflow(); s.seq().before(edge) { // or what is held could keep out the very bytes that it waits for
			h.seen = later(h.seen, earlier(s.end(), edge))
			return true
		}
	}
	if s.has(packet.FIN) {
		h.fin, h.finHeld = s.end(), true
	}
	if !c.release() && c.hasNews() {
		c.tell(now)
	}
	return false
}

// release writes what the window admits of what is held, and reports whether that was anything. Each packet bears the far end's latest
// acknowledgement, window and timestamp, as later ones have passed it.
func (c *conn) release() (wrote bool) {
	h, edge := &c.in, c.local.edge
	for h.held.forget(c.local.ack); !h.held.empty(); wrote = true {
		p := &h.held.pieces[0]
		n := min(len(p.bytes), edge.minus(p.seq))
		if n <= 0 {
			return wrote
		}
		d := c.toLocal(p.seq, packet.ACK|p.flags)
		d.tos = p.tos
		c.write(&d, p.bytes[:n], p.size)
		h.seen = later(h.seen, p.seq.plus(n))
		h.held.forget(p.seq.plus(n))
	}
	if h.finHeld && !edge.before(h.fin) {
		d := c.toLocal(h.fin, packet.ACK|packet.FIN)
		c.write(&d, nil, 0)
		h.finHeld, h.seen, wrote = false, later(h.seen, h.fin), true
	}
	return wrote
}
