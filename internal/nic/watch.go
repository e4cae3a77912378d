package nic

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// MinSettle is a wait that lets nearly any burst of changes end.
const MinSettle = 200 * time.Millisecond

// Each look earns a rest of restRatio times what it took, within bounds, so that a host whose many containers come and go spends
// little on them. A watcher may owe up to maxRest, so the first few looks of a burst are not put off.
const (
	minRest, maxRest = 200 * time.Millisecond, time.Second
	restRatio        = 100
)

// CheckGap is how often a watcher looks for a change that has passed unannounced, or tries again what has failed.
const CheckGap = time.Second

// Watch calls changed at once, and then settle after each change of an interface, address, route, next hop, rule or forwarding, or the deletion of a qdisc, until ctx ends.
// It passes over link-local addresses and routes, and over each veth unless addressed says that it has an address.
// It also calls changed when awaitStale returns, which that must once its context ends, and once a second if it cannot listen to the kernel.
func Watch(ctx context.Context, settle time.Duration, addressed func(link int) bool, awaitStale func(context.Context), changed func()) {
	WatchFor(ctx, settle, func(m *syscall.NetlinkMessage) bool { return matters(m, addressed) }, awaitStale, changed)
}

// WatchFor is Watch for only the events that are wanted. It never calls wanted during changed.
func WatchFor(ctx context.Context, settle time.Duration, wanted func(*syscall.NetlinkMessage) bool, awaitStale func(context.Context), changed func()) {
	var rested time.Time
	for ctx.Err() == nil {
		// An event is only a prompt to look, so a fresh socket for each look loses nothing.
		events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_TC, unix.RTNLGRP_NEXTHOP, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE,
			unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE, unix.RTNLGRP_IPV6_NETCONF)
		began := time.Now()
		changed()
		rest := min(max(restRatio*time.Since(began), minRest), maxRest)
		rested = time.Now().Add(max(0, time.Until(rested)) + rest)
		wait := CheckGap
		if err == nil {
			wait = await(ctx, events, settle, wanted, awaitStale)
		}
		select {
		case <-time.After(max(wait, time.Until(rested)-maxRest)):
		case <-ctx.Done():
		}
	}
}

// RetryIf returns an awaitStale that asks for another look only after one that has failed.
func RetryIf(failed func() bool) func(context.Context) {
	return func(ctx context.Context) {
		var again <-chan time.Time
		if failed() {
			again = time.After(CheckGap)
		}
		select {
		case <-again:
		case <-ctx.Done():
		}
	}
}

// await closes events once there is cause for a look, and returns how long to wait for the changes to end.
func await(ctx context.Context, events *nl.NetlinkSocket, settle time.Duration, wanted func(*syscall.NetlinkMessage) bool, awaitStale func(context.Context)) time.Duration {
	prompted, stop := Prompt(events, func(m syscall.NetlinkMessage) bool { return wanted(&m) })
	defer stop()
	quiet, cancel := context.WithCancel(ctx)
	go func() { <-prompted; cancel() }()
	if awaitStale(quiet); quiet.Err() == nil {
		return 0
	}
	return settle
}

// Prompt returns a channel that closes at the first event that is wanted, or at an overflow. stop closes the socket.
func Prompt(events *nl.NetlinkSocket, wanted func(syscall.NetlinkMessage) bool) (prompted <-chan struct{}, stop func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			if batch, _, err := events.Receive(); err != nil || slices.ContainsFunc(batch, wanted) {
				return
			}
		}
	}()
	return done, func() { events.Close(); <-done }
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
	case unix.RTM_NEWQDISC, unix.RTM_NEWTCLASS, unix.RTM_DELTCLASS, unix.RTM_NEWTFILTER, unix.RTM_DELTFILTER:
		return false
	case unix.RTM_NEWNETCONF, unix.RTM_DELNETCONF:
		return ChangesForwarding(m)
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		attrs, _ := syscall.ParseNetlinkRouteAttr(m)
		return !slices.ContainsFunc(attrs, func(a syscall.NetlinkRouteAttr) bool {
			to := toAddr(a.Value)
			return a.Attr.Type == unix.RTA_DST && to.Is6() && (to.IsLinkLocalUnicast() || to.IsMulticast())
		})
	}
	return true
}

// ChangesForwarding reports whether m is a netconf message that does. A change names the interface and one setting, and a new interface's names them all.
func ChangesForwarding(m *syscall.NetlinkMessage) bool {
	if m.Header.Type != unix.RTM_NEWNETCONF && m.Header.Type != unix.RTM_DELNETCONF {
		return false
	}
	const header, forwarding = 4, 2 // struct netconfmsg, and NETCONFA_FORWARDING
	attrs, _ := nl.ParseRouteAttr(m.Data[min(header, len(m.Data)):])
	return len(attrs) == 2 && attrs[1].Attr.Type == forwarding
}
