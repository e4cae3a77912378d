package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
)

// Clock checks that something keeps the clock right. The client calls it and not
// the daemon, because a service's system call filter can kill it for adjtimex.
func Clock() api.Finding {
	const c check = "clock"
	state, err := unix.Adjtimex(new(unix.Timex))
	switch {
	case err != nil:
		return c.is(api.Warning, "check it with: timedatectl", "Cannot tell whether the clock is synchronised: %v.", err)
	case state == unix.TIME_ERROR:
		return c.is(api.Warning, fixClock,
			"The clock is not synchronised. Certificates depend on it, and Nebula peers ignore a handshake from a clock that stepped back.")
	}
	return c.ok("The clock is synchronised.")
}

// FindNICs describes the interfaces that lead to the peers, or to the default route while there are none.
func FindNICs(s *api.Status, mark uint32) ([]NIC, error) {
	var remotes, sources []netip.Addr
	for _, p := range s.Peers {
		remotes = append(remotes, p.Base.Remote.Addr())
		for _, pair := range p.Pairs {
			if pair.State == api.PairUsed {
				sources = append(sources, pair.Local)
			}
		}
	}
	for _, p := range s.Pending {
		for _, remote := range p.Remotes {
			remotes = append(remotes, remote.Addr())
		}
	}
	ipv6 := routedLinks(remotes, mark)
	for _, l := range s.Host.Links { // lanes also take links that the kernel would not choose
		if link, err := netlink.LinkByName(l.Name); err == nil && l.Peers > 0 && l.Role == api.LinkUsed {
			index := link.Attrs().Index
			ipv6[index] = ipv6[index] || slices.ContainsFunc(sources, func(a netip.Addr) bool { return a.Is6() && slices.Contains(l.Addrs, a) })
		}
	}
	return findNICs(ipv6, s.Host.Device)
}

// routedLinks returns the index of each interface that leads to one of some addresses, and whether by IPv6.
func routedLinks(remotes []netip.Addr, mark uint32) map[int]bool {
	if len(remotes) == 0 {
		remotes = append(remotes, netip.AddrFrom4([4]byte{192, 0, 2, 1})) // only looked up, never sent to
	}
	ipv6 := map[int]bool{}
	for _, remote := range remotes {
		// A peer with no route shows up in other checks.
		if index := linkTo(remote, mark); index != 0 {
			ipv6[index] = ipv6[index] || remote.Is6()
		}
	}
	return ipv6
}

func findNICs(ipv6 map[int]bool, device string) ([]NIC, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening a socket to ask drivers: %w", err)
	}
	defer unix.Close(fd)
	var nics []NIC
	for index := range maps.Keys(ipv6) {
		if link, err := netlink.LinkByIndex(index); err == nil && link.Attrs().Name != device {
			nics = append(nics, describe(fd, link.Attrs(), ipv6[index]))
		}
	}
	slices.SortFunc(nics, func(a, b NIC) int { return cmp.Compare(a.Name, b.Name) })
	return nics, nil
}

// linkTo returns the index of the interface by which the kernel would send to addr, or 0 for none.
func linkTo(addr netip.Addr, mark uint32) int {
	if !addr.IsValid() { // the remote of a relayed peer
		return 0
	}
	routes, err := netlink.RouteGetWithOptions(addr.AsSlice(), &netlink.RouteGetOptions{Mark: mark})
	if err != nil || len(routes) == 0 {
		return 0
	}
	return routes[0].LinkIndex
}

// From linux/ethtool.h.
const (
	udpV4Flow = 0x02
	udpV6Flow = 0x06
	hashPorts = 1<<6 | 1<<7 // RXH_L4_B_0_1 and RXH_L4_B_2_3
)

func describe(fd int, link *netlink.LinkAttrs, ipv6 bool) NIC {
	nic := NIC{Name: link.Name, MTU: link.MTU, IPv6: ipv6, NoUDPSegmentation: featureOff(fd, link.Name, "tx-udp-segmentation")}
	if rings, ok := askDriver(fd, link.Name, unix.ETHTOOL_GRXRINGS, 0); ok {
		nic.Queues = int(rings)
	}
	flows := []string{"udp4"}
	if ipv6 {
		flows = append(flows, "udp6")
	}
	for i, flow := range flows {
		if fields, ok := askDriver(fd, link.Name, unix.ETHTOOL_GRXFH, [...]uint32{udpV4Flow, udpV6Flow}[i]); ok {
			nic.HashKnown = true
			if fields&hashPorts != hashPorts {
				nic.Portless = append(nic.Portless, flow)
			}
		}
	}
	return nic
}

// askDriver makes an ethtool request that takes a struct ethtool_rxnfc, which x/sys does not wrap.
func askDriver(fd int, name string, command, flow uint32) (data uint64, ok bool) {
	type rxnfc struct {
		command, flow uint32
		data          uint64
		_             [176]byte
	}
	args := rxnfc{command: command, flow: flow}
	ok = ethtool(fd, name, &args)
	return args.data, ok
}

// ethtool reports whether the driver has answered in args, which begins with a command.
func ethtool[T any](fd int, name string, args *T) bool {
	request := struct {
		name [unix.IFNAMSIZ]byte
		args *T
		_    [16]byte
	}{args: args}
	copy(request.name[:unix.IFNAMSIZ-1], name)
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}
