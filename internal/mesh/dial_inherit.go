package mesh

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/handover"
	"laneway/internal/handshake"
	"laneway/internal/mono"
)

// savePeer notes the dial to a peer. Its message is handed over if the peer may already send on the tunnel that it makes.
func (d *dialer) savePeer(p *peer, saved *handover.Peer, now mono.Time) {
	if dl := d.byAddr[p.addr]; dl != nil && dl.prepared() {
		if saved.Called = dl.wanted(); p.primary != nil && p.primary.Quirks().SendsBeforeConfirm {
			saved.Call = d.save(dl, now)
		}
	}
}

func (d *dialer) save(dl *dial, now mono.Time) *handover.Call {
	return &handover.Call{
		Attempt: dl.attempt.Save(), Version: uint8(dl.version), Early: d.Plane.Early(dl.attempt.Index, now),
		Silence: dl.purpose == forSilence, LostTunnel: dl.purpose == forLostTunnel,
		CallBack: dl.purpose == forCallBack, Control: dl.purpose == forControl, Data: dl.purpose == forData,
	}
}

func purposeOf(saved *handover.Call) purpose {
	switch {
	case saved.Silence:
		return forSilence
	case saved.LostTunnel:
		return forLostTunnel
	case saved.CallBack:
		return forCallBack
	case saved.Control:
		return forControl
	case saved.Data:
		return forData
	}
	return forRenewal
}

// maxFirstCalls bounds those that are handed over, as each adds a public-key operation to the pause.
const maxFirstCalls = 128

// saveFirstCalls takes the newest, since the others are more often to hosts that are away.
func (d *dialer) saveFirstCalls(now mono.Time) (saved []handover.FirstCall) {
	addrs := slices.DeleteFunc(sortedAddrs(d.byAddr), func(addr netip.Addr) bool {
		return !d.byAddr[addr].prepared() || d.Table.primaries[addr] != nil
	})
	slices.SortStableFunc(addrs, func(a, b netip.Addr) int { return cmp.Compare(d.byAddr[b].began, d.byAddr[a].began) })
	for _, addr := range addrs[:min(len(addrs), maxFirstCalls)] {
		dl := d.byAddr[addr]
		saved = append(saved, handover.FirstCall{Addr: addr, Call: *d.save(dl, now), Lingering: !dl.wanted()})
	}
	return saved
}

// inheritedCall is a handshake that was out.
type inheritedCall struct {
	addr      netip.Addr
	attempt   *handshake.Attempt
	saved     *handover.Call
	lingering bool
}

// Inherit takes a handshake that was out, if one was. The plane keeps its tunnel's data from now on, as that may be read before Resume.
func (d *dialer) Inherit(saved *handover.Call, addr netip.Addr, lingering bool, now mono.Time) {
	if saved == nil {
		return
	}
	if attempt, err := d.Self.host.Inherit(saved.Attempt); err == nil {
		d.Plane.InheritEarly(attempt.Index, addr, saved.Early, len(d.Self.ports), now)
		d.inherited = append(d.inherited, inheritedCall{addr, attempt, saved, lingering})
	}
}

// Resume goes on with the dials that Inherit has taken.
func (d *dialer) Resume(now mono.Time) {
	for _, call := range d.inherited {
		d.resume(call, now)
	}
	d.inherited = nil
}

// resume goes on with another process's dial. That may have read the reply, so message 1 is repeated if it is still wanted.
func (d *dialer) resume(call inheritedCall, now mono.Time) {
	why, t := purposeOf(call.saved), d.Table.primaries[call.addr]
	if d.byAddr[call.addr] != nil {
		d.Plane.Unexpect(call.attempt.Index)
		return
	}
	dl := d.add(call.addr, why, cert.Version(call.saved.Version), now)
	dl.sent = now
	if d.expect(dl, call.attempt, d.Self.host); call.lingering {
		d.linger(dl, Lingering, now)
		return
	}
	if t != nil && why < forRenewal { // so that an answer on the old tunnel calls it off
		d.mesh.Verify(t, unheard, now)
	}
	d.try(dl, now)
	if t == nil {
		d.ask(dl, now)
	}
}
