package mesh

import (
	"net/netip"
	"slices"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// relaysTo returns the relays to call a host by. One that lists none, yet was on a relay, had called us by one of ours.
func (d *dialer) relaysTo(addr netip.Addr) []netip.Addr {
	listed, dl := d.discovery.Relays(addr), d.byAddr[addr]
	if len(listed) == 0 && (d.relayed(addr) || dl != nil && dl.byRelay) {
		listed = slices.Clone(d.Self.cfg.Relay.Relays)
	}
	// A renewal must work wherever the old tunnel does.
	if t := d.Table.primaries[addr]; t != nil {
		if hop := d.mesh.RelayTunnel(t.Path()); hop != nil && !slices.ContainsFunc(hop.cert.Addrs, func(a netip.Addr) bool { return slices.Contains(listed, a) }) {
			return append(slices.Clip(listed), hop.peer.addr)
		}
	}
	return listed
}

func (d *dialer) relayed(addr netip.Addr) bool {
	t := d.Table.primaries[addr]
	return t != nil && t.relayed()
}

// startForRelay leaves half the table free, since any peer can ask a relay for any address.
func (d *dialer) startForRelay(addr netip.Addr, now mono.Time) {
	if !d.Plane.Overflows.Full(bound.PendingHandshakes, len(d.byAddr), maxDials/2) {
		d.start(addr, forControl, 0, now)
	}
}

// relayFirst reports whether a dial must still keep to the relay that its Nebula is on. Nebula takes the source of any
// direct copy for our address, though it may be unable to send there, and then never returns to the relay.
func (d *dialer) relayFirst(dl *dial, now mono.Time) bool {
	t := d.Table.primaries[dl.addr]
	return t != nil && t.relayed() && t.Quirks().RoamsOnAnyPacket && d.Self.cfg.Relay.UseRelays && now.Sub(dl.began) < relayLead+2*t.roundTrip()
}

// relayReady sends message 1 through a relay that has just said yes.
//
// A Nebula behind a Laneway relay may have been silent only because one of them was paused. The relay's yes then passes its
// backlog of frames, which is given time to call the dial off: Nebula drops its own packets for a moment as it takes a relayed handshake.
func (d *dialer) relayReady(addr netip.Addr, hop *tunnel, via plane.Path, now mono.Time) {
	dl, t := d.sending(addr), d.Table.primaries[addr]
	switch {
	case dl == nil:
	case dl.purpose > forLostTunnel || t == nil || !t.Quirks().DropsDataOnRelayedHandshake || t.Path() != via || hop.Quirks().RelayPausesOnRequest || d.mesh.Health(t).ResetReceived:
		d.send(dl, via, now)
	case dl.state == Sent:
		dl.state = AwaitingBacklog
		d.Out.test(t, now)
		dl.afterBacklog = d.Timers.New(func(now mono.Time) {
			if dl.state == AwaitingBacklog {
				dl.state = Sent
				d.send(dl, via, now)
			}
		})
		dl.afterBacklog.Set(now.Add(backlogTime + t.roundTrip()))
	}
}
