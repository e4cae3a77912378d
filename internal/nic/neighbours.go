package nic

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"laneway/internal/nldump"
	"laneway/internal/uplink"
)

// Reannounce does nothing unless a link has been lost between two listings. Then it has the kernel probe the IPv4 neighbours of
// the other links, which tells each our hardware address. By default Linux lets any link on a LAN speak for any address in ARP,
// so a neighbour may hold the lost link's, and would go on sending there for half a minute.
func Reannounce(before, after []uplink.Interface) (err error) {
	speaks := func(i uplink.Interface) bool {
		return i.Kind < uplink.Virtual && i.Carrier && slices.ContainsFunc(i.Addrs, netip.Addr.Is4)
	}
	left := slices.DeleteFunc(slices.Clone(after), func(i uplink.Interface) bool { return !speaks(i) })
	if !slices.ContainsFunc(before, func(old uplink.Interface) bool {
		return speaks(old) && !slices.ContainsFunc(left, func(i uplink.Interface) bool { return i.Index == old.Index })
	}) {
		return nil
	}
	for _, link := range left {
		neighbours, listErr := nldump.Whole(func() ([]netlink.Neigh, error) { return netlink.NeighList(link.Index, netlink.FAMILY_V4) })
		err = errors.Join(err, listErr)
		for _, n := range neighbours {
			// One with flags is a routing daemon's, and a permanent one the operator's.
			if n.Flags == 0 && n.FlagsExt == 0 && n.State&(netlink.NUD_REACHABLE|netlink.NUD_STALE|netlink.NUD_DELAY) != 0 {
				n.State = netlink.NUD_PROBE
				err = errors.Join(err, netlink.NeighSet(&n))
			}
		}
	}
	return err
}
