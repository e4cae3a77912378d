package dial

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/timer"
)

const (
	// ownRelayCheck is how often the tunnels to this host's relays are looked at.
	ownRelayCheck = 5 * time.Second
	// The gap between the handshakes with a relay that does not answer doubles from firstRelayRetry to lastRelayRetry.
	firstRelayRetry, lastRelayRetry = 10 * time.Second, 2 * time.Minute
)

// ownRelays keeps a tunnel to each of relay.relays. Peers seek this host there, and its NAT may not let a relay's own handshake in.
type ownRelays struct {
	check   *timer.Timer
	retries map[netip.Addr]path.Backoff
}

// KeepRelays follows each change of the configuration.
func (d *Dialer) KeepRelays(now mono.Time) {
	o := &d.ownRelays
	o.check.Stop()
	o.retries = map[netip.Addr]path.Backoff{}
	d.checkRelaysAt(now)
}

func (d *Dialer) checkRelaysAt(when mono.Time) {
	if len(d.Self.Config.Relay.Relays) > 0 && !d.Self.AsNebula {
		d.ownRelays.check.Set(when)
	}
}

func (d *Dialer) dialMissingRelays(now mono.Time) {
	o := &d.ownRelays
	for _, relay := range d.Self.Config.Relay.Relays {
		switch retry := o.retries[relay]; {
		case d.Table.Primary(relay) != nil:
			delete(o.retries, relay)
		case d.discovery.Expects(relay) || len(d.Table.TunnelsTo(relay)) > 0:
			// Its own handshake is under way. A Nebula would finish both, and the move to the second tunnel can lose data.
		case !d.located(relay) && !slices.ContainsFunc(d.Self.Config.Lighthouse.Hosts, func(l netip.Addr) bool { return d.Table.Primary(l) != nil }):
			// A handshake would use up its quick retries before it had an address.
		case now >= retry.At:
			retry.Fail(d.Rand, firstRelayRetry, lastRelayRetry, now)
			o.retries[relay] = retry
			d.start(relay, ForControl, 0, now)
		}
	}
	d.checkRelaysAt(hostmap.OnGrid(now.Add(ownRelayCheck)))
}
