package mesh

import (
	"laneway/internal/compat"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/timer"
)

// maxRepeats bounds how often a close is repeated.
const maxRepeats = 3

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

func retirementOf(t *hostmap.Tunnel) *retirement { return hostmap.StateOf[retirement](t) }

// retire lets a spare tunnel drain. It is closed only once the primary is known
// to work, since until then it may be the only one that the peer has.
func (r *lifecycle) retire(t *hostmap.Tunnel, now mono.Time) {
	// A Nebula peer's spare is closed soon, and receives until hostmap.FollowTime.
	toNebula := t.Quirks().RevertsToOldTunnel && t.Peer.Primary().Quirks().RevertsToOldTunnel
	d := retirementOf(t)
	*d = retirement{since: now, toNebula: toNebula, timer: r.Timers.New(func(now mono.Time) { r.checkSpare(t, now) })}
	if d.toNebula {
		d.timer.Set(now.Add(compat.CloseAfter))
	} else {
		d.timer.Set(now.Add(hostmap.DrainTime))
	}
}

// checkSpare is one step of a retirement.
func (r *lifecycle) checkSpare(t *hostmap.Tunnel, now mono.Time) {
	d := retirementOf(t)
	primary, age := t.Peer.Primary(), now.Sub(d.since)
	if t.Stage() == hostmap.Live {
		r.relays.CheckReplaced(t, now)
	}
	switch {
	case !r.trusted(t, now): // a peer can keep a spare busy for as long as it likes
		return
	case t.Stage() == hostmap.Closing && d.toNebula && age < hostmap.FollowTime:
		// If the close was lost and Nebula has gone back to this tunnel, all its data is being dropped.
		if t.Activity().DataHeard > d.closed.Add(primary.RoundTrip()+compat.CloseAfter) {
			r.Out.Close(t, now)
			d.closed = now
		}
	case d.toNebula && age < 2*hostmap.FollowTime && t.Nebula().JustTakenUp(now):
	case t.Stage() == hostmap.Closing && d.repeats < maxRepeats && t.Activity().DataHeard > d.closed.Add(hostmap.DrainTime/2):
		r.Out.Close(t, now) // the last was lost, since the peer has gone on sending on this tunnel
		d.closed = now
		d.repeats++
	case t.Stage() == hostmap.Closing && d.toNebula && now.Sub(d.closed) < hostmap.DrainTime:
	case t.Stage() == hostmap.Closing || primary.PeerRestartedSince(t.Tunnel):
		r.remove(t, "replaced", now)
		return
	case r.relays.StillRelays(t, now) || r.nebulaPaths.LeavesRelay(t.Peer): // a close by the direct path would pass the data there
		if d.toNebula {
			d.timer.Set(now.Add(compat.CloseAfter))
			return
		}
	case primary.Activity().Heard < d.since:
		r.Out.Test(primary, now)
	case r.closeMayStrand(t, now):
		r.Out.Test(primary, now)
		d.timer.Set(now.Add(max(compat.CloseAfter, r.Self.Config.Timers.ConnectionAlive/2)))
		return
	case d.toNebula || r.leads(t) || age >= hostmap.FollowTime:
		r.stopSending(t, now)
		d.closed = now
	}
	if t.Stage() == hostmap.Closing && d.toNebula && age < hostmap.FollowTime {
		d.timer.Set(now.Add(compat.CloseAfter))
	} else {
		d.timer.Set(now.Add(hostmap.DrainTime))
	}
}

// closeMayStrand reports whether closing the spare now could cost a Nebula its relay. The one with the lower address may go back to the
// spare while our close is on its way, and then take it for the last tunnel to the second address in our certificate.
// Left alone, Nebula comes forward at its next check of a new tunnel that has had traffic, and drops the spare once that has been idle for long enough.
func (r *lifecycle) closeMayStrand(t *hostmap.Tunnel, now mono.Time) bool {
	d, timers := retirementOf(t), r.Self.Config.Timers
	return d.toNebula && t.Quirks().LosesRelayOnClose && t.Peer.Primary().Relayed() && !r.leads(t) && len(t.Own.Cert.Networks()) > 1 &&
		now.Sub(max(d.since, t.Activity().Heard)) < 2*timers.ConnectionAlive+timers.PendingDeletion
}

// stopSending closes a spare tunnel, which then only receives what is on its way.
func (r *lifecycle) stopSending(t *hostmap.Tunnel, now mono.Time) {
	r.Out.Close(t, now)
	t.MarkClosed(now)
	r.relays.Closing(t, now)
}
