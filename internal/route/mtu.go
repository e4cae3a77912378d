package route

import (
	"net/netip"
	"slices"

	"laneway/internal/config"
)

// LargestMTU returns the longest packet that any route can send to the peer with
// the given overlay addresses.
func LargestMTU(tun config.Tun, peer []netip.Addr) int {
	// A route of the system's may name any peer, and has the device's MTU, which is the largest of all.
	all, mtu := tun.UseSystemRouteTable, tun.MTU
	for _, r := range tun.Routes {
		if all || slices.ContainsFunc(peer, r.Prefix.Contains) {
			mtu = max(mtu, r.MTU)
		}
	}
	for _, r := range tun.UnsafeRoutes {
		if all || slices.ContainsFunc(r.Via, func(g config.Gateway) bool { return slices.Contains(peer, g.Addr) }) {
			mtu = max(mtu, r.MTU)
		}
	}
	return mtu
}
