package promise

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

const (
	// orphanTime is how long the reader of an orphaned connection may take nothing: about as long as Linux waits for one.
	orphanTime = 2 * time.Minute
	// The ends of a broken connection are told so every brokenPeriod, brokenTries times, as the tunnel may take a while to come back.
	brokenPeriod, brokenTries = time.Second, 60
)

// leaveReset keeps the local end's reset back until the far one has all that was promised.
func (c *conn) leaveReset(now mono.Time) bool {
	switch {
	case c.phase == broken:
		return true
	case !c.owes() || c.farReset:
		c.restart(untouched)
		return true
	case c.phase == open:
		c.phase, c.out.promising, c.out.recovery.heard = orphaned, false, now
		c.in.held.clear()
	}
	return false
}

// arriveOrphaned takes the far end's acknowledgements. Anything else it says would have drawn a reset.
func (c *conn) arriveOrphaned(s *segment, now mono.Time) {
	c.hearFar(s, now)
	wantsAnswer := s.length > 0 || s.seq().before(c.local.ack)
	if !c.owes() || wantsAnswer {
		c.abandon(now)
	}
}

// arriveReset has the local end judge a reset. If it has taken it, it answers the acknowledgement that follows with one of its own.
func (c *conn) arriveReset(s *segment) bool {
	if c.phase == orphaned || c.phase == broken {
		c.restart(untouched)
	}
	if c.phase != open || !c.local.heard {
		return true
	}
	if c.in.granted && c.in.seen.before(s.seq()) && !s.foreign {
		s.put32(seqAt, c.in.seen)
	}
	if !c.owes() || s.foreign {
		return true
	}
	c.farReset = true
	for _, d := range []draft{c.toLocal(s.seq(), packet.RST), c.toLocal(c.in.seen, packet.ACK)} {
		c.write(&d, nil, 0)
	}
	return false
}

// abandon gives up what is owed.
func (c *conn) abandon(now mono.Time) {
	if c.owes() {
		c.table.abandoned.Add(1)
	}
	c.breakOff(c.entry(), now)
}

func (c *conn) entry() entry { return entry{c.flow, c.in.seen, c.local.ack, c.far.ack} }

// breakOff begins to reset both ends. Neither can mistake that for a close, and the far one could not have passed the missing bytes anyway.
func (c *conn) breakOff(e entry, now mono.Time) {
	c.restart(broken)
	c.in.seen, c.local.ack, c.far.ack = e.seen, e.received, e.delivered
	c.wakeBy(now)
}

// remind resets the local end, and has the far one asked for an acknowledgement. The local kernel answers that with a reset of just the right number.
func (c *conn) remind(now mono.Time) {
	r := &c.out.recovery
	if r.timeouts++; r.timeouts > brokenTries {
		c.restart(untouched)
		return
	}
	if r.timeouts == 1 {
		c.resetLocal(c.in.seen)
		d := c.toLocal(c.in.seen.plus(-1<<30), packet.ACK) // in case that number was wrong
		c.write(&d, nil, 0)
	}
	r.ask = true
	c.wakeBy(now.Add(brokenPeriod))
}

func (c *conn) resetLocal(at seq) {
	d := c.toLocal(at, packet.RST)
	c.write(&d, nil, 0)
}

// leaveBroken answers a local end that is still there. Only remind's own packet may leave.
func (c *conn) leaveBroken(s *segment) bool {
	if s.bare() && s.seq() == c.far.ack.plus(-1) {
		return true
	}
	c.resetLocal(s.ack())
	return false
}
