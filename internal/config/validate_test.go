package config

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestNoDurationPassesTheBound(t *testing.T) {
	for i, s := range settings(Default()) {
		if _, ok := s.field.Interface().(time.Duration); !ok {
			continue
		}
		longest := time.Duration(0)
		for _, text := range []string{"2562047h", "2147483647"} {
			f, err := Parse("c.yml", []byte(minimalPKI+s.key+": "+text))
			if err != nil {
				t.Fatal(err)
			}
			longest = max(longest, time.Duration(settings(f.Config)[i].field.Int()))
		}
		if longest != MaxDuration {
			t.Errorf("%s can be %v", s.key, longest)
		}
	}
}

func TestDNSThatNoRuleAdmitsDrawsAWarning(t *testing.T) {
	const lighthouse = "listen.port: 4242\nlighthouse: {am_lighthouse: true, serve_dns: true}\n"
	for more, want := range map[string]int{
		"firewall.inbound: [{proto: icmp, port: any, host: any}]":                         1,
		"firewall.inbound: [{proto: udp, port: 53, group: a}]":                            0,
		"firewall.inbound: [{proto: udp, port: 53, group: a}]\nlighthouse.dns.port: 5353": 1,
		"firewall.inbound: [{proto: any, port: any, host: any}]":                          0,
		"lighthouse.dns.host: 10.0.0.1":                                                   1,
		"lighthouse.dns.host: 127.0.0.1":                                                  0,
		"tun.disabled: true":                                                              0,
	} {
		f, err := Parse("c.yml", []byte(minimalPKI+lighthouse+more))
		if err != nil {
			t.Fatal(err)
		}
		if warnings, _ := f.CheckOverlay([]netip.Prefix{netip.MustParsePrefix("10.0.0.1/24")}); len(warnings) != want {
			t.Errorf("with %q: %v", more, warnings)
		}
	}
}

func TestAGroupThatNebulaReadsAsANumberDrawsAWarning(t *testing.T) {
	f, err := Parse("c.yml", []byte(minimalPKI+`firewall: {inbound: [{proto: any, port: any, groups: [007, "008", 9]}]}`))
	if err != nil || len(f.Warnings) != 1 || !strings.Contains(f.Warnings[0].Cause, `"7" in Nebula`) {
		t.Errorf("got %+v, %v", f, err)
	}
}

func TestNebulasDNSSectionHidesNoMisplacedRestriction(t *testing.T) {
	if f, err := Parse("c.yml", []byte(minimalPKI+"tun: {disabled: true}\ndns: {enabled: true, nameservers: [10.0.0.1]}")); err != nil || len(f.Warnings) > 0 {
		t.Errorf("got %+v, %v", f, err)
	}
	if _, err := Parse("c.yml", []byte(minimalPKI+"dns: {host: 127.0.0.1}")); err == nil {
		t.Error("lighthouse.dns.host was lost to a slip of indentation")
	}
}
