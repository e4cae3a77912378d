package policy

import (
	"net/netip"
	"reflect"
	"testing"

	"laneway/internal/config"
)

func TestRulesSayWhoListensForTCPAndWhere(t *testing.T) {
	north, south := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	at := func(host string, port uint16) []config.HostPort { return []config.HostPort{{Host: host, Port: port}} }
	rules := &Rules{Relays: []netip.Addr{north}, TCP: []Lighthouse{{north, at("north", 443)}, {south, at("south", 8443)}}}
	type remotes = map[netip.Addr][]config.HostPort
	for _, c := range []struct {
		own          netip.Addr
		before, want config.Relay
	}{
		{north, config.Relay{}, config.Relay{TCPListen: ":443", TCPRemotes: remotes{south: at("south", 8443)}}},
		{north, config.Relay{TCPListen: ":4443"}, config.Relay{TCPListen: ":4443", TCPRemotes: remotes{south: at("south", 8443)}}},
		{south.Next(), config.Relay{TCPRemotes: remotes{north: at("near", 1)}}, config.Relay{TCPRemotes: remotes{north: append(at("near", 1), at("north", 443)...), south: at("south", 8443)}}},
	} {
		cfg, own := config.Config{Relay: c.before}, len(c.before.TCPRemotes)
		rules.addRoles(&cfg, []netip.Addr{c.own})
		if got := cfg.Relay; got.TCPListen != c.want.TCPListen || !reflect.DeepEqual(got.TCPRemotes, c.want.TCPRemotes) {
			t.Errorf("%s has %+v, want %+v", c.own, got, c.want)
		}
		if len(c.before.TCPRemotes) != own {
			t.Error("the host's own map was changed")
		}
	}
}
