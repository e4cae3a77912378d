package tun

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
	"laneway/internal/packet"
)

// RouteError is for a route that the kernel has refused. KeepUp tries it again, and reports it for as long as it is missing.
type RouteError struct{ Err error }

func (e RouteError) Error() string { return e.Err.Error() }
func (e RouteError) Unwrap() error { return e.Err }

const (
	// The metrics that the kernel gives an IPv6 address's own network, and an
	// IPv6 route that names none.
	ipv6NetworkMetric = 256
	ipv6DefaultMetric = 1024
	// routeProtocol marks the routes that come from the config, so that a later
	// process can tell them from the operator's. The number is not assigned.
	routeProtocol = 76
)

// route is one entry of ours in the kernel's main table.
type route struct {
	prefix      netip.Prefix
	metric, mtu int
	source      netip.Addr // set only on the overlay's own networks
}

// routeID is what the kernel tells entries apart by.
type routeID struct {
	prefix netip.Prefix
	metric int
}

func (r route) id() routeID { return routeID{r.prefix, r.metric} }

func idOf(entry netlink.Route) routeID { return routeID{toPrefix(entry), entry.Priority} }

// byID indexes a list. Of two that have one ID, the first counts.
func byID[T any](list []T, id func(T) routeID) map[routeID]*T {
	index := make(map[routeID]*T, len(list))
	for i := len(list) - 1; i >= 0; i-- {
		index[id(list[i])] = &list[i]
	}
	return index
}

// wantedRoutes lists one entry for each prefix and metric, with the last MTU that is given for it.
func (d *Device) wantedRoutes(opts Options) []route {
	var routes []route
	places := map[routeID]int{}
	add := func(r route, ipv6Metric int) {
		if r.prefix.Addr().Is6() {
			r.metric = cmp.Or(r.metric, ipv6Metric)
		}
		r.prefix, r.mtu = r.prefix.Masked(), cmp.Or(r.mtu, opts.MTU)
		if i, ok := places[r.id()]; ok {
			routes[i].mtu, routes[i].source = r.mtu, cmp.Or(r.source, routes[i].source)
		} else {
			places[r.id()] = len(routes)
			routes = append(routes, r)
		}
	}
	for _, network := range d.networks {
		add(route{prefix: network, source: network.Addr()}, ipv6NetworkMetric)
	}
	for _, r := range opts.Routes {
		add(route{prefix: r.Prefix, mtu: r.MTU}, ipv6NetworkMetric)
	}
	for _, r := range opts.UnsafeRoutes {
		if r.Install {
			add(route{prefix: r.Prefix, mtu: r.MTU, metric: r.Metric}, ipv6DefaultMetric)
		}
	}
	return routes
}

// setRoutes installs the wanted routes, and removes any others that this or an earlier process installed.
// A newly wanted route replaces any other, as in Nebula. One that was wanted before is changed only if it is
// still on this device, and has another MTU, so that what the operator has done to it stays.
func (d *Device) setRoutes(opts Options) error {
	// A listing that fails leaves a stale route until the next reload, which is no reason to refuse a start.
	installed, _ := nldump.Routes(func() ([]netlink.Route, error) {
		return d.netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{LinkIndex: d.link.Attrs().Index}, netlink.RT_FILTER_OIF)
	})
	var errs []error
	before, present := byID(d.routes, route.id), byID(installed, idOf)
	d.routes = d.wantedRoutes(opts)
	for _, r := range d.routes {
		entry, install := d.toNetlink(r), d.netlink.RouteReplace
		if old := present[r.id()]; before[r.id()] != nil && (old == nil || old.MTU == entry.MTU && old.AdvMSS == entry.AdvMSS) {
			install = d.netlink.RouteAdd
		}
		if err := install(entry); err != nil && !errors.Is(err, unix.EEXIST) {
			errs = append(errs, RouteError{fmt.Errorf("install route %s: %w", r.prefix, err)})
		}
	}
	wanted := byID(d.routes, route.id)
	for _, entry := range installed {
		if entry.Protocol != routeProtocol || wanted[idOf(entry)] != nil {
			continue
		}
		stale := route{prefix: toPrefix(entry), metric: entry.Priority}
		if err := d.netlink.RouteDel(d.toNetlink(stale)); err != nil && !errors.Is(err, unix.ESRCH) {
			errs = append(errs, fmt.Errorf("remove route %s: %w", stale.prefix, err))
		}
	}
	return errors.Join(errs...)
}

func (d *Device) toNetlink(r route) *netlink.Route {
	entry := &netlink.Route{
		LinkIndex: d.link.Attrs().Index, Dst: toIPNet(r.prefix), Scope: netlink.SCOPE_LINK,
		Priority: r.metric, MTU: r.mtu, Protocol: routeProtocol,
	}
	if r.source.IsValid() {
		entry.Src, entry.Protocol = r.source.AsSlice(), unix.RTPROT_KERNEL
	}
	if r.mtu != 0 && r.mtu != d.MTU() {
		entry.AdvMSS = r.mtu - packet.IPv4HeaderLen - packet.TCPHeaderLen
		if r.prefix.Addr().Is6() {
			entry.AdvMSS = r.mtu - packet.IPv6HeaderLen - packet.TCPHeaderLen
		}
	}
	return entry
}

func toIPNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}
