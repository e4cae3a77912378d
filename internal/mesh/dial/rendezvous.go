package dial

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// A dial for data that is still unanswered calls its peer through the lighthouses with every other attempt from lateCall on,
// by when a hole punch at the default punchy.delay is due. If the peer may be behind a NAT, attempt earlyCall calls too.
const earlyCall, lateCall = 2, 5

// invitation is a peer's request for message 1 at an address, from so many of the pool's ports.
type invitation struct {
	to    netip.AddrPort
	ports int
}

func (d *Dialer) call(dl *Dial, now mono.Time) {
	switch {
	case dl.purpose != ForData || len(dl.tried) == 0 || dl.retry.crowded:
	case dl.rounds == earlyCall-1 && len(dl.tried) > 1:
		d.mesh.Call(dl.addr, wire.NeedPunch, now)
	case dl.attempts < lateCall || dl.attempts%2 == 0:
	case d.Self.Config.Relay.UseRelays && len(d.knownRelays(dl.addr)) > 0:
		d.mesh.Call(dl.addr, wire.NeedDirect, now)
	default:
		d.mesh.Call(dl.addr, wire.NeedTunnel, now)
	}
}

// CallAnswered takes what a host that is being dialled has said through a lighthouse. It has just opened its NAT.
func (d *Dialer) CallAnswered(msg *wire.Rendezvous, now mono.Time) {
	dl := d.sending(msg.Peer)
	if dl == nil {
		return
	}
	if dl.answer == nil && msg.Step == wire.StepAnswer && msg.NAT != wire.NoNAT {
		for _, route := range d.Self.Routes(msg.Seen, 1) {
			d.send(dl, route, now)
		}
	}
	dl.answer = msg
}

// DialFromPool sends message 1 to an address from the listen port and so many of the pool's, as soon as there is one.
func (d *Dialer) DialFromPool(addr netip.Addr, to netip.AddrPort, ports int, now mono.Time) {
	if dl := d.start(addr, ForReverse, 0, now); dl != nil {
		dl.invited = invitation{to, ports}
		if dl.prepared() {
			d.acceptInvitation(dl, now)
		}
	}
}

func (d *Dialer) acceptInvitation(dl *Dial, now mono.Time) {
	to, ports := dl.invited.to, min(1+dl.invited.ports, len(d.Self.Ports))
	if dl.invited = (invitation{}); !to.IsValid() || !d.Budget.Spend(path.Handshake, ports, 0, now) {
		return
	}
	for _, route := range d.Self.Routes(to, 1) {
		for route.Port = range ports {
			d.send(dl, route, now)
		}
	}
}
