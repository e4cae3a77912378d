package compat_test

import (
	"net/netip"
	"testing"

	"laneway/internal/plane"
)

func TestRepliesCountFromAnAddressThatThePeerOnceRoamedTo(t *testing.T) {
	r := newRig(2 * ms)
	r.source = netip.MustParseAddrPort("198.51.100.1:4242")
	r.watch.Roamed(plane.Path{Addr: r.source})
	r.watch.Roamed(plane.Path{Addr: remote})
	for range 200 {
		r.send(100, true)
		if r.run(10 * ms); r.watch.Silent() || r.failovers > 0 {
			t.Fatal("a peer that answers every test was taken for silent")
		}
	}
}
