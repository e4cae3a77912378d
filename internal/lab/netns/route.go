package netns

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"

	"laneway/internal/nldump"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// RouteOptions qualifies a route. The zero value is the kernel's defaults.
type RouteOptions struct {
	Metric, Table int
	MTU           int // also holds for forwarded packets
	// Beside adds the route beside any others of its metric, which it would otherwise replace.
	Beside bool
}

// Defaults returns the prefixes of both families' default routes.
func Defaults() []netip.Prefix {
	return []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
}

// Route sends the prefixes to whatever is across the device's wire.
func (d Device) Route(prefixes ...netip.Prefix) error {
	return d.RouteWith(RouteOptions{}, prefixes...)
}

// RouteDefault sends everything else across the device's wire.
func (d Device) RouteDefault() error { return d.Route(Defaults()...) }

// RouteWith is Route with options.
func (d Device) RouteWith(o RouteOptions, prefixes ...netip.Prefix) error {
	return RouteOver([]Device{d}, o, prefixes...)
}

// RouteOver spreads each prefix over the wires of one namespace's devices.
func RouteOver(devices []Device, o RouteOptions, prefixes ...netip.Prefix) error {
	return devices[0].NS.Do(func() error {
		for _, p := range prefixes {
			if err := replaceRoute(devices, o, p.Masked()); err != nil {
				return fmt.Errorf("route %s over %s: %w", p, devices[0].Name, err)
			}
		}
		return nil
	})
}

func replaceRoute(devices []Device, o RouteOptions, p netip.Prefix) error {
	gateway := nextHop6
	if p.Addr().Is4() {
		gateway = nextHop4
	}
	var hops []*netlink.NexthopInfo
	for _, d := range devices {
		link, err := netlink.LinkByName(d.Name)
		if err != nil {
			return err
		}
		index := link.Attrs().Index
		if err := netlink.NeighSet(&netlink.Neigh{LinkIndex: index, IP: gateway, HardwareAddr: mac, State: netlink.NUD_PERMANENT}); err != nil {
			return err
		}
		hops = append(hops, &netlink.NexthopInfo{LinkIndex: index, Gw: gateway, Flags: int(netlink.FLAG_ONLINK)})
	}
	route := netlink.Route{Dst: ipNet(p), Priority: o.Metric, Table: o.Table, MTU: o.MTU, MTULock: o.MTU > 0}
	if len(hops) > 1 {
		route.MultiPath = hops
	} else {
		route.LinkIndex, route.Gw, route.Flags = hops[0].LinkIndex, gateway, hops[0].Flags
	}
	if !o.Beside {
		return netlink.RouteReplace(&route)
	}
	if err := netlink.RouteAppend(&route); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return nil
}

// FlushRoutes removes the device's IPv6 routes through a gateway, in every table.
// The kernel removes IPv4's by itself, with the device's last address.
func (d Device) FlushRoutes() error {
	return d.Do(func(link netlink.Link) error {
		index := link.Attrs().Index
		routes, err := nldump.Routes(func() ([]netlink.Route, error) {
			return netlink.RouteListFiltered(unix.AF_INET6, &netlink.Route{}, netlink.RT_FILTER_TABLE)
		})
		for _, r := range routes {
			here := r.LinkIndex == index && r.Gw != nil
			for _, hop := range r.MultiPath {
				here = here || hop.LinkIndex == index
			}
			if here && err == nil {
				err = netlink.RouteDel(&netlink.Route{Dst: r.Dst, Priority: r.Priority, Table: r.Table, LinkIndex: index, Gw: nextHop6})
			}
			if errors.Is(err, unix.ESRCH) { // it was listed twice
				err = nil
			}
		}
		return err
	})
}

// RouteBySource makes what comes from the addresses use a routing table.
func (ns *NS) RouteBySource(table int, addrs ...netip.Addr) error {
	return ns.Do(func() error {
		for _, a := range addrs {
			rule := netlink.NewRule()
			rule.Src, rule.Table = ipNet(Single(a)), table
			if err := netlink.RuleAdd(rule); err != nil {
				return fmt.Errorf("add a rule for %s: %w", a, err)
			}
		}
		return nil
	})
}

// Discard makes the namespace silently drop what is sent to addr.
func (ns *NS) Discard(addr netip.Addr) error {
	return ns.Do(func() error {
		return netlink.RouteReplace(&netlink.Route{Dst: ipNet(Single(addr)), Type: unix.RTN_BLACKHOLE})
	})
}

// Refuse makes a prefix unreachable for as long as no other route leads to it.
func (ns *NS) Refuse(p netip.Prefix) error {
	return ns.Do(func() error {
		return netlink.RouteAdd(&netlink.Route{Dst: ipNet(p), Type: unix.RTN_UNREACHABLE, Priority: math.MaxInt32})
	})
}

// Own makes every address of a prefix the namespace's own.
func (ns *NS) Own(p netip.Prefix) error {
	return Device{NS: ns, Name: "lo"}.Do(func(lo netlink.Link) error {
		return netlink.RouteReplace(&netlink.Route{
			Dst: ipNet(p), LinkIndex: lo.Attrs().Index, Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL, Scope: netlink.SCOPE_HOST,
		})
	})
}

// Single returns the prefix that holds only a.
func Single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
