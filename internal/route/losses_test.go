package route_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/route"
)

func TestAGatewayThatHasLostItsLANGetsNoNewFlows(t *testing.T) {
	var losses route.Losses
	now, lan := mono.Time(time.Hour), []netip.Prefix{prefix("192.168.7.0/24")}
	_, gateways := weighted(1, 1)
	first, second := gateways[0].Addr, gateways[1].Addr
	// expect says whether the first gateway gets new flows to an address, and whether it may keep any.
	expect := func(when, dst string, wantNew, wantKept bool) {
		t.Helper()
		table, _ := weighted(1, 1)
		table.Avoid(&losses)
		gets, keeps := false, false
		for port := range uint16(100) {
			via, others, _ := table.Lookup(to(addr(dst), port))
			gets, keeps = gets || via == first, keeps || via == first || slices.Contains(others, first)
		}
		if gets != wantNew || keeps != wantKept {
			t.Errorf("%s, it gets flows to %s: %v, and keeps them: %v", when, dst, gets, keeps)
		}
	}
	pass := func(d time.Duration) {
		now = now.Add(d)
		losses.Age(now)
	}
	if !losses.Hear(first, lan, now) || losses.Hear(first, lan, now) {
		t.Error("only the first notice is news")
	}
	expect("at once", "192.168.7.9", false, true)
	expect("for another LAN", "192.168.8.9", true, true)
	pass(12 * time.Second)
	expect("once that lasts", "192.168.7.9", false, false)
	losses.Hear(second, lan, now)
	expect("with no better gateway", "192.168.7.9", true, true)
	losses.Hear(second, nil, now)
	expect("with the other back", "192.168.7.9", false, false)
	pass(route.NoticeGap)
	expect("when it says no more", "192.168.7.9", true, true)
	if lines := losses.Describe(); lines != nil {
		t.Errorf("still known: %q", lines)
	}
}
