package netns

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Every device has one MAC address, and knows whatever is across the wire by
// one pair of next hops. So no ARP is needed, and a thousand hosts stay clear
// of the neighbour table's limit, which all namespaces share.
var (
	mac      = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	nextHop4 = net.IPv4(169, 254, 0, 1)
	nextHop6 = net.ParseIP("fe80::1")
)

// Device names a network device in a namespace.
type Device struct {
	NS   *NS
	Name string
}

// Wire describes a veth pair.
type Wire struct {
	A, B   Device
	IndexA int // A's interface index; 0 lets the kernel choose
	MTU    int
	// Split cuts super-packets into segments as they leave A. B rejoins them by
	// GRO, on one of its receive queues, as a network card does.
	Split       bool
	SplitQueues int // 64 if 0
	// Inline has A receive on the processor that sent, which saves an interrupt for each packet.
	// An overloaded processor can then be overtaken, so a flow is rarely reordered.
	Inline bool
	// Queues, if set, spreads the flows that leave A by hash, each queue with its own Qdisc.
	Queues int
	Qdisc  func(netlink.QdiscAttrs) netlink.Qdisc
}

// Connect makes the pair and brings it up. Neither end reorders a flow, unless it is Inline.
func (w Wire) Connect() error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.Index, attrs.MTU, attrs.HardwareAddr = w.A.Name, w.IndexA, w.MTU, mac
	if w.Split && w.Queues == 0 {
		// GRO's ring holds only a few super-packets' worth, so the rest need somewhere to wait.
		w.Queues, w.Qdisc = cmp.Or(w.SplitQueues, 64), func(attrs netlink.QdiscAttrs) netlink.Qdisc {
			return &netlink.GenericQdisc{QdiscAttrs: attrs, QdiscType: "pfifo"}
		}
		attrs.TxQLen = 8192
	}
	attrs.NumTxQueues, attrs.NumRxQueues = max(w.Queues, 1), 1
	veth := netlink.NewVeth(attrs)
	veth.PeerNumTxQueues, veth.PeerNumRxQueues = 1, 1
	if w.Split {
		veth.PeerNumRxQueues = uint32(w.Queues)
	}
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = w.B.Name, mac, netlink.NsFd(w.B.NS.Fd())
	if err := w.A.NS.Do(func() error { return netlink.LinkAdd(veth) }); err != nil {
		return fmt.Errorf("make veth %s: %w", w.A.Name, err)
	}
	if err := cmp.Or(w.A.Do(w.addQueues), w.A.Up(), w.B.Up()); err != nil {
		return err
	}
	if !w.Inline {
		if err := w.A.ReceiveOn(CPUs()); err != nil {
			return err
		}
	}
	if w.Split {
		return cmp.Or(w.A.Do(segment), w.B.Do(rejoin))
	}
	return w.B.ReceiveOn(CPUs())
}

func (w Wire) addQueues(link netlink.Link) error {
	if w.Queues == 0 {
		return nil
	}
	index := link.Attrs().Index
	root := netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.HANDLE_ROOT, Handle: netlink.MakeHandle(1, 0)}
	err := netlink.QdiscAdd(&netlink.GenericQdisc{QdiscAttrs: root, QdiscType: "mq"})
	for queue := 1; queue <= w.Queues && err == nil; queue++ {
		err = netlink.QdiscAdd(w.Qdisc(netlink.QdiscAttrs{LinkIndex: index, Parent: netlink.MakeHandle(1, uint16(queue))}))
	}
	return err
}

// Do runs f inside the device's namespace, with the device's link.
func (d Device) Do(f func(netlink.Link) error) error {
	return d.NS.Do(func() error {
		link, err := netlink.LinkByName(d.Name)
		if err == nil {
			err = f(link)
		}
		if err != nil {
			return fmt.Errorf("configure %s: %w", d.Name, err)
		}
		return nil
	})
}

// Up brings an Ethernet device up, ready for Route.
func (d Device) Up() error {
	return d.Do(func(link netlink.Link) error {
		const noLinkLocalAddress = 1
		return cmp.Or(
			netlink.LinkSetHardwareAddr(link, mac),
			netlink.LinkSetIP6AddrGenMode(link, noLinkLocalAddress),
			netlink.LinkSetUp(link),
		)
	})
}

// Down takes the device down, so that the far end of its wire loses its carrier.
func (d Device) Down() error { return d.Do(netlink.LinkSetDown) }

// Reopen undoes Down. The device's routes must be added again.
func (d Device) Reopen() error { return d.Do(netlink.LinkSetUp) }

// Bytes returns how much the device has sent and received.
func (d Device) Bytes() (sent, received uint64, err error) {
	err = d.Do(func(link netlink.Link) error {
		sent, received = link.Attrs().Statistics.TxBytes, link.Attrs().Statistics.RxBytes
		return nil
	})
	return sent, received, err
}

// AddAddrs gives the device single addresses, with no subnet.
func (d Device) AddAddrs(addrs ...netip.Addr) error {
	prefixes := make([]netip.Prefix, len(addrs))
	for i, a := range addrs {
		prefixes[i] = Single(a)
	}
	return d.AddPrefixes(prefixes...)
}

// AddPrefixes gives the device addresses in subnets, and no routes to those.
func (d Device) AddPrefixes(prefixes ...netip.Prefix) error {
	if err := d.eachAddr(netlink.AddrAdd, prefixes); err != nil {
		return err
	}
	// Even without duplicate detection, a kernel worker makes an IPv6 address local some time later.
	return d.await("its addresses", func(netlink.Link) bool {
		return !slices.ContainsFunc(prefixes, func(p netip.Prefix) bool {
			routes, err := netlink.RouteGet(p.Addr().AsSlice())
			return err != nil || routes[0].Type != unix.RTN_LOCAL
		})
	})
}

// AwaitCarrier waits until the kernel has noticed that the device's wire works.
// Until then it drops what the device is given.
func (d Device) AwaitCarrier() error {
	return d.await("a carrier", func(link netlink.Link) bool { return link.Attrs().OperState == netlink.OperUp })
}

func (d Device) await(what string, ready func(netlink.Link) bool) error {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
		var done bool
		if err := d.Do(func(link netlink.Link) error { done = ready(link); return nil }); err != nil || done {
			return err
		}
	}
	return fmt.Errorf("%s waited a minute for %s", d.Name, what)
}

// RemovePrefixes undoes AddPrefixes.
func (d Device) RemovePrefixes(prefixes ...netip.Prefix) error {
	return d.eachAddr(netlink.AddrDel, prefixes)
}

func (d Device) eachAddr(op func(netlink.Link, *netlink.Addr) error, prefixes []netip.Prefix) error {
	return d.Do(func(link netlink.Link) error {
		for _, p := range prefixes {
			if err := op(link, &netlink.Addr{IPNet: ipNet(p), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE}); err != nil {
				return fmt.Errorf("address %s: %w", p, err)
			}
		}
		return nil
	})
}

func setUp(name string) error {
	return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}})
}
