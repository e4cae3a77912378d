package promise

import (
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/timer"
)

// phase is how far a connection has come.
type phase uint8

const (
	// untouched passes every packet as it is. The connection is not known well enough, or not at all.
	untouched phase = iota
	// calling has seen the local SYN, and awaits the answer.
	calling
	// open follows both ends.
	open
	// orphaned has lost its local socket, but still delivers what that was promised.
	orphaned
	// broken cannot keep a promise, and resets both ends.
	broken
)

// side is what one end's TCP has last said.
type side struct {
	// heard says that ack and edge are known, and ended that it has sent a FIN or a reset.
	heard, ended bool
	// It has all below ack, and takes all below edge.
	ack, edge seq
	scale     uint8
	stamp     seq
}

// window returns the header's field for a window that ends at edge.
func (s *side) window(ack, edge seq) uint16 {
	return uint16(min(max(0, edge.minus(ack))>>s.scale, 0xffff))
}

// syn is what a SYN offers.
type syn struct {
	heard, scales, foreign bool
	scale                  uint8
}

func synOf(s *segment) syn { return syn{true, s.scales, s.foreign || s.length > 0, s.scale} }

// conn is a TCP connection between this host's kernel, the local end, and a peer's, the far one.
type conn struct {
	table *Table
	// flow is the direction that leaves this host.
	flow packet.Flow
	// fed says that it is promising or owes, for those who have yet to take mu.
	fed atomic.Bool

	// mu is held while a packet is written to the device, so that the kernel sees them in the order of the state below.
	mu sync.Mutex
	// active is when it last had a packet, and removed says that the table has forgotten it.
	active  mono.Time
	removed bool
	// due is when timer fires, or 0. It last did at expired, when its stream had so much room, or noStream.
	timer        *timer.Timer
	due, expired mono.Time
	room         int
	// called is the latest SYN that has come, and calls the one that has left.
	called, calls syn
	device        Device
	head          [maxHeaders]byte
	parts         [2][]byte
	state
}

// state is what begins anew when the same ports are used again.
type state struct {
	phase      phase
	local, far side
	stamps     bool
	tos        uint8
	// farReset says that the far end has sent a reset, which the local one may have ignored.
	farReset bool
	out      debt
	in       hold
}

// restart forgets the connection.
func (c *conn) restart(to phase) {
	c.settle()
	c.out.kept.clear()
	c.in.held.clear()
	c.state = state{phase: to}
	c.out.kept.of, c.in.held.of = &c.table.kept, &c.table.held
}

// follow begins with a connection whose ends have made these offers.
func (c *conn) follow(local, far syn) {
	if c.phase = open; !far.heard || local.foreign || far.foreign {
		c.phase = untouched
	} else if local.scales && far.scales {
		c.local.scale, c.far.scale = local.scale, far.scale
	}
}

// leave takes a packet of the local end, or one of resend's, and reports whether to send it. room is as from Queue.Room, or noStream.
func (c *conn) leave(s *segment, way Way, room int, now mono.Time) bool {
	defer c.noteEnd(&c.local, s)
	switch {
	case s.has(packet.SYN):
		c.leaveSYN(s, way, now)
	case s.has(packet.RST):
		return c.leaveReset(now)
	case c.phase == broken:
		return c.leaveBroken(s)
	case c.phase >= open && s.has(packet.ACK):
		c.hearLocal(s)
		c.release()
		c.grant(s, way)
		c.take(s, way, room, now)
	}
	return true
}

func (c *conn) leaveSYN(s *segment, way Way, now mono.Time) {
	c.restart(calling)
	if c.calls = synOf(s); s.has(packet.ACK) {
		c.follow(c.calls, c.called)
		c.local = side{heard: true, ack: s.ack(), edge: s.ack().plus(s.window()), scale: c.local.scale}
		c.in.seen = s.ack()
	}
	c.out.begin(s.seq().plus(1), now)
	if c.phase == open {
		c.grant(s, way)
	}
}

// hearLocal notes what the local end says. The far one would take an older timestamp than the last for an old packet's (RFC 7323, 5), so it lets none leave.
func (c *conn) hearLocal(s *segment) {
	l, edge := &c.local, s.ack().plus(s.window()<<c.local.scale)
	if !l.heard {
		l.heard, l.ack, l.edge, c.in.seen = true, s.ack(), edge, s.ack()
	}
	l.ack, l.edge, c.in.seen, c.tos = later(l.ack, s.ack()), later(l.edge, edge), later(c.in.seen, s.ack()), s.tos&^packet.CE
	if s.stamp == 0 {
		return
	}
	stamp := seq(be.Uint32(s.header[s.stamp:]))
	if c.stamps && stamp.before(l.stamp) && c.owes() {
		s.put32(s.stamp, l.stamp)
		return
	}
	c.stamps, l.stamp = true, stamp
}

// arrive takes a packet for the local end, and reports whether the caller is to write it.
func (c *conn) arrive(s *segment, now mono.Time) bool {
	defer c.noteEnd(&c.far, s)
	switch {
	case s.has(packet.SYN):
		c.arriveSYN(s, now)
	case s.has(packet.RST):
		return c.arriveReset(s)
	case c.phase == orphaned && s.has(packet.ACK):
		c.arriveOrphaned(s, now)
		return false
	case c.phase == open && c.local.heard && s.has(packet.ACK):
		if c.hearFar(s, now); !c.near() {
			return c.admit(s, now) && c.translate(s, now)
		}
		c.restart(untouched)
	}
	return true
}

// near reports whether the connection is better left alone for good. Its far end then measures less than MinRTT too.
func (c *conn) near() bool {
	d := &c.out
	return d.leastRTT != 0 && d.leastRTT < MinRTT/2 && !d.promising && !c.owes() && c.in.held.empty() && !c.in.finHeld
}

func (c *conn) noteEnd(of *side, s *segment) {
	if s.has(packet.RST) {
		c.local.ended, c.far.ended = true, true
	}
	of.ended = of.ended || s.has(packet.FIN)
}

func (c *conn) closed() bool { return c.local.ended && c.far.ended && !c.in.finHeld }

func (c *conn) arriveSYN(s *segment, now mono.Time) {
	c.called = synOf(s)
	if c.phase == broken && !s.has(packet.ACK) {
		c.restart(untouched)
	}
	if c.phase == calling && s.has(packet.ACK) && s.ack() == c.out.next {
		c.follow(c.calls, c.called)
		c.far = side{heard: true, ack: s.ack(), edge: s.ack().plus(s.window()), scale: c.far.scale}
		c.noteFarStamp(s)
		c.out.credit = creditOf(s)
		c.out.measure(s.ack(), now)
	}
}

// hearFar notes what the far end says. A flow's packets arrive in order, so the latest window holds.
func (c *conn) hearFar(s *segment, now mono.Time) {
	f, ack := &c.far, s.ack()
	stale, impossible := f.heard && ack.before(f.ack), c.owes() && c.out.next.plus(1).before(ack)
	if stale || impossible {
		return
	}
	progress := ack.minus(f.ack)
	if !f.heard {
		progress, c.out.promised, c.out.streamed = 0, ack, ack
	}
	f.heard, f.ack, f.edge = true, ack, ack.plus(s.window()<<f.scale)
	c.noteFarStamp(s)
	c.acknowledged(s, progress, now)
}

func (c *conn) noteFarStamp(s *segment) {
	if s.stamp != 0 {
		c.far.stamp = seq(be.Uint32(s.header[s.stamp:]))
	}
}

// toLocal drafts a packet in the far end's name.
func (c *conn) toLocal(at seq, flags uint8) draft {
	ack, edge := c.offer()
	return draft{c.flow.Reverse(), 0, flags, at, ack, c.far.window(ack, edge), c.stamps, c.far.stamp, c.local.stamp}
}

// toFar drafts a packet in the local end's name.
func (c *conn) toFar(at seq, flags uint8) draft {
	l := &c.local
	return draft{c.flow, c.tos, flags, at, l.ack, l.window(l.ack, l.edge), c.stamps, l.stamp, c.far.stamp}
}

// write gives the device a packet. One that it refuses is lost, as on any link.
func (c *conn) write(d *draft, payload []byte, size int) {
	if c.device == nil {
		c.device = c.table.opts.NewDevice()
	}
	c.parts = [2][]byte{d.append(c.head[:], len(payload), size), payload}
	_ = c.device.Deliver(c.parts[:1+min(1, len(payload))])
	c.parts[1] = nil
}
