// Package nic asks the kernel about the host's network interfaces and routes, for package uplink.
package nic

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
	"laneway/internal/uplink"
)

// List returns the host's interfaces. overlay names the daemon's own device.
func List(overlay string) ([]uplink.Interface, error) {
	links, linkErr := nldump.Whole(netlink.LinkList)
	addrs, addrErr := nldump.Addrs(nil)
	if err := cmp.Or(linkErr, addrErr); err != nil {
		return nil, fmt.Errorf("list the interfaces: %w", err)
	}
	const fleeting = unix.IFA_F_SECONDARY | unix.IFA_F_DEPRECATED // in IPv6 the first means temporary
	slices.SortStableFunc(addrs, func(a, b netlink.Addr) int { return cmp.Compare(a.Flags&fleeting, b.Flags&fleeting) })
	byLink := map[int][]netip.Addr{}
	for _, a := range addrs {
		if addr := toAddr(a.IP); addr.IsGlobalUnicast() && a.Flags&unix.IFA_F_TENTATIVE == 0 {
			byLink[a.LinkIndex] = append(byLink[a.LinkIndex], addr)
		}
	}
	own := -1
	if i := slices.IndexFunc(links, func(l netlink.Link) bool { return l.Attrs().Name == overlay }); i >= 0 {
		own = links[i].Attrs().Index
	}
	interfaces := make([]uplink.Interface, len(links))
	for i, link := range links {
		a := link.Attrs()
		ifc := uplink.Interface{Name: a.Name, Index: a.Index, MTU: a.MTU, Addrs: byLink[a.Index], Kind: kind(link, links), Carrier: a.RawFlags&unix.IFF_LOWER_UP != 0}
		if a.Name == overlay || runsOver(link, own, byLink[own]) {
			ifc.Kind, ifc.Own = uplink.Overlay, a.Name == overlay
		} else if len(ifc.Addrs) == 0 && a.MasterIndex != 0 { // a port of something else
			ifc.Kind, ifc.Member = uplink.Virtual, ifc.Kind < uplink.Virtual && link.Type() != "veth"
		} else if len(ifc.Addrs) == 0 && link.Type() == "veth" {
			ifc.Bare = true
		} else if ifc.Kind == uplink.Wired {
			ifc.Kind, ifc.Mbit = hardware(a)
		}
		interfaces[i] = ifc
	}
	return interfaces, nil
}

// runsOver reports whether a link is a tunnel that is tied to a device, or to one of its addresses, as Flannel's VXLAN is.
func runsOver(link netlink.Link, device int, addrs []netip.Addr) bool {
	tied := func(lower int, local net.IP) bool { return lower == device || slices.Contains(addrs, toAddr(local)) }
	switch l := link.(type) {
	case *netlink.Vxlan:
		return tied(l.VtepDevIndex, l.SrcAddr)
	case *netlink.Iptun:
		return tied(int(l.Link), l.Local)
	case *netlink.Gretun:
		return tied(int(l.Link), l.Local)
	case *netlink.Gretap:
		return tied(int(l.Link), l.Local)
	}
	return false
}

// kind takes a veth for a wire, since it is how a container reaches the network. It is no sign that a bridge does.
func kind(link netlink.Link, all []netlink.Link) uplink.Kind {
	a := link.Attrs()
	switch link.Type() {
	case "device", "veth", "netkit", "bond", "team", "vlan", "macvlan", "ipvlan", "ipoib", "dsa", "ppp":
		if a.Flags&net.FlagLoopback != 0 {
			return uplink.Loopback
		}
		return uplink.Wired
	case "wwan", "rmnet":
		return uplink.Mobile
	case "dummy":
		return uplink.Loopback
	case "bridge":
		if slices.ContainsFunc(all, func(port netlink.Link) bool {
			return port.Attrs().MasterIndex == a.Index && port.Type() != "veth" && kind(port, nil) == uplink.Wired
		}) {
			return uplink.Wired
		}
	}
	return uplink.Virtual
}

// hardware reads what only sysfs tells.
func hardware(a *netlink.LinkAttrs) (kind uplink.Kind, mbit int) {
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join("/sys/class/net", a.Name, name)) // what is missing is unknown
		return strings.TrimSpace(string(text))
	}
	switch event := read("uevent"); {
	case a.HardwareAddr != nil && read("address") != a.HardwareAddr.String(): // sysfs shows another namespace
		return uplink.Wired, 0
	case strings.Contains(event, "DEVTYPE=wlan"):
		return uplink.Wireless, 0
	case strings.Contains(event, "DEVTYPE=wwan"):
		return uplink.Mobile, 0
	}
	mbit, _ = strconv.Atoi(read("speed"))
	return uplink.Wired, max(mbit, 0)
}

func toAddr(ip net.IP) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}
