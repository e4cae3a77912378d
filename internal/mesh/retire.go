package mesh

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/timer"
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
	// timer runs while the tunnel is neither primary nor unconfirmed.
	timer    *timer.Timer
	since    mono.Time
	toNebula bool
	// closed is when the last close was sent.
	closed  mono.Time
	repeats int
}

func retirementOf(t *tunnel) *retirement { return StateOf[retirement](t) }

// retire lets a spare tunnel drain. It is closed only once the primary is known
// to work, since until then it may be the only one that the peer has.
func (r *lifecycle) retire(t *tunnel, now mono.Time) {
	// A Nebula peer's spare is closed soon, and receives until followTime.
	toNebula := t.Quirks().RevertsToOldTunnel && t.peer.primary.Quirks().RevertsToOldTunnel
	d := retirementOf(t)
	*d = retirement{since: now, toNebula: toNebula, timer: r.Timers.New(func(now mono.Time) { r.checkSpare(t, now) })}
	if d.toNebula {
		d.timer.Set(now.Add(compat.CloseAfter))
	} else {
		d.timer.Set(now.Add(drainTime))
	}
}

// checkSpare is one step of a retirement.
func (r *lifecycle) checkSpare(t *tunnel, now mono.Time) {
	d := retirementOf(t)
	primary, age := t.peer.primary, now.Sub(d.since)
	if t.stage == live {
		r.relays.checkReplaced(t, now)
	}
	switch {
	case !r.trusted(t, now): // a peer can keep a spare busy for as long as it likes
		return
	case d.toNebula && age < 2*followTime && t.JustTakenUp(now):
	case t.stage == closing && d.repeats < maxRepeats && t.Activity().DataHeard > d.closed.Add(drainTime/2):
		r.Out.close(t, now) // the last was lost, since the peer has gone on sending on this tunnel
		d.closed = now
		d.repeats++
	case t.stage == closing && d.toNebula && age < followTime:
	case t.stage == closing || primary.PeerRestartedSince(t.Tunnel):
		r.remove(t, "replaced", now)
		return
	case r.relays.stillRelays(t, now) || r.nebulaPaths.leavesRelay(t.peer): // a close by the direct path would pass the data there
		if d.toNebula {
			d.timer.Set(now.Add(compat.CloseAfter))
			return
		}
	case primary.Activity().Heard < d.since:
		r.Out.test(primary, now)
	case r.closeMayStrand(t, now):
		r.Out.test(primary, now)
		d.timer.Set(now.Add(max(compat.CloseAfter, r.Self.cfg.Timers.ConnectionAlive/2)))
		return
	case d.toNebula || r.leads(t) || age >= followTime:
		r.stopSending(t, now)
		d.closed = now
	}
	d.timer.Set(now.Add(drainTime))
}

// closeMayStrand reports whether closing the spare now could cost a Nebula its relay. The one with the lower address may go back to the
// spare while our close is on its way, and then take it for the last tunnel to the second address in our certificate.
// Left alone, Nebula comes forward at its next check of a new tunnel that has had traffic, and drops the spare once that has been idle for long enough.
func (r *lifecycle) closeMayStrand(t *tunnel, now mono.Time) bool {
	d, timers := retirementOf(t), r.Self.cfg.Timers
	return d.toNebula && t.Quirks().LosesRelayOnClose && t.peer.primary.relayed() && !r.leads(t) && len(t.own.Cert.Networks()) > 1 &&
		now.Sub(max(d.since, t.Activity().Heard)) < 2*timers.ConnectionAlive+timers.PendingDeletion
}

// stopSending closes a spare tunnel, which then only receives what is on its way.
func (r *lifecycle) stopSending(t *tunnel, now mono.Time) {
	r.Out.close(t, now)
	t.markClosed(now)
}

// closeAheadOfHandshake sends a Nebula a close from the listen port too, where our next handshake will begin.
// It then refuses whatever data the next tunnel's has overtaken.
func (r *lifecycle) closeAheadOfHandshake(t *tunnel, now mono.Time) {
	if to := t.Path(); t.primary() && t.Quirks().DeliversOutOfOrder && to.Port != 0 && t.flowing(path.MaxQueue, now) {
		to.Port = 0
		r.Out.count.Tx.Close++
		t.SendOn(to, wire.TypeClose, 0, nil, now)
	}
}
