package tun

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

// Otherwise a socket that is still bound to the address, as after a restart, would send by the default route.
func TestTheNetworkHasARouteBeforeTheDeviceHasItsAddress(t *testing.T) {
	nstest.Enter(t)
	events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE)
	if err != nil {
		t.Fatal(err)
	}
	defer events.Close()
	open(t, options())

	var seen []syscall.NetlinkMessage
	for !slices.ContainsFunc(seen, func(m syscall.NetlinkMessage) bool { return m.Header.Type == unix.RTM_NEWADDR }) {
		more, _, err := events.Receive()
		if err != nil {
			t.Fatal(err)
		}
		seen = append(seen, more...)
	}
	if first := seen[0]; first.Header.Type != unix.RTM_NEWROUTE || int(nl.DeserializeRtMsg(first.Data).Dst_len) != options().Networks[0].Bits() {
		t.Errorf("the first change is %+v", first)
	}
	if routes := strings.TrimSpace(nstest.Run(t, "ip -4 route")); strings.Contains(routes, "\n") {
		t.Errorf("more than the network's route is left:\n%s", routes)
	}
}
