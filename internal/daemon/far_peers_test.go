package daemon

import (
	"net/netip"
	"testing"
)

func TestAHostThatMayMeetACrowdHasNoFarPeers(t *testing.T) {
	f := newFarPeers()
	for n := 1; n <= fewFarPeers+1; n++ {
		addr := netip.AddrFrom4([4]byte{10, 0, 0, byte(n)})
		f.chosen[addr] = []netip.Addr{addr}
		if got, want := len(f.addrs()), n%(fewFarPeers+1); got != want {
			t.Errorf("of %d far peers %d have a route, want %d", n, got, want)
		}
	}
}
