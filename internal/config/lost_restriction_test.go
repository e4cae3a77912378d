package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const inlineCA = "pki:\n  cert: b\n  key: c\n  ca: |\n    -----BEGIN NEBULA CERTIFICATE-----\n    AAAA\n    -----END NEBULA CERTIFICATE-----\n"

// checkOutcomes loads each text, and wants an error or a warning that says so. "" is for neither.
func checkOutcomes(t *testing.T, refused, warned map[string]string) {
	t.Helper()
	for text, want := range refused {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error = %v, want %q", text, err, want)
		}
	}
	for text, want := range warned {
		f, err := parse(text)
		if err != nil {
			t.Errorf("%q: %v", text, err)
			continue
		}
		var said string
		for _, w := range f.Warnings {
			if w.Key != "firewall" {
				said += w.String()
			}
		}
		if (said == "") != (want == "") || !strings.Contains(said, want) {
			t.Errorf("%q: warnings = %q, want %q", text, said, want)
		}
	}
}

func TestABlocklistThatBecamePartOfAValueIsRefused(t *testing.T) {
	checkOutcomes(t, map[string]string{
		inlineCA + "    blocklist:\n      - " + sha:                   "c.yml:8: pki.ca: ",
		inlineCA + "    blocklist: [" + sha + "]":                     "c.yml:8: pki.ca: ",
		inlineCA + "    - '" + sha + "' # laptop":                     "c.yml:8: pki.ca: ",
		inlineCA + "    remote_allow_list: {10.0.0.0/8: false}":       "lighthouse.remote_allow_list",
		inlineCA + "  disconnect_invalid: true\n    - " + sha + " #a": "c.yml:8: pki.disconnect_invalid: ",
	}, map[string]string{
		inlineCA + "    # blocklist:\n    # - " + sha: "",
		inlineCA + "    Fingerprint: " + sha:          "",
		inlineCA + "    disconnect_invalid: false":    "c.yml:8: pki.ca: ",
	})
}

func TestALostBindAddressIsRefused(t *testing.T) {
	const listen, dns = "listen: {host: 127.0.0.1}\n", "listen: {port: 1}\nlighthouse:\n  am_lighthouse: true\n  serve_dns: true\n"
	checkOutcomes(t, map[string]string{
		listen + "listen: {port: 1}":                  "looks meant for listen.host",
		"listen: [host: 127.0.0.1]":                   "looks meant for listen.host",
		"listen: 127.0.0.1:4242":                      "looks meant for listen.host",
		"listen: {host: 0.0.0.0}\n---\n" + listen:     "looks meant for listen.host",
		"listen: {send_recv_error: never}\nlisten: ~": "looks meant for listen.send_recv_error",
		dns + "  dns:\n  host: 127.0.0.1":             "looks meant for lighthouse.dns.host",
		dns + "  dns: 127.0.0.1:53":                   "looks meant for lighthouse.dns.host",
	}, map[string]string{
		listen + listen: "repeated",
		"listen: {host: 0.0.0.0}\nlisten: {port: 1}": "repeated",
		"listen: 4242":                  "a section",
		"listen: '[::]:4242'":           "a section",
		"listen: {host: ''}":            "every address",
		"lighthouse: {host: 10.0.0.1}":  "Did you mean lighthouse.hosts?",
		"lighthouse: {dns: {host: ''}}": "",
		dns + "  dns: true":             "a section",
	})
	if _, err := Load(writeTree(t, map[string]string{"a.yml": listen + minimalPKI, "b.yml": "listen: {host: 0.0.0.0}"})); err != nil {
		t.Errorf("a later file may widen the address: %v", err)
	}
	if _, err := Load(writeTree(t, map[string]string{"a.yml": "listen: {host: 0.0.0.0}\n" + minimalPKI, "b.yml": listen + "listen: {port: 1}"})); err == nil {
		t.Error("an earlier file's wide address hides the loss of a later one's")
	}
}

func TestAnyBesideAListIsRefused(t *testing.T) {
	rule := func(fields string) string { return "firewall: {inbound: [{proto: any, port: any, " + fields + "}]}" }
	checkOutcomes(t, map[string]string{
		rule("host: any, cidr: [10.0.7.0/24, 10.0.8.0/24]"): "admits every peer",
		rule("group: any, host: [a, b]"):                    "admits every peer",
		rule("cidr: 0.0.0.0/0, host: [a]"):                  "admits every peer",
		rule("host: any, cidr: {10.0.7.0/24: true}"):        "admits every peer",
	}, map[string]string{
		rule("group: admin, host: [a, b]"): "matches nothing",
		rule("host: any, cidr: ~"):         "matches nothing",
	})
}

func TestABrokenLinkThatMayBeAFolderIsRefused(t *testing.T) {
	for name, want := range map[string]string{"fleet": "error", "conf.d": "error", "old.crt": "warning", ".#a.yml": "nothing"} {
		dir := writeTree(t, map[string]string{"a.yml": minimalPKI + "\ntun: {disabled: true}"})
		if err := os.Symlink("nowhere", filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
		got := "nothing"
		f, err := Load(dir)
		if err != nil && strings.Contains(err.Error(), name+": the link leads nowhere") {
			got = "error"
		} else if err != nil {
			t.Fatal(err)
		} else if len(f.Warnings) > 0 {
			got = "warning"
		}
		if got != want {
			t.Errorf("%s gives %s, want %s", name, got, want)
		}
	}
}

// With a colon or its space missing, a section's only key and its value are one string.
func TestASectionThatBecameAStringLosesNoRestriction(t *testing.T) {
	for text, refused := range map[string]bool{
		"pki:\n  blocklist:\u00a0[" + sha + "]":           true,
		"pki:\n  blocklist\n    - " + sha:                 true,
		"pki:\n  - " + sha:                                true,
		"listen:\n  host:127.0.0.1":                       true,
		"lighthouse:\n  local_allow_list\n    10.0.0.0/8": true,
		"listen:\n  host:0.0.0.0":                         false,
		"pki:\n  blocklist":                               false,
	} {
		_, err := Load(writeTree(t, map[string]string{"a.yml": text, "b.yml": minimalPKI}))
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "looks meant for") {
			t.Errorf("%q: error = %v", text, err)
		}
	}
}
