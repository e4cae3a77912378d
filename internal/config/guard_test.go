package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMistakesThatAdmitMoreAreRefused(t *testing.T) {
	const pki = "pki:\n  ca: a\n  cert: b\n  key: c\n"
	const lost = "does not reach it"
	rule := func(fields string) string { return "firewall: {inbound: [{" + fields + "}]}" }
	for text, want := range map[string]string{
		pki + "  blocklist: [" + sha[1:] + "]":                         "c.yml:5: pki.blocklist[0]: expected a certificate's fingerprint, which is 64 hex digits, not 63",
		pki + "  blocklist: " + sha[1:]:                                "not 63",
		pki + "  blacklist: [" + sha + "0]":                            "not 65",
		pki + "  blocklist: [laptop]":                                  `got "laptop"`,
		pki + "  blocklist: [O" + sha[1:] + "]":                        "64 hex digits",
		pki + "  blocklist:\n  -\n":                                    "got nothing",
		pki + "  blocklist:\n  - " + sha + "\n    " + sha:              "not 128",
		pki + "  blocklist: {" + sha + ": true}":                       "expected a list",
		pki + "  blocklist: [[" + sha + "]]":                           "got a list",
		"pki.blocklist: [abc]":                                         "64 hex digits",
		pki + "  blocklst: [" + sha + "]":                              "c.yml:5: pki.blocklst: ",
		pki + "  Block_List: [" + sha + "]":                            lost,
		pki + "  crl: [" + sha + "]":                                   lost,
		"revoked: [" + sha + "]":                                       lost,
		"blocklist: [" + sha + "]":                                     "looks meant for pki.blocklist",
		"x-gone: &g [" + sha + "]\nblocklist: *g":                      lost,
		pki + "  blocklist: [" + sha + "]\n  blocklist: []":            lost,
		pki + "  blocklist: [" + sha + "]\n" + pki:                     lost,
		pki + "  blocklist: []\npki.blocklist: [" + sha + "]":          lost,
		pki + "---\n---\npki: {blocklist: [" + sha + "]}\n---":         lost,
		"lighthouse: {remote_alow_list: {10.0.0.0/8: false}}":          "looks meant for lighthouse.remote_allow_list",
		"local_allow_list: {interfaces: {eth0: true}}":                 "looks meant for lighthouse.local_allow_list",
		"lighthouse: [remote_allow_list: {10.0.0.0/8: false}]":         lost,
		"lighthuose: {remote_allow_ranges: {10.0.0.0/8: {}}}":          lost,
		"lighthouse:\n  remote_allow_list:\n  10.0.0.0/8: false":       "c.yml:3: lighthouse.10.0.0.0/8: unknown key",
		"lighthouse:\n  local_allow_list:\n  interfaces: {a: no}":      "unknown key",
		"lighthouse.remote_allow_list: {10.0.0.0/33: false}":           "expected a network",
		"lighthouse: {local_allow_list: {1.0.0.0/8: n, 1.0.0.0/8: y}}": "listed twice",
		"listen: {host: 192.0.2.1:4242}":                               "with no port",
		"listen: {hots: 192.0.2.1}":                                    "Did you mean listen.host?",
		"dns: {host: 10.0.0.1}":                                        "Did you mean lighthouse.dns.host?",
		"listen: {send_recv_error: nevr}":                              "one of always, never, private",
		"accept_recv_error: never":                                     "Did you mean listen.accept_recv_error?",
		"firewall: {deny: [{proto: any, port: any, host: a}]}":         lost,

		"firewall:\n  inbound:\n  - {proto: any, port: any, host: any}\n  local_cidr: 10.0.0.0/8": "firewall.local_cidr: unknown key",

		rule("proto: any, port: any, ca_name: ca, grups: [admin]"):   "Did you mean groups?",
		rule("proto: any, port: any, host: a, action: deny"):         "inbound[0].action: unknown key",
		rule("proto: tcp, port: 80, host: a, port: 22"):              "given twice",
		rule("proto: any, port: any, host: any, group: admin"):       "admits every peer",
		rule("proto: any, port: any, groups: [admin, any]"):          "admits every peer",
		rule("proto: any, port: any, cidr: 0.0.0.0/0, group: admin"): "admits every peer",
		rule("proto: any, port: any, host: any, cidr: 10.0.0.0/24"):  "admits every peer",
		rule("proto: tcp, port: 0-1023, host: any"):                  "every port",
		rule("proto: tcp, port: 0443, host: any"):                    "port 291",
		rule("proto: icmp, code: 8, host: any"):                      "admits all ICMP",
		rule("proto: any, port: any, host: '', ca_name: ca"):         "host: is empty",
		rule("proto: any, port: any, groups: [], local_cidr: any"):   "groups: is empty",
		rule("proto: any, port: any, host: any, ca_sha: ''"):         "ca_sha: is empty",
		rule("proto: any, port: any, host: any, local_cidr: ''"):     "local_cidr: is empty",
	} {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error = %v, want %q", text, err, want)
		}
	}
}

func TestHarmlessLookalikesLoad(t *testing.T) {
	for _, text := range []string{
		"x-retired: {blocklist: [" + sha + "]}",
		"revoked: &r [" + sha + "]\npki.blocklist: *r",
		"x-deny: &d {10.0.0.0/8: false}\nlighthouse: {remote_allow_list: {<<: *d}}",
		"deployed_from: " + sha,
		"blocklist: []\nremote_allow_list:",
		"dns: {host: 0.0.0.0, port: 53}",
		"lighthouse: {local_allow_list: {interfaces: {'block.*': false}}}",
	} {
		if _, err := parse(text); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestADirectoryLosesNoRestriction(t *testing.T) {
	const allow = "lighthouse: {remote_allow_list: {10.0.0.0/8: true}}\nfirewall: {default_local_cidr_any: true}\n" + minimalPKI
	for later, want := range map[string]string{
		"lighthouse: {remote_allow_list: {10.0.0.0/8: false}}": "does not override",
		"firewall: {default_local_cidr_any: false}":            "does not override",
		"lighthouse: none": "does not reach it",
	} {
		if _, err := Load(writeTree(t, map[string]string{"a.yml": allow, "b.yml": later})); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error = %v, want %q", later, err, want)
		}
	}
	dir := writeTree(t, map[string]string{"a.yml": minimalPKI})
	if err := os.Symlink("nowhere", filepath.Join(dir, "blocklist.yml")); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "leads nowhere") {
		t.Errorf("a dangling link: error = %v", err)
	}
}
