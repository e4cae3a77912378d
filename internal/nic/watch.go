package nic

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The wait before the next look lets a burst of changes end. It is restRatio times as long as the last
// look took, within bounds, so that a host whose many containers come and go spends little on them.
const (
	minSettle, maxSettle = 200 * time.Millisecond, time.Second
	restRatio            = 100
)

// Watch calls changed at once, and then after each change of an interface, address, route, rule or forwarding, until ctx ends.
// It passes over link-local addresses and routes, and over each veth unless addressed says that it has an address.
func Watch(ctx context.Context, addressed func(link int) bool, changed func()) error {
	for ctx.Err() == nil {
		// An event is only a prompt to look, so a fresh socket for each look loses nothing.
		events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE,
			unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE, unix.RTNLGRP_IPV6_NETCONF)
		if err != nil {
			return fmt.Errorf("watch the interfaces: %w", err)
		}
		began := time.Now()
		changed()
		rested := time.Now().Add(min(restRatio*time.Since(began), maxSettle))
		stop := context.AfterFunc(ctx, events.Close)
		for {
			batch, _, err := events.Receive() // an overflow is a prompt too
			if err != nil || slices.ContainsFunc(batch, func(m syscall.NetlinkMessage) bool { return matters(&m, addressed) }) {
				break
			}
		}
		stop()
		events.Close()
		select {
		case <-time.After(max(minSettle, time.Until(rested))):
		case <-ctx.Done():
		}
	}
	return nil
}

// matters reports false for the events that a container's veth raises as it comes and goes.
func matters(m *syscall.NetlinkMessage, addressed func(link int) bool) bool {
	switch m.Header.Type {
	case unix.RTM_NEWLINK, unix.RTM_DELLINK:
		link, err := netlink.LinkDeserialize(nil, m.Data)
		// A bridge's own reports of its ports do not say of what kind they are.
		return err != nil || addressed(link.Attrs().Index) || link.Type() != "veth" && nl.DeserializeIfInfomsg(m.Data).Family != unix.AF_BRIDGE
	case unix.RTM_NEWADDR, unix.RTM_DELADDR:
		addr := nl.DeserializeIfAddrmsg(m.Data)
		return addr.Family != unix.AF_INET6 || addr.Scope != unix.RT_SCOPE_LINK
	case unix.RTM_NEWNETCONF, unix.RTM_DELNETCONF:
		return changesForwarding(m.Data)
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		attrs, _ := syscall.ParseNetlinkRouteAttr(m)
		return !slices.ContainsFunc(attrs, func(a syscall.NetlinkRouteAttr) bool {
			to := toAddr(a.Value)
			return a.Attr.Type == unix.RTA_DST && to.Is6() && (to.IsLinkLocalUnicast() || to.IsMulticast())
		})
	}
	return true
}

// changesForwarding reads a netconf message. A change names the interface and one setting, and a new interface's names them all.
func changesForwarding(message []byte) bool {
	const header, forwarding = 4, 2 // struct netconfmsg, and NETCONFA_FORWARDING
	attrs, _ := nl.ParseRouteAttr(message[min(header, len(message)):])
	return len(attrs) == 2 && attrs[1].Attr.Type == forwarding
}
