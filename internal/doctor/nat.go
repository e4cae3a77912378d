package doctor

import (
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/api"
)

const fixRelay = "set relay.am_relay on a host with a public address, and list it in relay.relays on both hosts"

// nat says what kind the host is behind. None is a fault in itself.
func nat(h api.Host) api.Finding {
	const c check = "nat"
	seen, n := some(h.NAT.Seen, netip.AddrPort.String), h.NAT
	switch {
	case n.Kind == api.NATNone:
		return c.ok("No NAT: peers see this host at %s.", seen)
	case n.Kind == api.NATKeepsPorts:
		return c.ok("Behind a NAT that keeps ports: peers see this host at %s.", seen)
	case n.Kind != api.NATChangesPorts:
		return c.ok("The kind of NAT is not known. It shows once a Laneway in static_host_map is connected.")
	case n.HasRelay:
		return c.ok("Behind a NAT that changes ports: peers see this host at %s. Lanes hold %d sessions in it, and lanes.nat.sessions is %d.", seen, n.Sessions, n.MaxSessions)
	}
	return c.is(api.Warning, fixRelay, "Behind a NAT that changes ports, and with no relay: peers see this host at %s. Those behind another such NAT may not reach it.", seen)
}

// whyUnanswered tells apart, as far as it can, the reasons for which a peer whose address is known does not answer. The fix may be empty.
func whyUnanswered(own api.NAT, p api.Pending) (why, fix string) {
	at := fmt.Sprintf("%s does not answer at %s", p.Addr, some(p.Remotes, netip.AddrPort.String))
	kinds := []string{own.Kind, p.PeerNAT}
	switch {
	case p.Refused:
		return fmt.Sprintf("%s refuses this host's certificate", p.Addr), "read its log for the reason, then correct pki.ca or pki.blocklist there, or pki.cert here"
	case p.PeerNAT == "":
		return at + ": it is down, UDP is blocked, or it refuses this host's certificate", ""
	case slices.Contains(kinds, api.NATNone) || !slices.Contains(kinds, api.NATChangesPorts):
		return at + ", though it does through a lighthouse: UDP between the two hosts is probably blocked", "open that port in the firewalls between them, or " + fixRelay
	case len(p.Relays) > 0:
		return at + ": both hosts are behind NATs, at least one changes ports, and the relay " + some(p.Relays, netip.Addr.String) + " does not join them",
			"check that the relay is up and has relay.am_relay set, and that relay.use_relays is not off here"
	}
	return at + ": both hosts are behind NATs, at least one changes ports, and it lists no relay", fixRelay
}
