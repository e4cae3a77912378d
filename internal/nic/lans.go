package nic

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
)

// LANs follows the links of a gateway to the networks that its certificate lists. The zero value has seen none.
type LANs struct {
	// seen has the connected networks that have been up. A network manager takes the address off a link that loses its carrier.
	seen map[netip.Prefix]bool
}

// maxLANs bounds those that are remembered.
const maxLANs = 1024

// Watch calls changed with the connected networks that the host has lost: at once, and after each change of links or addresses, until ctx ends.
func (l *LANs) Watch(ctx context.Context, served []netip.Prefix, changed func(lost []netip.Prefix)) {
	var err error
	concerns := func(m *syscall.NetlinkMessage) bool {
		kind := m.Header.Type
		return kind == unix.RTM_NEWLINK || kind == unix.RTM_DELLINK || kind == unix.RTM_NEWADDR || kind == unix.RTM_DELADDR
	}
	WatchFor(ctx, MinSettle, concerns, RetryIf(func() bool { return err != nil }), func() {
		var lost []netip.Prefix
		if lost, err = l.lost(served); err == nil {
			changed(lost)
		}
	})
}

func (l *LANs) lost(served []netip.Prefix) (lost []netip.Prefix, err error) {
	links, err := nldump.Whole(netlink.LinkList)
	if err != nil {
		return nil, err
	}
	addrs, err := nldump.Addrs(nil)
	if err != nil {
		return nil, err
	}
	running := map[int]bool{}
	for _, link := range links {
		running[link.Attrs().Index] = link.Attrs().Flags&net.FlagRunning != 0
	}
	if l.seen == nil {
		l.seen = map[netip.Prefix]bool{}
	}
	up := map[netip.Prefix]bool{}
	for _, a := range addrs {
		bits, _ := a.Mask.Size()
		lan := netip.PrefixFrom(toAddr(a.IP), bits).Masked()
		up[lan] = up[lan] || running[a.LinkIndex]
		// An idle bridge is down too, so one that is only part of a served network must have been up.
		isAll := slices.ContainsFunc(served, func(s netip.Prefix) bool { return s.Overlaps(lan) && s.Bits() >= lan.Bits() })
		if (isAll || up[lan]) && !lan.IsSingleIP() && isServed(lan, served) && len(l.seen) < maxLANs {
			l.seen[lan] = true
		}
	}
	for lan := range l.seen {
		if !up[lan] && isServed(lan, served) {
			lost = append(lost, lan)
		}
	}
	slices.SortFunc(lost, netip.Prefix.Compare)
	return lost, nil
}

// isServed is false for an exit gateway's own links, which come and go.
func isServed(lan netip.Prefix, served []netip.Prefix) bool {
	return slices.ContainsFunc(served, func(s netip.Prefix) bool { return s.Bits() > 0 && s.Overlaps(lan) })
}
