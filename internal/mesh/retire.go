package mesh

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

const (
	// drainTime is how long a replaced tunnel stays open, and then again how long
	// it still receives after our close.
	drainTime = 2 * time.Second
	// followTime is how long we wait for a peer whose turn it is to close.
	followTime = 3 * drainTime
	// maxRepeats bounds how often a close is repeated.
	maxRepeats = 3
)

// retirement is the draining of one spare tunnel.
type retirement struct {
	lifecycle *lifecycle
	spare     *tunnel
	since     mono.Time
	toNebula  bool
	// closed is when the last close was sent.
	closed  mono.Time
	repeats int
}

// retire lets a spare tunnel drain. It is closed only once the primary is known
// to work, since until then it may be the only one that the peer has.
func (r *lifecycle) retire(t *tunnel, now mono.Time) {
	// A Nebula peer's spare is closed soon, and receives until followTime.
	toNebula := t.Quirks().RevertsToOldTunnel && t.peer.primary.Quirks().RevertsToOldTunnel
	d := &retirement{lifecycle: r, spare: t, since: now, toNebula: toNebula}
	t.retirement = r.timers.New(d.step)
	if d.toNebula {
		t.retirement.Set(now.Add(compat.CloseAfter))
	} else {
		t.retirement.Set(now.Add(drainTime))
	}
}

func (d *retirement) step(now mono.Time) {
	t, primary, age := d.spare, d.spare.peer.primary, now.Sub(d.since)
	if t.stage == live {
		d.lifecycle.checkHop(t, now)
	}
	switch {
	case !d.lifecycle.trusted(t, now): // a peer can keep a spare busy for as long as it likes
		return
	case d.toNebula && age < 2*followTime && t.JustTakenUp(now):
	case t.stage == closing && d.repeats < maxRepeats && t.Activity().DataHeard > d.closed.Add(drainTime/2):
		d.lifecycle.sendClose(t, now) // the last was lost, since the peer has gone on sending on this tunnel
		d.closed = now
		d.repeats++
	case t.stage == closing && d.toNebula && age < followTime:
	case t.stage == closing || primary.PeerRestartedSince(t.Tunnel):
		d.lifecycle.remove(t, "replaced", now)
		return
	case t.stillRelays(now) || t.peer.drain.leavesRelay(): // a close by the direct path would pass the data there
		if d.toNebula {
			t.retirement.Set(now.Add(compat.CloseAfter))
			return
		}
	case primary.Activity().Heard < d.since:
		d.lifecycle.out.test(primary, now)
	case d.closeMayStrand(now):
		d.lifecycle.out.test(primary, now)
		t.retirement.Set(now.Add(max(compat.CloseAfter, d.lifecycle.self.cfg.Timers.ConnectionAlive/2)))
		return
	case d.toNebula || d.lifecycle.leads(t) || age >= followTime:
		d.lifecycle.stopSending(t, now)
		d.closed = now
	}
	t.retirement.Set(now.Add(drainTime))
}

// closeMayStrand reports whether closing the spare now could cost a Nebula its relay. The one with the lower address may go back to the
// spare while our close is on its way, and then take it for the last tunnel to the second address in our certificate.
// Left alone, Nebula comes forward at its next check of a new tunnel that has had traffic, and drops the spare once that has been idle for long enough.
func (d *retirement) closeMayStrand(now mono.Time) bool {
	t, timers := d.spare, d.lifecycle.self.cfg.Timers
	return d.toNebula && t.Quirks().LosesRelayOnClose && t.peer.primary.relayed() && !d.lifecycle.leads(t) && len(t.own.Cert.Networks()) > 1 &&
		now.Sub(max(d.since, t.Activity().Heard)) < 2*timers.ConnectionAlive+timers.PendingDeletion
}

// stopSending closes a spare tunnel, which then only receives what is on its way.
func (r *lifecycle) stopSending(t *tunnel, now mono.Time) {
	r.sendClose(t, now)
	t.markClosed(now)
}

// closeAheadOfHandshake sends a Nebula a close from the listen port too, where our next handshake will begin.
// It then refuses whatever data the next tunnel's has overtaken.
func (r *lifecycle) closeAheadOfHandshake(t *tunnel, now mono.Time) {
	if to := t.Path(); t.primary() && t.Quirks().DeliversOutOfOrder && to.Port != 0 && t.flowing(path.MaxQueue, now) {
		to.Port = 0
		r.out.count.Tx.Close++
		t.SendOn(to, wire.TypeClose, 0, nil, now)
	}
}

func (t *tunnel) markClosed(now mono.Time) {
	t.stage = closing
	t.Closed(now)
}
