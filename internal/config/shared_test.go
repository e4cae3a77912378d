package config

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var ownNetworks = []netip.Prefix{netip.MustParsePrefix("10.42.0.7/16")}

func sharedOf(t *testing.T, settings string) Shared {
	t.Helper()
	rules, err := ParseSharedRules("rules.yml", []byte("settings: "+settings))
	if err != nil {
		t.Fatal(err)
	}
	return rules.Settings
}

func ownFile(t *testing.T, text string) *File {
	t.Helper()
	f, err := Parse("own.yml", []byte("pki: {ca: a, cert: b, key: c}\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestSharedSettingsMeanWhatAHostsOwnWould(t *testing.T) {
	const text = `{tun: {mtu: 1400, unsafe_routes: [{route: 172.16.1.0/24, via: 10.42.0.9}]}, lanes: {count: 8, stripe: yes, links: {never: ["docker*", "010"]}},
  listen: {rate_caps: [{range: 192.0.2.0/24, rate: 2 Gbit/s, note: "two\nlines"}]}, stats: {type: prometheus, listen: "[::]:9100", path: /metrics},
  lighthouse: {local_allow_list: {interfaces: {'veth.*': false}}, dns: {suffix: farm.example}}}`
	got, skipped, err := ownFile(t, "").With(sharedOf(t, text), ownNetworks)
	if err != nil || skipped.Own != nil || skipped.Unknown != nil {
		t.Fatal(skipped, err)
	}
	own, err := Parse("own.yml", []byte("{pki: {ca: a, cert: b, key: c}, "+text[1:]))
	if err != nil || !reflect.DeepEqual(got.Config, own.Config) {
		t.Errorf("got %+v, want %+v, %v", got.Config, own.Config, err)
	}
}

func TestAHostsOwnFilesWin(t *testing.T) {
	shared := sharedOf(t, "{tun.mtu: 1400, lanes: {count: 4, stripe: true}, punchy: {respond: false}, routines: 2}")
	f := ownFile(t, "tun: {mtu: 1300, routines: 3}\nlanes: {count: 4}\npunch_back: true")
	got, skipped, err := f.With(shared, ownNetworks)
	if err != nil {
		t.Fatal(err)
	}
	if c := got.Config; c.Tun.MTU != 1300 || !c.Lanes.Stripe || !c.Punchy.Respond || c.Routines != 3 || f.Config.Lanes.Stripe {
		t.Errorf("the host has %+v", c)
	}
	if want := []string{"punchy.respond", "routines", "tun.mtu"}; !slices.Equal(skipped.Own, want) {
		t.Errorf("it differs in %q, want %q", skipped.Own, want)
	}
	f = ownFile(t, "fleet: {shared_rules: false}")
	if got, _, err := f.With(shared, ownNetworks); err != nil || !reflect.DeepEqual(got.Config, f.Config) {
		t.Errorf("a host that takes no shared rules has %+v, %v", got.Config, err)
	}
}

func TestNoSharedKeyReachesFilesIdentityOrTrust(t *testing.T) {
	rows := sharedSettings(Default())
	for _, key := range []string{
		"pki.ca", "pki.cert", "pki.key", "pki.blocklist", "pki.disconnect_invalid", "cipher", "fleet.policy", "fleet.authorities", "fleet.shared_rules",
		"fleet.admit_unconfirmed", "state.dir", "control.socket", "local_api.control.socket", "local_api.info.socket_mode", "stats.host", "stats.prefix",
		"stats.protocol", "tun.dev", "tun.disabled", "userspace.socks5", "userspace.expose", "listen.port", "listen.so_mark", "firewall.inbound",
		"firewall.default_local_cidr_any", "sshd.host_key", "punchy",
	} {
		if _, err := ParseSharedRules("rules.yml", fmt.Appendf(nil, "groups: {g: {settings: {%s: x}}}", key)); err == nil {
			t.Errorf("the authority takes %s", key)
		}
		f := ownFile(t, "")
		if got, skipped, err := f.With(Shared{key: "x"}, ownNetworks); err != nil || !reflect.DeepEqual(got.Config, f.Config) || len(skipped.Unknown) != 1 {
			t.Errorf("a host takes %s: %+v, %v", key, skipped, err)
		}
	}
	for key := range rows {
		_, name := splitKey(key)
		if slices.ContainsFunc([]string{"file", "dir", "socket", "command", "script", "exec"}, func(word string) bool { return strings.Contains(name, word) }) {
			t.Errorf("%s is shared", key)
		}
	}
}

func TestMistakesInSharedSettingsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"settings:\n  tun:\n    mtuu: 1400":          "rules.yml:3: settings.tun.mtuu: unknown key. Did you mean tun.mtu?",
		"settings:\n  mtu: 1400":                     "rules.yml:2: settings.mtu: unknown key. Did you mean tun.mtu?",
		"settings: {tun: {mtu: big}}":                "rules.yml:1: settings.tun.mtu: expected",
		"settings: {tun: 1400}":                      "settings.tun: expected a section",
		"settings: [tun]":                            "settings: expected a host's own keys",
		"settings: {tun.mtu: 1400, tun: {mtu: 900}}": "settings.tun.mtu: is given twice",
		"groups: {g: {settings: {pki: {ca: x}}}}":    "groups.g.settings.pki.ca: a fleet cannot set this key",
		"groups: {g: {setings: {}}}":                 "Did you mean settings?",
		"groups: {g: [a]}":                           "groups.g: expected a map",
		"firewall: {settings: {tun: {mtu: 1400}}}":   "firewall.settings: unknown key",
	} {
		if _, err := ParseSharedRules("rules.yml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestSharedSettingsThatWouldNotLoadAreRefused(t *testing.T) {
	for settings, want := range map[string]string{
		"{stats: {type: prometheus}}":                                      "the fleet's settings: stats.type: prometheus needs stats.listen",
		"{tun: {unsafe_routes: [{route: 10.42.3.0/24, via: 10.42.0.9}]}}":  "is inside the overlay",
		"{listen: {rate_caps: [{range: 10.42.0.0/16, rate: 200 Mbit/s}]}}": "would limit nothing",
	} {
		if err := sharedOf(t, settings).Check(ownNetworks); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", settings, err, want)
		}
	}
}

func TestAGatewayGetsNoRouteToItsOwnLAN(t *testing.T) {
	shared := sharedOf(t, "{tun: {unsafe_routes: [{route: 172.16.1.0/24, via: [10.42.0.9, 10.42.0.7]}, {route: 172.16.2.0/24, via: 10.42.0.9}]}}")
	got, _, err := ownFile(t, "").With(shared, ownNetworks)
	if err != nil {
		t.Fatal(err)
	}
	if routes := got.Config.Tun.UnsafeRoutes; len(routes) != 1 || routes[0].Prefix.String() != "172.16.2.0/24" {
		t.Errorf("it has %v", routes)
	}
}

// Whatever the authority takes, a host reads back as it was, and whatever a host is sent, it survives.
func FuzzSharedSettings(f *testing.F) {
	f.Add("lanes.links.use", `["a\nb", '#', 010, "010", é]`)
	f.Add("lighthouse.local_allow_list", "{interfaces: }")
	f.Add("tun.mtu", "1400\nother: 1")
	f.Add("lighthouse.local_allow_list", "{interfaces: {'a: b': no}, 10.0.0.0/8: true}")
	f.Fuzz(func(t *testing.T, key, text string) {
		_ = Shared{key: text}.Check(ownNetworks)
		rules, err := ParseSharedRules("rules.yml", []byte("settings:\n  "+key+": "+text))
		if err != nil {
			return
		}
		for key, line := range rules.Settings {
			if v, err := rules.Settings.parse(&report{}, key); err != nil || v.oneLine() != line || strings.Contains(line, "\n") {
				t.Errorf("%s is %q, which a host does not read back: %v", key, line, err)
			}
		}
	})
}
