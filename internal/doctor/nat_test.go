package doctor

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/api"
)

func TestFailedFirstContactsAreToldApart(t *testing.T) {
	relays := []netip.Addr{netip.MustParseAddr("10.42.0.1")}
	for want, c := range map[string]struct {
		own     string
		pending api.Pending
	}{
		"it is down, UDP is blocked, or":            {api.NATChangesPorts, api.Pending{}},
		"10.42.0.2 refuses this host's certificate": {api.NATNone, api.Pending{PeerNAT: api.NATNone, Refused: true}},
		"UDP between the two hosts":                 {api.NATChangesPorts, api.Pending{PeerNAT: api.NATNone}},
		"it lists no relay":                         {api.NATKeepsPorts, api.Pending{PeerNAT: api.NATChangesPorts}},
		"the relay 10.42.0.1 does not join them":    {api.NATChangesPorts, api.Pending{PeerNAT: api.NATChangesPorts, Relays: relays}},
	} {
		c.pending.Addr, c.pending.Remotes = netip.MustParseAddr("10.42.0.2"), []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:4242")}
		if got := Unanswered(api.NAT{Kind: c.own}, c.pending); !strings.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}

func TestOnlyAHardNATWithNoRelayIsAWarning(t *testing.T) {
	for _, kind := range []string{api.NATUnknown, api.NATNone, api.NATKeepsPorts, api.NATChangesPorts} {
		for _, relay := range []bool{false, true} {
			f := nat(api.Host{NAT: api.NAT{Kind: kind, HasRelay: relay}})
			if warns := f.Severity != api.OK; warns != (kind == api.NATChangesPorts && !relay) {
				t.Errorf("%s, relay %t: %+v", kind, relay, f)
			}
		}
	}
}
