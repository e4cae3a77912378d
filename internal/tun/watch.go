package tun

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nic"
	"laneway/internal/nldump"
)

// eventBacklog is how many route events can wait, and so be answered by one
// look at the table.
const eventBacklog = 256

// WatchRoutes serves tun.use_system_route_table. It calls changed with every
// kernel route that leaves by this device through a gateway in the overlay: once
// at the start, then whenever that set differs. Each prefix appears once, with
// its lowest metric. It blocks until ctx ends, and must return before Close.
//
// bufferSize is the event socket's, or 0 for the default. An overflow loses
// nothing, because events only prompt a fresh look at the table.
func (d *Device) WatchRoutes(ctx context.Context, bufferSize int, changed func([]config.UnsafeRoute)) error {
	w := routeWatch{device: d, changed: changed}
	for ctx.Err() == nil {
		if err := w.follow(ctx, bufferSize); err != nil {
			return fmt.Errorf("watch the system's routes: %w", err)
		}
	}
	return nil
}

type routeWatch struct {
	device  *Device
	changed func([]config.UnsafeRoute)
	current []config.UnsafeRoute // sorted by prefix; nil before the first look
}

// follow returns when ctx ends, when the event socket overflows, or when routes may have gone unannounced.
func (w *routeWatch) follow(ctx context.Context, bufferSize int) error {
	others, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_NEXTHOP)
	if err != nil {
		return err
	}
	flushed, stop := nic.Prompt(others, w.device.takesRoutes)
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan netlink.RouteUpdate, eventBacklog)
	options := netlink.RouteSubscribeOptions{ReceiveBufferSize: bufferSize}
	if err := netlink.RouteSubscribeWithOptions(events, ctx.Done(), options); err != nil {
		return err
	}
	err = w.look()
	for stale := false; err == nil; {
		select {
		case event, open := <-events:
			if !open {
				return nil
			}
			if stale = stale || w.concerns(event.Route); stale && len(events) == 0 {
				stale, err = false, w.look()
			}
		case <-flushed:
			flushed = nil
			time.AfterFunc(nic.MinSettle, cancel) // the event comes before the routes go
		}
	}
	cancel()
	for range events { // The subscriber ends only once its sends are taken.
	}
	return err
}

// takesRoutes reports whether an event is one with which IPv4 routes go, and have no event of their own.
func (d *Device) takesRoutes(m syscall.NetlinkMessage) bool {
	switch m.Header.Type {
	case unix.RTM_NEWLINK:
		return int(nl.DeserializeIfInfomsg(m.Data).Index) == d.link.Attrs().Index
	case unix.RTM_DELADDR: // of any device, since a route goes with its source address
		return true
	}
	return m.Header.Type == unix.RTM_DELNEXTHOP
}

// concerns is true also for a route that replaces one of ours with another device's.
func (w *routeWatch) concerns(r netlink.Route) bool {
	_, held := slices.BinarySearchFunc(w.current, toPrefix(r), func(r config.UnsafeRoute, p netip.Prefix) int {
		return r.Prefix.Compare(p)
	})
	return held || len(w.device.gateways(r)) > 0
}

func (w *routeWatch) look() error {
	routes, err := w.device.systemRoutes()
	if err == nil && !reflect.DeepEqual(routes, w.current) {
		w.current = routes
		w.changed(slices.Clone(routes))
	}
	return err
}

// systemRoutes reads every routing table, so that policy routing works.
func (d *Device) systemRoutes() ([]config.UnsafeRoute, error) {
	routes, err := nldump.Routes(d.listSystemRoutes)
	slices.SortStableFunc(routes, func(a, b config.UnsafeRoute) int {
		return cmp.Or(a.Prefix.Compare(b.Prefix), cmp.Compare(a.Metric, b.Metric))
	})
	return slices.CompactFunc(routes, func(a, b config.UnsafeRoute) bool { return a.Prefix == b.Prefix }), err
}

func (d *Device) listSystemRoutes() ([]config.UnsafeRoute, error) {
	routes := []config.UnsafeRoute{}
	everyTable := &netlink.Route{Table: unix.RT_TABLE_UNSPEC}
	err := d.netlink.RouteListFilteredIter(netlink.FAMILY_ALL, everyTable, netlink.RT_FILTER_TABLE, func(r netlink.Route) bool {
		if via, prefix := d.gateways(r), toPrefix(r); len(via) > 0 && prefix.IsValid() {
			routes = append(routes, config.UnsafeRoute{Prefix: prefix, Via: via, Metric: r.Priority})
		}
		return true
	})
	return routes, err
}

// gateways lists the next hops of r that are overlay hosts reached by this device.
func (d *Device) gateways(r netlink.Route) (via []config.Gateway) {
	for _, hop := range append([]*netlink.NexthopInfo{{LinkIndex: r.LinkIndex, Gw: r.Gw, Via: r.Via}}, r.MultiPath...) {
		gateway := toAddr(hop.Gw)
		if otherFamily, ok := hop.Via.(*netlink.Via); ok {
			gateway = toAddr(otherFamily.Addr)
		}
		inOverlay := slices.ContainsFunc(d.networks, func(n netip.Prefix) bool { return n.Contains(gateway) })
		if inOverlay && hop.LinkIndex == d.link.Attrs().Index {
			via = append(via, config.Gateway{Addr: gateway, Weight: hop.Hops + 1})
		}
	}
	return via
}

func toAddr(ip net.IP) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}

// toPrefix is invalid for a route that has no IP destination.
func toPrefix(r netlink.Route) netip.Prefix {
	if r.Dst == nil {
		return netip.Prefix{}
	}
	bits, _ := r.Dst.Mask.Size()
	return netip.PrefixFrom(toAddr(r.Dst.IP), bits)
}
