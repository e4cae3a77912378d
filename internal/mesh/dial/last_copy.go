package dial

import (
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A Nebula lighthouse hands out the source of the last copy of message 1 that it has read, and our NAT is kept open only at the tunnel's port.
// So if copies have left from other ports too, one more follows on the tunnel's path.

// lastCopy is that copy's schedule. owed is the message, while it waits for a test reply.
type lastCopy struct {
	timer *timer.Timer
	owed  []byte
}

// sendLastCopy has a finished handshake's message 1 repeated after any other path's copy has arrived, and again in case of loss.
func (d *Dialer) sendLastCopy(t *hostmap.Tunnel, message []byte, began mono.Time) {
	c := hostmap.StateOf[lastCopy](t)
	c.timer = d.Timers.New(func(now mono.Time) {
		c.owed = message
		d.Out.Test(t, now)
		if next := 3 * now.Sub(began); next < lingerTime {
			c.timer.Set(began.Add(next))
		}
	})
	c.timer.Set(began.Add(lingerGap))
}

// Replied takes a test reply, which such a copy waits for: a lighthouse that had restarted would make a tunnel of it, whose keys we lack.
func (d *Dialer) Replied(t *hostmap.Tunnel, now mono.Time) {
	c := hostmap.StateOf[lastCopy](t)
	if message := c.owed; message != nil && t.Primary() {
		c.owed = nil
		d.Out.Handshake(t.Path(), wire.Header{Counter: 1}, message, now)
	}
}

// Release takes a tunnel that is no longer primary.
func (d *Dialer) Release(t *hostmap.Tunnel) { hostmap.StateOf[lastCopy](t).timer.Stop() }
