package dial

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/handover"
	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/underlay"
)

// SavePeer notes the dial to a peer. Its message is handed over if the peer may already send on the tunnel that it makes.
func (d *Dialer) SavePeer(p *hostmap.Peer, saved *handover.Peer, now mono.Time) {
	if dl := d.byAddr[p.Addr]; dl != nil && dl.prepared() {
		if saved.Called = dl.wanted(); p.Primary() != nil && p.Primary().Quirks().SendsBeforeConfirm {
			saved.Call = d.save(dl, now)
		}
	}
}

func (d *Dialer) save(dl *Dial, now mono.Time) *handover.Call {
	return &handover.Call{
		Attempt: dl.attempt.Save(), Version: uint8(dl.version), Early: d.Plane.Early(dl.attempt.Index, now),
		Silence: dl.purpose == ForSilence, LostTunnel: dl.purpose == ForLostTunnel,
		CallBack: dl.purpose == ForReverse, Control: dl.purpose == ForControl, Data: dl.purpose == ForData,
	}
}

func purposeOf(saved *handover.Call) Purpose {
	switch {
	case saved.Silence:
		return ForSilence
	case saved.LostTunnel:
		return ForLostTunnel
	case saved.CallBack:
		return ForReverse
	case saved.Control:
		return ForControl
	case saved.Data:
		return ForData
	}
	return ForRenewal
}

// maxFirstDials bounds those that are handed over, as each adds a public-key operation to the pause.
const maxFirstDials = 128

// SaveFirstDials takes the newest, since the others are more often to hosts that are away.
func (d *Dialer) SaveFirstDials(now mono.Time) (saved []handover.FirstCall) {
	addrs := slices.DeleteFunc(hostmap.SortedAddrs(d.byAddr), func(addr netip.Addr) bool {
		return !d.byAddr[addr].prepared() || d.Table.Primary(addr) != nil
	})
	slices.SortStableFunc(addrs, func(a, b netip.Addr) int { return cmp.Compare(d.byAddr[b].began, d.byAddr[a].began) })
	for _, addr := range addrs[:min(len(addrs), maxFirstDials)] {
		dl := d.byAddr[addr]
		saved = append(saved, handover.FirstCall{Addr: addr, Call: *d.save(dl, now), Lingering: !dl.wanted()})
	}
	return saved
}

// inheritedDial is a handshake that was out.
type inheritedDial struct {
	addr      netip.Addr
	attempt   *handshake.Attempt
	saved     *handover.Call
	lingering bool
}

// Inherit takes a handshake that was out, if one was. The plane keeps its tunnel's data from now on, as that may be read before Resume.
func (d *Dialer) Inherit(saved *handover.Call, addr netip.Addr, lingering bool, now mono.Time) {
	if saved == nil {
		return
	}
	if attempt, err := d.Self.Handshakes.Inherit(saved.Attempt); err == nil {
		d.Plane.InheritEarly(attempt.Index, addr, saved.Early, len(d.Self.Ports), now)
		d.inherited = append(d.inherited, inheritedDial{addr, attempt, saved, lingering})
	}
}

// Resume goes on with the dials that Inherit has taken.
func (d *Dialer) Resume(now mono.Time) {
	for _, old := range d.inherited {
		d.resume(old, now)
	}
	d.inherited = nil
}

// resume goes on with another process's dial. That may have read the reply, so message 1 is repeated if it is still wanted.
func (d *Dialer) resume(old inheritedDial, now mono.Time) {
	why, t := purposeOf(old.saved), d.Table.Primary(old.addr)
	if d.byAddr[old.addr] != nil {
		d.Plane.Unexpect(old.attempt.Index)
		return
	}
	dl := d.add(old.addr, why, cert.Version(old.saved.Version), now)
	dl.sent = now
	if d.expect(dl, old.attempt, d.Self.Handshakes); old.lingering {
		d.linger(dl, Lingering, now)
		return
	}
	if t != nil && why < ForRenewal { // so that an answer on the old tunnel calls it off
		d.mesh.Verify(t, hostmap.Unheard, now)
	}
	d.try(dl, now)
	if t == nil {
		d.ask(dl, now)
	}
}

// SaveLastWays lists them oldest first.
func (d *Dialer) SaveLastWays() (saved []handover.LastWay) {
	for _, peer := range d.lastWays.order {
		saved = append(saved, handover.LastWay{Addr: peer, Path: d.lastWays.byPeer[peer].Save()})
	}
	return saved
}

// InheritLastWays takes what SaveLastWays returned.
func (d *Dialer) InheritLastWays(saved []handover.LastWay) {
	for _, last := range saved {
		if way, direct := underlay.InheritDirect(last.Path, len(d.Self.Ports)); direct || way == (underlay.Path{}) {
			d.lastWays.add(last.Addr, way)
		}
	}
}
