package tun

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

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
	// raised says that its entry has one less than metric. That is how an IPv6 route gets ahead of its equal.
	raised bool
	// covers is the host's route that it was last seen to be just ahead of, if any.
	covers nextHop
}

// routeID is what the kernel tells entries apart by.
type routeID struct {
	prefix netip.Prefix
	metric int
}

func (r route) id() routeID { return routeID{r.prefix, r.metric} }

func (r route) entryID() routeID {
	if r.raised {
		return routeID{r.prefix, r.metric - 1}
	}
	return r.id()
}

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
// One that was wanted before is changed only if it is still on this device, and has another MTU, so that what the operator has done to it stays.
func (d *Device) setRoutes(opts Options) error {
	before := byID(d.routes, route.id)
	d.routes = d.wantedRoutes(opts)
	d.prefixes.Store(prefixesOf(d.routes))
	// A listing that fails leaves a stale route until the next reload, which is no reason to refuse a start.
	table, _ := d.readTable()
	var errs []error
	for i := range d.routes {
		r := &d.routes[i]
		old := before[r.id()]
		if old != nil {
			r.raised, r.covers = old.raised, old.covers
		}
		_, err := d.place(r, table, old == nil)
		if err != nil && !errors.Is(err, errTaken) {
			errs = append(errs, RouteError{fmt.Errorf("install route %s: %w", r.prefix, err)})
		}
	}
	wanted := byID(d.routes, route.entryID)
	for _, entry := range table.configured {
		if wanted[entry] != nil {
			continue
		}
		if err := d.netlink.RouteDel(d.toNetlink(route{prefix: entry.prefix, metric: entry.metric})); err != nil && !errors.Is(err, unix.ESRCH) {
			errs = append(errs, fmt.Errorf("remove route %s: %w", entry.prefix, err))
		}
	}
	return errors.Join(errs...)
}

func (d *Device) toNetlink(r route) *netlink.Route {
	entry := &netlink.Route{
		LinkIndex: d.link.Attrs().Index, Dst: toIPNet(r.prefix), Scope: netlink.SCOPE_LINK,
		Priority: r.entryID().metric, MTU: r.mtu, Protocol: routeProtocol,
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
