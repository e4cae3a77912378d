package tun

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
)

// guardMetric ranks a guard below any other route for its network, and tells it from the operator's.
const guardMetric = 2_000_000_000 + routeProtocol

// Guard makes networks unreachable for as long as no device leads to them, so that what is sent there does not
// take the default route in clear. Any other network that was guarded no longer is. The routes outlast the process.
func Guard(networks []netip.Prefix) error {
	// systemd-networkd deletes the routes that it does not know, unless they pass for the kernel's.
	guard := netlink.Route{Type: unix.RTN_UNREACHABLE, Protocol: unix.RTPROT_KERNEL, Priority: guardMetric}
	present, err := nldump.Routes(func() ([]netlink.Route, error) {
		return netlink.RouteListFiltered(netlink.FAMILY_ALL, &guard, netlink.RT_FILTER_TYPE)
	})
	for _, network := range networks {
		guard.Dst = toIPNet(network.Masked())
		if failure := netlink.RouteReplace(&guard); failure != nil {
			err = errors.Join(err, fmt.Errorf("guard %s: %w", network.Masked(), failure))
		}
	}
	for _, r := range present {
		wanted := slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Masked() == toPrefix(r) })
		if r.Priority != guardMetric || wanted {
			continue
		}
		if failure := netlink.RouteDel(&r); failure != nil && !errors.Is(failure, unix.ESRCH) {
			err = errors.Join(err, fmt.Errorf("lift the guard of %s: %w", toPrefix(r), failure))
		}
	}
	return err
}
