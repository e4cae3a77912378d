package config

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func TestRules(t *testing.T) {
	for _, tc := range []struct {
		text    string
		want    []Rule
		warning string
	}{
		{"proto: udp, port: '53', host: dns", []Rule{{Proto: ProtoUDP, Ports: PortRange{53, 53}, Host: "dns"}}, ""},
		{"proto: any, code: 1 - 2, group: [yes]", []Rule{{Ports: PortRange{1, 2}, Groups: []string{"yes"}}}, ""},
		{"proto: any, port: fragment, groups: '007'", []Rule{{Fragment: true, Groups: []string{"007"}}}, ""},
		{"proto: icmp, cidr: 10.0.0.9/24", []Rule{{Proto: ProtoICMP, CIDR: cidr("10.0.0.0/24")}}, ""},
		{"proto: any, port: 0, cidr: any, local_cidr: any", []Rule{{AnyLocal: true}}, ""},
		{"proto: any, port: 1-70000, ca_sha: AB, comment: x, x-owner: me", []Rule{{Ports: PortRange{1, 65535}, CASha: "ab"}}, ""},
		{"proto: any, port: any, host: [a, b], group: g", []Rule{{Groups: []string{"g"}}}, "a rule for each"},
		{"proto: any, port: 0-65535, host: any, cidr: 0.0.0.0/0", []Rule{{}}, ""},
		{"proto: any, port: any, host: '', group: g, groups: []", []Rule{{Groups: []string{"g"}}}, ""},
		{"proto: any, port: 70000, host: any", nil, "matches nothing"},
		{"proto: any, port: any, host: ~, ca_name: ca", nil, "matches nothing"},
		{"proto: any, port: any, host: any, ca_sha: ~", nil, "matches nothing"},
	} {
		t.Run(tc.text, func(t *testing.T) {
			f := mustParse(t, "firewall: {inbound: [{"+tc.text+"}]}")
			if diff := cmp.Diff(tc.want, f.Config.Firewall.Inbound, compare); diff != "" {
				t.Error(diff)
			}
			wantWarning(t, f.Warnings, tc.warning)
		})
	}
}

func TestBadRules(t *testing.T) {
	for text, want := range map[string]string{
		"port: 1, host: any":                          "inbound[0]: proto is missing",
		"proto: sctp, port: 1, host: any":             "inbound[0].proto: expected one of",
		"proto: tcp, host: any":                       "port is missing",
		"proto: tcp, port: ssh, host: any":            `inbound[0].port: expected a port, a rising range such as 200-901, any or fragment, got "ssh"`,
		"proto: tcp, port: 9-1, host: any":            "a rising range",
		"proto: tcp, port: 0--1, host: any":           "a rising range",
		"proto: tcp, port: [80, 443], host: any":      "a rule for each",
		"proto: tcp, port: 1, code: 1, host: any":     "not both",
		"proto: tcp, port: 1":                         "whom the rule admits",
		"proto: tcp, port: 1, group: a, groups: [b]":  "not both",
		"proto: tcp, port: 1, group: [a, b]":          "use groups",
		"proto: tcp, port: 1, groups: [a, ~]":         "groups[1]: expected text",
		"proto: tcp, port: 1, cidr: 10.0.0.1":         "expected a network",
		"proto: tcp, port: 1, local_cidr: everything": "expected a network",
	} {
		if _, err := parse("firewall: {inbound: [{" + text + "}]}"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error = %v, want %q", text, err, want)
		}
	}
}

func TestAllowListAgainstModel(t *testing.T) {
	address := rapid.Custom(func(t *rapid.T) netip.Addr {
		return netip.AddrFrom4([4]byte{rapid.Byte().Draw(t, "first byte")})
	})
	network := rapid.Custom(func(t *rapid.T) netip.Prefix {
		return netip.PrefixFrom(address.Draw(t, "address"), rapid.IntRange(0, 8).Draw(t, "bits")).Masked()
	})
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.MapOfN(network, rapid.Bool(), 0, 6).Draw(t, "entries")
		a := address.Draw(t, "address")
		values := map[bool]bool{}
		for _, allow := range entries {
			values[allow] = true
		}
		_, hasDefault := entries[cidr("0.0.0.0/0")]
		list, err := NewAllowList(entries)
		if (err != nil) != (len(values) == 2 && !hasDefault) {
			t.Fatalf("error = %v", err)
		} else if err != nil {
			return
		}
		want := !values[true]
		for bits := range 9 {
			if allow, ok := entries[netip.PrefixFrom(a, bits).Masked()]; ok {
				want = allow
			}
		}
		if list.Allow(a) != want || list.Allow(netip.AddrFrom16(a.As16())) != want || !list.Allow(ip("2001:db8::1")) {
			t.Fatalf("want %v for both spellings of %v, and IPv6 allowed", want, a)
		}
	})
}

func TestRemoteAndLocalAllowLists(t *testing.T) {
	lh := mustParse(t, `lighthouse:
  remote_allow_list: {192.0.2.128/25: false}
  remote_allow_ranges: {10.0.0.0/8: {198.51.100.0/24: true}, 10.1.0.0/16: {192.0.2.0/24: true}}
  local_allow_list: {interfaces: {'docker.*': false}}`).Config.Lighthouse
	for _, tc := range []struct {
		overlay, underlay string
		want              bool
	}{
		{"10.1.0.1", "192.0.2.1", true},
		{"10.1.0.1", "192.0.2.200", false},
		{"10.1.0.1", "198.51.100.1", false},
		{"10.2.0.1", "198.51.100.1", true},
		{"11.0.0.1", "203.0.113.1", true},
	} {
		if got := lh.RemoteAllow.AllowAll([]netip.Addr{ip("11.0.0.1"), ip(tc.overlay)}, ip(tc.underlay)); got != tc.want {
			t.Errorf("%v: got %v", tc, got)
		}
	}
	if lh.LocalAllow.AllowInterface("docker0") || !lh.LocalAllow.AllowInterface("mydocker0") || !(LocalAllowList{}).AllowInterface("eth0") {
		t.Error("patterns must match whole names, and no pattern must allow all")
	}
}

func TestChecksAgainstTheCertificate(t *testing.T) {
	networks := []netip.Prefix{cidr("10.0.0.5/24")}
	for text, want := range map[string][2]string{ // a warning, an error
		"tun: {unsafe_routes: [{route: 10.0.0.0/8, via: 10.0.0.1}]}":                                                        {"", "<nil>"},
		"tun: {unsafe_routes: [{route: 10.0.0.0/25, via: 10.0.0.1}]}":                                                       {"", "c.yml:1: tun.unsafe_routes: 10.0.0.0/25 is inside"},
		"tun: {unsafe_routes: [{route: 1.0.0.0/8, via: 10.9.0.1}]}":                                                         {"gateway 10.9.0.1 is outside", "<nil>"},
		"tun: {routes: [{route: 10.0.0.0/16, mtu: 500}]}":                                                                   {"", "is outside the overlay"},
		"listen: {rate_caps: {range: 10.0.0.0/24, rate: 1 Mbit}}":                                                           {"", "c.yml:1: listen.rate_caps: 10.0.0.0/24 is inside the overlay"},
		"listen: {rate_caps: {range: 10.0.0.0/8, rate: 1 Mbit}}":                                                            {"", "<nil>"},
		"listen: {rate_caps: {range: 1.2.0.0/16, rate: 1 Mbit}}\ntun: {unsafe_routes: [{route: 1.0.0.0/8, via: 10.0.0.1}]}": {"is an unsafe route's", "<nil>"},
		"static_host_map: {10.9.0.1: 'a:1'}":                                                                                {"10.9.0.1 is outside", "<nil>"},
	} {
		warnings, err := mustParse(t, text).CheckOverlay(networks)
		wantWarning(t, warnings, want[0])
		if (err == nil) != (want[1] == "<nil>") || err != nil && !strings.Contains(err.Error(), want[1]) {
			t.Errorf("%s: error = %v, want %s", text, err, want[1])
		}
	}
	unsafe := []netip.Prefix{cidr("172.16.0.0/24")}
	wantWarning(t, mustParse(t, "firewall: {inbound: [{proto: icmp, host: any}]}").CheckGateway(unsafe), "add local_cidr")
	wantWarning(t, mustParse(t, "firewall: {inbound: [{proto: icmp, local_cidr: 172.16.0.0/25}]}").CheckGateway(unsafe), "")
}
