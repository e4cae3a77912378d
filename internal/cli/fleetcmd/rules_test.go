package fleetcmd

import (
	"strings"
	"testing"

	"laneway/internal/fleet/admin"
)

func TestRulesWithAMistakeOrThatCutHostsOffChangeNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("gone")
	r.run("revoke", "gone")
	rules, serial := r.run("policy"), r.status().Serial
	for _, c := range []struct{ old, next, want string }{
		{"relays:", "relay:", `rules.yml:8: relay: unknown key.*Did you mean relays`},
		{"relays:", "pki: {blocklist: []}", "pki: unknown key"},
		{"relays:", "relays: [nroth]", `relays: no host has the name or address "nroth"`},
		{"relays:", "relays: [gone]", "has been revoked"},
		{"relays:", "relays: []\nrelays: [north]", "repeated"},
		{"relays:", "cipher: chachapoly", "could not talk to those with aes"},
		{"inbound: []", "inbuond: []", "Did you mean inbound"},
		{"inbound: []", "inbound: [{proto: tcp, port: 22, gruop: a, host: any}]", "Did you mean group"},
		{"inbound: []", "inbound: [{proto: tcp, port: 22, host: }]", "has no value"},
		{"inbound: []", "inbound: []\n---\nrelays: [north]", "only the first YAML document"},
		{"\ngroups:", "\ngroups: {any: {inbound: []}}", "under firewall"},
		{rules, "", "there is none"},
		{"192.0.2.1:4242", "192.0.2.9:4242", "none keeps an address that it has now"},
		{"192.0.2.1:4242", "192.0.2.1", "an address and port"},
		{`"]`, `", "10.42.0.1:4242"]`, "lies in the overlay"},
		{`"]`, `", "0.0.0.0:4242"]`, "cannot send to"},
		{`"]`, "\"]\n  10.42.0.1: a.example.org:1", "there twice"},
		{"#", strings.Repeat("#", admin.MaxRules), "larger than 1024 KiB"},
	} {
		r.refuses(c.want, "policy", r.rules(c.old, c.next))
	}
	wantText(t, r.run("policy", "--test", r.rules("inbound: []", "inbound: [{proto: any, port: any, group: rendr}]")), `no host or token has the group "rendr"`)
	r.run("policy", r.rules("", "")) // the same again
	if r.run("policy") != rules || r.policy().Serial != serial {
		t.Errorf("policy %d has become %d:\n%s", serial, r.policy().Serial, r.run("policy"))
	}
	r.run("policy", "--force", r.rules("192.0.2.1", "192.0.2.9"))
}

func TestALighthouseIsAddedAndRemovedByTheRules(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	south, a := r.add("south").start(), r.add("a").start()
	r.run("policy", r.rules("lighthouses:\n", "lighthouses:\n  south: south.example.org:4243\n"))
	r.run("policy", r.rules("  north:", "#  north:"))
	if _, cfg, _ := south.InForce(); !cfg.Lighthouse.AmLighthouse || cfg.Listen.Port != 4243 || len(cfg.Lighthouse.Hosts) > 0 {
		t.Errorf("south has %+v, on port %d", cfg.Lighthouse, cfg.Listen.Port)
	}
	if _, cfg, _ := a.InForce(); len(cfg.Lighthouse.Hosts) != 1 || cfg.Lighthouse.Hosts[0] != addrOf(south.cert()) || len(cfg.StaticHosts) != 1 {
		t.Errorf("a has the lighthouses %v, at %v", cfg.Lighthouse.Hosts, cfg.StaticHosts)
	}
}
