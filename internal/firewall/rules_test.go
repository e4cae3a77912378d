package firewall

import (
	"strings"
	"testing"

	"laneway/internal/config"
)

// TestRules tries each rule in both directions. The packets are written as web
// would send them; for the outbound rule their addresses change places.
func TestRules(t *testing.T) {
	const (
		tcp80    = "tcp 10.0.0.2:999 10.0.0.1:80"
		tcp81    = "tcp 10.0.0.2:999 10.0.0.1:81"
		from80   = "tcp 10.0.0.2:80 10.0.0.1:999"
		udp80    = "udp 10.0.0.2:999 10.0.0.1:80"
		sctp80   = "132 10.0.0.2:999 10.0.0.1:80"
		ping     = "ping 10.0.0.2:80 10.0.0.1:80"
		tcp80v6  = "tcp [fd00::2]:999 [fd00::1]:80"
		sctp80v6 = "132 [fd00::2]:999 [fd00::1]:80"
		pingV6   = "ping [fd00::2]:80 [fd00::1]:80"
		routed   = "tcp 192.168.1.1:999 10.0.0.1:80"
	)
	type list = []string
	for rule, c := range map[string]struct{ allow, deny list }{
		"proto: any, port: any, host: any":            {list{tcp80, udp80, sctp80, ping, pingV6, sctp80v6, udp80 + " later"}, nil},
		"proto: tcp, port: 80, host: any":             {list{tcp80, tcp80v6, tcp80 + " first"}, list{tcp81, from80, udp80, sctp80, ping, tcp80 + " later", tcp80v6 + " later"}},
		"proto: tcp, code: 80, host: any":             {list{tcp80}, list{tcp81}},
		"proto: udp, port: 0, host: any":              {list{udp80, udp80 + " later"}, list{tcp80, sctp80}},
		"proto: tcp, port: 81 - 999, host: any":       {list{tcp81, from80}, list{tcp80, "tcp 10.0.0.2:81 10.0.0.1:1000"}},
		"proto: tcp, port: 0-65535, host: any":        {list{tcp80, tcp80 + " later"}, list{udp80}},
		"proto: tcp, port: 1-65535, host: any":        {list{tcp80, "tcp 10.0.0.2:1 10.0.0.1:65535"}, list{"tcp 10.0.0.2:1 10.0.0.1:0", tcp80 + " later"}},
		"proto: any, port: fragment, host: any":       {list{udp80 + " later", tcp80v6 + " later"}, list{udp80, udp80 + " first", ping + " later"}},
		"proto: any, port: 80, host: any":             {list{tcp80, udp80, sctp80}, list{ping, pingV6, sctp80v6}},
		"proto: icmp, host: any":                      {list{ping, pingV6, ping + " later"}, list{tcp80, sctp80}},
		"proto: any, port: 80, cidr: 0.0.0.0/0":       {list{tcp80, routed}, list{tcp80v6}},
		"proto: any, port: 80, cidr: '::/0'":          {list{tcp80v6}, list{tcp80}},
		"proto: any, port: 80, cidr: any":             {list{tcp80, tcp80v6}, nil},
		"proto: any, port: 80, cidr: 192.168.1.9/24":  {list{routed}, list{tcp80}},
		"proto: any, port: 80, local_cidr: fd00::/64": {list{tcp80v6}, list{tcp80}},
	} {
		t.Run(rule, func(t *testing.T) {
			for want, packets := range map[Verdict]list{Allow: c.allow, NoRule: c.deny} {
				for _, text := range packets {
					newRig(t, plainHost, "inbound: [{"+rule+"}]").expect(want, Inbound, web, text)
					newRig(t, plainHost, "outbound: [{"+rule+"}]").expect(NoRule, Inbound, web, text)

					r, info := newRig(t, plainHost, "outbound: [{"+rule+"}]"), build(t, text)
					info.Src, info.Dst = info.Dst, info.Src
					if got := r.Check(Outbound, info, web, r.now); got != want {
						t.Errorf("outbound %q: got %v, want %v", text, got, want)
					}
				}
			}
		})
	}
}

func TestRulesOnCertificates(t *testing.T) {
	for fields, want := range map[string]Verdict{
		"host: web":                               Allow,
		"host: Web":                               NoRule,
		"host: we":                                NoRule,
		"group: prod":                             Allow,
		"group: [prod]":                           Allow,
		"groups: [web, prod]":                     Allow,
		"groups: [web, admin]":                    NoRule,
		"groups: [any]":                           Allow,
		"host: any, group: any":                   Allow,
		"host: db, group: prod":                   Allow,
		"host: web, group: admin":                 Allow,
		"host: db, cidr: 10.0.0.2/32":             Allow,
		"host: db, group: a, cidr: 10.0.0.3/32":   NoRule,
		"ca_name: main":                           Allow,
		"ca_name: other":                          NoRule,
		"ca_sha: " + web.caSha:                    Allow,
		"ca_sha: ff":                              NoRule,
		"ca_sha: ff, ca_name: main":               Allow,
		"ca_name: other, ca_sha: " + web.caSha:    Allow,
		"ca_name: main, host: db":                 NoRule,
		"ca_name: other, host: any":               NoRule,
		"host: web, local_cidr: 10.0.0.9/32":      NoRule,
		"group: prod, local_cidr: 10.0.0.0/24":    Allow,
		"cidr: 10.0.0.0/24, local_cidr: fd00::/8": NoRule,
	} {
		t.Run(fields, func(t *testing.T) {
			r := newRig(t, plainHost, "inbound: [{proto: tcp, port: 80, "+fields+"}]")
			r.expect(want, Inbound, web, "tcp 10.0.0.2:999 10.0.0.1:80")
		})
	}
}

func TestRuleWithoutLocalCIDRDoesNotOpenUnsafeNetworks(t *testing.T) {
	for _, c := range []struct {
		extra, field string
		own, behind  Verdict
	}{
		{"", "", Allow, NoRule},
		{"default_local_cidr_any: true,", "", Allow, Allow},
		{"", ", local_cidr: any", Allow, Allow},
		{"", ", local_cidr: 172.16.1.0/24", NoRule, Allow},
	} {
		rules := "[{proto: any, port: any, host: any" + c.field + "}]"
		r := newRig(t, gatewayHost, c.extra+"inbound: "+rules+", outbound: "+rules)
		r.expect(c.own, Inbound, web, "tcp 10.0.0.2:1 10.0.0.1:80")
		r.expect(c.behind, Inbound, web, "tcp 10.0.0.2:1 172.16.1.1:80")
		r.expect(c.own, Outbound, web, "udp 10.0.0.1:1 10.0.0.2:80")
		r.expect(c.behind, Outbound, web, "udp 172.16.1.1:1 10.0.0.2:80")
	}
}

func TestAddressesNeedBothCertificates(t *testing.T) {
	const rules = "[{proto: any, port: any, local_cidr: any}]"
	r := newRig(t, gatewayHost, "inbound: "+rules+", outbound: "+rules)
	for _, c := range []struct {
		remote, local string
		want          Verdict
	}{
		{"10.0.0.2", "10.0.0.1", Allow},
		{"[fd00::2]", "[fd00::1]", Allow},
		{"192.168.3.4", "172.16.5.6", Allow},
		{"10.0.0.3", "10.0.0.1", BadRemoteAddr}, // another host of the peer's subnet
		{"[fd00::3]", "[fd00::1]", BadRemoteAddr},
		{"10.7.0.2", "10.0.0.1", BadRemoteAddr}, // the peer's, in an overlay that we are not in
		{"[::ffff:10.0.0.2]", "[::ffff:10.0.0.1]", BadRemoteAddr},
		{"[fd00::2]", "[::ffff:10.0.0.1]", BadLocalAddr},
		{"10.0.0.2", "10.0.0.9", BadLocalAddr},
		{"10.0.0.2", "10.0.0.255", BadLocalAddr},
		{"10.0.0.2", "224.0.0.1", BadLocalAddr},
	} {
		r.expect(c.want, Inbound, web, "udp "+c.remote+":1 "+c.local+":2")
		r.expect(c.want, Outbound, web, "udp "+c.local+":3 "+c.remote+":4")
	}
}

func TestEachActionAppliesToItsOwnDirection(t *testing.T) {
	r := newRig(t, plainHost, "inbound_action: reject")
	if !r.Rejects(Inbound) || r.Rejects(Outbound) {
		t.Error("inbound_action: reject must apply to inbound packets alone")
	}
	r.reload(plainHost, "outbound_action: reject")
	if r.Rejects(Inbound) || !r.Rejects(Outbound) {
		t.Error("outbound_action: reject must apply to outbound packets alone")
	}
}

func TestBadRulesLeaveTheOldOnes(t *testing.T) {
	r := newRig(t, plainHost, "inbound: ["+anyRule+"]")
	for want, cfg := range map[string]config.Firewall{
		"firewall.outbound[1]: port range 9-8": {Outbound: []config.Rule{{}, {Ports: config.PortRange{First: 9, Last: 8}}}},
		"timeout is negative":                  {Conntrack: config.Conntrack{UDPTimeout: -1}},
	} {
		if err := r.Reload(cfg, plainHost, bothCAs); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	r.expect(Allow, Inbound, web, "tcp 10.0.0.2:1 10.0.0.1:80")
}

func TestStatsFollowReloads(t *testing.T) {
	const first, second = "inbound: [{proto: tcp, port: 80, group: a}]", "inbound: [{proto: tcp, port: 80, group: b}]"
	r := newRig(t, plainHost, first)
	start := r.Stats()
	if r.reload(plainHost, first); r.Stats() != start {
		t.Errorf("an idle reload turned %+v into %+v", start, r.Stats())
	}
	if r.reload(plainHost, second); r.Stats().RulesVersion != 1 || r.Stats().RulesHash == start.RulesHash {
		t.Errorf("new rules gave %+v", r.Stats())
	}
	if r.reload(plainHost, first); r.Stats().RulesVersion != 2 || r.Stats().RulesHash != start.RulesHash {
		t.Errorf("the first rules again gave %+v, after %+v", r.Stats(), start)
	}
}
