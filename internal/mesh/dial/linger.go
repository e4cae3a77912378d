package dial

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
)

const (
	// lingerTime is how long a dial that is no longer needed still takes its reply.
	// The peer may have answered, and then Nebula sends on that tunnel.
	lingerTime = 3 * time.Second
	// lingerGap spaces the copies of message 1 that follow a dial.
	lingerGap = 300 * time.Millisecond
)

// CancelRedial calls off a dial that began only because the primary had stopped answering.
func (d *Dialer) CancelRedial(t *hostmap.Tunnel, now mono.Time) {
	*searchOf(t) = search{}
	switch dl := d.byAddr[t.Peer.Addr]; {
	case dl == nil || dl.purpose > ForLostTunnel:
	case !t.Quirks().SendsBeforeConfirm:
		d.end(dl)
	case dl.wanted():
		d.linger(dl, Lingering, now)
	}
}

// linger makes a dial Lingering or TimedOut. One that has no message 1 can get no reply, and ends.
func (d *Dialer) linger(dl *Dial, as State, now mono.Time) {
	if !dl.prepared() {
		d.end(dl)
		return
	}
	if dl.wanted() {
		dl.lingerBegan = now
		dl.timer.Set(now.Add(lingerGap))
	}
	dl.state = as
}

// retransmitLingering is the timer of a dial that is needed no longer. If it was called off because the primary answered again, a Nebula may still have
// answered it by another pair of addresses, whose return path is dead. That path has then lost the reply, and loses all of Nebula's data, while the
// primary answers every test. So message 1 is repeated from elsewhere, unless data on the primary, once any backlog has gone, shows that it is not so.
func (d *Dialer) retransmitLingering(dl *Dial, now mono.Time) {
	t, end := d.Table.Primary(dl.addr), dl.lingerBegan.Add(lingerTime)
	switch {
	case now >= end:
		d.end(dl)
	case dl.purpose <= ForLostTunnel && dl.state == Lingering && t != nil && t.Quirks().SendsBeforeConfirm && t.Activity().DataHeard < dl.lingerBegan.Add(lingerGap/2):
		if dl.purpose == ForSilence {
			d.sendFromPool(dl, 1, path.Handshake, now)
		}
		// A link that only sends loses the reply at every port. Nebula repeats it to wherever a copy comes from.
		if d.sentByOtherLink(dl, t.Path()) && d.Budget.Spend(path.Handshake, 1, 0, now) {
			d.send(dl, t.Path(), now)
		}
		dl.timer.Set(now.Add(lingerGap))
	default:
		dl.timer.Set(end)
	}
}

// sentByOtherLink reports whether message 1 has left from an address of another link than a direct path's.
func (d *Dialer) sentByOtherLink(dl *Dial, current plane.Path) bool {
	return !current.Fixed() && current.Addr != dl.wrong && slices.ContainsFunc(dl.tried, func(remote netip.AddrPort) bool {
		return slices.ContainsFunc(d.Self.Routes(remote, dl.attempts), func(r plane.Path) bool { return r.Local.IsValid() && !d.Self.Links.SameLink(r.Local, current.Local) })
	})
}
