package tun

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

const (
	// minIPv6MTU is the MTU below which the kernel takes IPv6 off a device.
	minIPv6MTU = 1280
	// The metrics that the kernel gives an IPv6 address's own network, and an
	// IPv6 route that names none.
	ipv6NetworkMetric = 256
	ipv6DefaultMetric = 1024
	addrGenModeNone   = 1 // IN6_ADDR_GEN_MODE_NONE
)

// route is one entry of ours in the kernel's main table. The kernel tells
// entries apart by prefix and metric.
type route struct {
	prefix      netip.Prefix
	metric, mtu int
	source      netip.Addr // set only on the overlay's own networks
}

// entry keeps only what identifies r to the kernel.
func (r route) entry() route { return route{prefix: r.prefix, metric: r.metric} }

func (d *Device) bringUp(opts Options) error {
	var err error
	if d.link, err = d.netlink.LinkByName(d.name); err != nil {
		return err
	}
	// A qdisc would put a lock, and a hand-off between CPUs, before each ring.
	if err := d.netlink.QdiscReplace(&netlink.GenericQdisc{
		QdiscType:  "noqueue",
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: d.link.Attrs().Index, Parent: netlink.HANDLE_ROOT},
	}); err != nil {
		return fmt.Errorf("remove the qdisc: %w", err)
	}
	ring := max(opts.TxQueue, MinTxQueue, minRings/len(d.queues))
	if err := d.netlink.LinkSetTxQLen(d.link, ring); err != nil {
		return fmt.Errorf("set the ring length: %w", err)
	}
	if err := d.setMTU(opts); err != nil {
		return err
	}
	// No peer's certificate covers a link-local address. A device without IPv6 has none anyway.
	if err := d.netlink.LinkSetIP6AddrGenMode(d.link, addrGenModeNone); err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("turn off link-local addresses: %w", err)
	}
	if err := d.netlink.LinkSetUp(d.link); err != nil {
		return fmt.Errorf("bring the link up: %w", err)
	}
	if err := d.addAddresses(); err != nil {
		return err
	}
	return d.setRoutes(opts)
}

func (d *Device) addAddresses() error {
	for _, network := range d.networks {
		address := &netlink.Addr{IPNet: toIPNet(network), Flags: unix.IFA_F_NODAD}
		if err := d.netlink.AddrReplace(d.link, address); errors.Is(err, unix.EACCES) {
			return fmt.Errorf("add address %s: IPv6 is disabled (see sysctl net.ipv6.conf.default.disable_ipv6)", network)
		} else if err != nil {
			return fmt.Errorf("add address %s: %w", network, err)
		}
	}
	return nil
}

// Reconfigure applies the MTU, Routes and UnsafeRoutes of opts, and ignores the
// rest. Routes that remain are replaced in place, so their traffic sees no gap.
// One route that fails does not hold back the others.
func (d *Device) Reconfigure(opts Options) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.setMTU(opts); err != nil {
		return err
	}
	return d.setRoutes(opts)
}

// DeviceMTU returns the largest of MTU and the routes' MTUs, or an error if Networks need more.
func (o Options) DeviceMTU() (int, error) {
	mtu := o.MTU
	for _, r := range o.Routes {
		mtu = max(mtu, r.MTU)
	}
	for _, r := range o.UnsafeRoutes {
		mtu = max(mtu, r.MTU)
	}
	if mtu < minIPv6MTU && slices.ContainsFunc(o.Networks, func(n netip.Prefix) bool { return n.Addr().Is6() }) {
		return 0, fmt.Errorf("tun.mtu: is %d, but an IPv6 overlay needs at least %d", mtu, minIPv6MTU)
	}
	return mtu, nil
}

func (d *Device) setMTU(opts Options) error {
	opts.Networks = d.networks
	mtu, err := opts.DeviceMTU()
	if err != nil {
		return err
	}
	if err := d.netlink.LinkSetMTU(d.link, mtu); err != nil {
		return fmt.Errorf("set MTU %d: %w", mtu, err)
	}
	// A super-packet that seals into one segmented send crosses the network as one buffer.
	// The limit is on bytes, since one on segments would cut up super-packets of small datagrams.
	size := opts.MTU * max(1, min(wire.MaxTrainDatagrams, wire.MaxTrainBytes/(opts.MTU+wire.Overhead)))
	if opts.Forwards {
		// Only local sockets size their super-packets to the limit. The kernel
		// would cut a longer forwarded one into single segments.
		size = offload.MaxPacket + 1
	}
	if err := d.netlink.LinkSetGSOMaxSize(d.link, size); err != nil {
		return fmt.Errorf("set the super-packet size: %w", err)
	}
	d.mtu.Store(int64(mtu))
	return nil
}

// wantedRoutes lists the entries in the order they are installed, so that of
// two for one prefix and metric, the later wins.
func (d *Device) wantedRoutes(opts Options) []route {
	var routes []route
	add := func(r route, ipv6Metric int) {
		if r.prefix.Addr().Is6() {
			r.metric = cmp.Or(r.metric, ipv6Metric)
		}
		r.prefix, r.mtu = r.prefix.Masked(), cmp.Or(r.mtu, opts.MTU)
		routes = append(routes, r)
	}
	// These replace the kernel's own entries, which would have the device's MTU.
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

func (d *Device) setRoutes(opts Options) error {
	var errs []error
	wanted := d.wantedRoutes(opts)
	keep := make(map[route]bool, len(wanted))
	for _, r := range wanted {
		keep[r.entry()] = true
		if err := d.netlink.RouteReplace(d.toNetlink(r)); err != nil {
			errs = append(errs, fmt.Errorf("install route %s: %w", r.prefix, err))
		}
	}
	for _, r := range d.installed {
		if keep[r.entry()] {
			continue
		}
		if err := d.netlink.RouteDel(d.toNetlink(r.entry())); err != nil && !errors.Is(err, unix.ESRCH) {
			errs = append(errs, fmt.Errorf("remove route %s: %w", r.prefix, err))
		}
	}
	d.installed = wanted
	return errors.Join(errs...)
}

func (d *Device) toNetlink(r route) *netlink.Route {
	entry := &netlink.Route{
		LinkIndex: d.link.Attrs().Index, Dst: toIPNet(r.prefix), Scope: netlink.SCOPE_LINK,
		Priority: r.metric, MTU: r.mtu,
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
