package dial

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// lastResortAfter gives the direct path time for a hole punch at the default punchy.delay, and for the retry behind it.
const lastResortAfter = 1500 * time.Millisecond

// ownRelayUse is why a dial goes by this host's own relays, if its peer lists none.
type ownRelayUse uint8

const (
	notNeeded ownRelayUse = iota
	// lastResort: the peer has an address, and is silent there. Its own dial to us would take those relays.
	lastResort
	// wasRelayed: the peer was on a relay, so it had dialled us by one of them.
	wasRelayed
)

// considerOwnRelays precedes each retry. A scan has no address to try, and a host with a queue of callers is only slow.
func (dl *Dial) considerOwnRelays(now mono.Time) {
	overdue := dl.retry.again || now.Sub(dl.began) >= lastResortAfter && !dl.sparesCrowd()
	if overdue && dl.purpose == ForData && len(dl.tried) > 0 && !dl.retry.queued && !dl.retry.resumed && dl.lastErr == nil {
		dl.ownRelays = max(dl.ownRelays, lastResort)
	}
}

// RelaysTo returns the relays to dial a host by.
func (d *Dialer) RelaysTo(addr netip.Addr) []netip.Addr {
	known := d.knownRelays(addr)
	if dl := d.byAddr[addr]; len(known) == 0 && dl != nil && dl.ownRelays == lastResort && !d.needsDirect(addr) {
		return slices.Clone(d.Self.Config.Relay.Relays)
	}
	return known
}

// needsDirect reports whether a host could not serve this one through a relay.
func (d *Dialer) needsDirect(addr netip.Addr) bool {
	return d.discovery.IsLighthouse(addr) || slices.Contains(d.Self.Config.Relay.Relays, addr)
}

// knownRelays returns those that a host lists or has been reached by.
func (d *Dialer) knownRelays(addr netip.Addr) []netip.Addr {
	listed, dl := d.discovery.Relays(addr), d.byAddr[addr]
	if len(listed) == 0 && (d.relayed(addr) || d.lastWays.relayed(addr) || dl != nil && dl.ownRelays == wasRelayed) {
		listed = slices.Clone(d.Self.Config.Relay.Relays)
	}
	// A renewal must work wherever the old tunnel does.
	if t := d.Table.Primary(addr); t != nil {
		if hop := d.mesh.RelayTunnel(t.Path()); hop != nil && !slices.ContainsFunc(hop.Cert.Addrs, func(a netip.Addr) bool { return slices.Contains(listed, a) }) {
			return append(slices.Clip(listed), hop.Peer.Addr)
		}
	}
	return listed
}

func (d *Dialer) relayed(addr netip.Addr) bool {
	t := d.Table.Primary(addr)
	return t != nil && t.Relayed()
}

// StartForRelay leaves half the table free, since any peer can ask a relay for any address.
func (d *Dialer) StartForRelay(addr netip.Addr, now mono.Time) {
	if !d.Plane.Overflows.Full(bound.PendingHandshakes, len(d.byAddr), MaxDials/2) {
		d.start(addr, ForControl, 0, now)
	}
}

// StartRelayed makes sure of a dial to a host that an earlier daemon had on a relay.
func (d *Dialer) StartRelayed(addr netip.Addr, now mono.Time) {
	if dl := d.start(addr, ForControl, 0, now); dl != nil {
		dl.ownRelays = wasRelayed
	}
}

// relayFirst reports whether a dial must still keep to the relay that its Nebula is on. Nebula takes the source of any
// direct copy for our address, though it may be unable to send there, and then never returns to the relay.
func (d *Dialer) relayFirst(dl *Dial, now mono.Time) bool {
	t := d.Table.Primary(dl.addr)
	return t != nil && t.Relayed() && t.Quirks().RoamsOnAnyPacket && d.Self.Config.Relay.UseRelays && now.Sub(dl.began) < relayLead+2*t.RoundTrip()
}

// RelayReady sends message 1 through a relay that has just said yes.
//
// A Nebula behind a Laneway relay may have been silent only because one of them was paused. The relay's yes then passes its
// backlog of frames, which is given time to call the dial off: Nebula drops its own packets for a moment as it takes a relayed handshake.
func (d *Dialer) RelayReady(addr netip.Addr, hop *hostmap.Tunnel, via plane.Path, now mono.Time) {
	dl, t := d.sending(addr), d.Table.Primary(addr)
	switch {
	case dl == nil:
	case dl.purpose > ForLostTunnel || t == nil || !t.Quirks().DropsDataOnRelayedHandshake || t.Path() != via || hop.Quirks().RelayPausesOnRequest || d.mesh.Health(t).ResetReceived:
		d.send(dl, via, now)
	case dl.state == Sent:
		d.Out.Test(t, now)
		d.waitAs(dl, AwaitingBacklog, now.Add(backlogTime+t.RoundTrip()), func(now mono.Time) { d.send(dl, via, now) })
	}
}
