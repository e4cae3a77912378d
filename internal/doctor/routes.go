package doctor

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"laneway/internal/api"
)

const peerForbidden check = "peer_forbidden"

func fixForbidden(remote netip.AddrPort) string {
	return fmt.Sprintf("on this host, check lanes.links.never and lighthouse.remote_allow_list, and run: ip route get %s", remote.Addr().WithZone(""))
}

// Routes checks that the kernel sends peers' overlay addresses into the device, and their real
// addresses past it. mark is listen.so_mark, and sends says whether the daemon has a way to an address,
// which rules and netfilter may give to its ports alone. The host must have a device.
func Routes(s *api.Status, mark uint32, sends func(netip.AddrPort) bool) api.Finding {
	const c check = "routes"
	name := s.Host.Device
	device, err := netlink.LinkByName(name)
	if err != nil || device.Attrs().Flags&net.FlagUp == 0 {
		return c.is(api.Failure, fmt.Sprintf("ip link set %s up && laneway reload", name), "The device %s is down, so no packet passes.", name)
	}
	if looped := loopedRemotes(s, device.Attrs().Index, mark, sends); len(looped) > 0 {
		return c.is(api.Failure, "narrow the route that covers it, as in tun.unsafe_routes, or exempt listen.so_mark from it with 'ip rule'",
			"The route to a peer's real address leads into %s, so the tunnel would have to carry itself: %s.", name, some(looped, netip.Addr.String))
	}
	var astray []netip.Addr
	for _, p := range s.Peers {
		for _, addr := range p.Addrs {
			if inOverlay(s.Host, addr) && linkTo(addr, 0) != device.Attrs().Index {
				astray = append(astray, addr)
			}
		}
	}
	if len(astray) > 0 {
		return c.is(api.Warning, "see which route wins with 'ip route get "+astray[0].String()+"', remove it, then run: laneway reload",
			"The kernel does not route %s into %s. Another network may overlap the overlay.", some(astray, netip.Addr.String), name)
	}
	return c.ok("No route keeps packets from %s, or leads a tunnel into it.", name)
}

// loopedRemotes returns the real addresses of peers that can be reached only through the device.
// One such address among several does no harm: a gateway reports those of the networks behind it.
func loopedRemotes(s *api.Status, device int, mark uint32, sends func(netip.AddrPort) bool) []netip.Addr {
	var looped []netip.Addr
	note := func(remotes ...netip.AddrPort) {
		passes := func(r netip.AddrPort) bool { return linkTo(r.Addr(), mark) != device || sends(r) }
		if len(remotes) > 0 && !slices.ContainsFunc(remotes, passes) {
			looped = append(looped, remotes[0].Addr())
		}
	}
	for _, p := range s.Peers {
		note(p.Base.Remote)
	}
	for _, p := range s.Pending {
		note(p.Remotes...)
	}
	slices.SortFunc(looped, netip.Addr.Compare)
	return slices.Compact(looped)
}

func inOverlay(h api.Host, addr netip.Addr) bool {
	return slices.ContainsFunc(h.Networks, func(n netip.Prefix) bool { return n.Contains(addr) })
}
