package config

import (
	"strconv"
	"strings"
	"testing"
)

func TestALabelAboveInlinePEMIsNoBlocklistEntry(t *testing.T) {
	labelled := func(label string) string { return strings.Replace(inlineCA, "|\n", "|\n    "+label+"\n", 1) }
	checkOutcomes(t, map[string]string{
		labelled("- " + sha):                      "looks meant for pki.blocklist",
		labelled("blocklist - " + sha):            "looks meant for pki.blocklist",
		"pki:\n  ca: ca.crt\n    - " + sha + "\n": "looks meant for pki.blocklist",
	}, map[string]string{
		labelled("Prod CA - " + sha): "",
		labelled("prod - " + sha):    "",
		"pki: {cert: b, key: c, ca: " + strconv.Quote("Prod CA - "+sha+"\n-----BEGIN NEBULA CERTIFICATE-----\n") + "}": "",
	})
}

func TestAListOfAnyNamesNoParticularPeer(t *testing.T) {
	rule := func(fields string) string { return "firewall: {inbound: [{proto: any, port: any, " + fields + "}]}" }
	checkOutcomes(t, map[string]string{
		rule("group: any, host: [any, a]"):              "admits every peer",
		rule("host: any, cidr: ['::/0', '10.0.0.0/8']"): "admits every peer",
	}, map[string]string{
		rule("group: any, host: [any]"):              "matches nothing",
		rule("host: any, cidr: [0.0.0.0/0, '::/0']"): "matches nothing",
	})
}

func TestAHostThatServesNoDNSLosesNoDNSAddress(t *testing.T) {
	checkOutcomes(t, nil, map[string]string{"lighthouse: {serve_dns: true, dns: '10.0.0.1:53'}": "a section"})
}

func TestEachWordOfASectionThatBecameAStringIsChecked(t *testing.T) {
	const lost = "looks meant for listen."
	checkOutcomes(t, map[string]string{
		"listen:\n  port:4242\n  host:10.0.0.1":            lost + "host",
		"listen:\n  port 4242\n  host 10.0.0.1":            lost + "host",
		"listen:\n  port=4242\n  host = 10.0.0.1":          lost + "host",
		"listen:\n  host:0.0.0.0\n  send_recv_error:never": lost + "send_recv_error",
		"listen:\n  host:::1":                              lost + "host",
		"listen: port:4242,host:10.0.0.1":                  lost + "host",
		"listen: {port: 4242, host:10.0.0.1}":              lost + "host",
	}, map[string]string{
		"listen:\n  host:0.0.0.0\n  port:4242": "a section",
		"listen:\n  port:4242\n  host:'[::]'":  "a section",
		"listen:\n  host=0.0.0.0":              "a section",
	})
}
