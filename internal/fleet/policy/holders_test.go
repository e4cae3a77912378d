package policy_test

import (
	"net/netip"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
)

func TestACertificateWithFewerRightsIsNoRenewal(t *testing.T) {
	v4, v6, moved := netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("fd00::2"), netip.MustParseAddr("10.0.0.3")
	lan, lab := netip.MustParsePrefix("192.168.1.0/24"), netip.MustParsePrefix("192.168.2.0/24")
	listed := policy.Holder{Key: "aa", Name: "gw", Groups: []string{"gw"}, Addrs: []netip.Addr{v4, v6}, Subnets: []netip.Prefix{lan, lab}, Version: cert.Version2}
	for name, c := range map[string]struct {
		edit   func(*policy.Holder)
		renews bool
	}{
		"the same rights":       {func(*policy.Holder) {}, true},
		"its version 1 partner": {func(h *policy.Holder) { h.Addrs, h.Version = []netip.Addr{v4}, cert.Version1 }, true},
		"no IPv6":               {func(h *policy.Holder) { h.Addrs = []netip.Addr{v4} }, false},
		"another address":       {func(h *policy.Holder) { h.Addrs = []netip.Addr{moved, v6} }, false},
		"fewer subnets":         {func(h *policy.Holder) { h.Subnets = []netip.Prefix{lan} }, false},
		"fewer groups":          {func(h *policy.Holder) { h.Groups = nil }, false},
	} {
		next := listed
		if c.edit(&next); listed.RenewedBy(next) != c.renews {
			t.Errorf("with %s, it is a renewal: %t", name, !c.renews)
		}
	}
}
