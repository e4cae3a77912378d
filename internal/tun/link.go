package tun

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/nldump"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// minIPv6MTU is the MTU below which the kernel takes IPv6 off a device.
	minIPv6MTU      = 1280
	addrGenModeNone = 1         // IN6_ADDR_GEN_MODE_NONE
	stopgapMetric   = 1<<31 - 1 // behind any other route to the network
)

// bringUp fails only where Nebula would: the device must be up, with its addresses and routes.
func (d *Device) bringUp(opts Options) error {
	tune := func(what string, err error) {
		if err != nil {
			d.refused = append(d.refused, fmt.Errorf("%s on %s: %w", what, d.name, err))
		}
	}
	// No peer's certificate covers a link-local address. A device without IPv6 has none anyway.
	if err := d.netlink.LinkSetIP6AddrGenMode(d.link, addrGenModeNone); !errors.Is(err, unix.EAFNOSUPPORT) {
		tune("turn off link-local addresses", err)
	}
	mtu, err := opts.DeviceMTU()
	if err != nil {
		return err
	}
	tune("set the MTU", d.setMTU(mtu))
	tune("set the ring length", d.setUpWithRings(max(opts.TxQueue, MinTxQueue, minRings/len(d.queues))))
	if err := d.netlink.LinkSetUp(d.link); err != nil { // it may have come up with its rings
		return fmt.Errorf("bring the link up: %w", err)
	}
	_, err = d.removeDefaultQdisc()
	tune("remove the default qdisc", err)
	d.qdiscChecked = err == nil
	tune("remove an address that the certificate lacks", d.removeOtherAddresses())
	for _, network := range d.networks {
		// The network's route needs the address. Until it is there, a socket that is bound to that address would send by
		// the default route, in clear, and one that is looking its route up as ours is added may keep the old one for good.
		// So this stands in until setRoutes removes it. It fails only if it is there already, or if the address will too.
		_ = d.netlink.RouteAdd(d.toNetlink(route{prefix: network.Masked(), metric: stopgapMetric}))
		if err := d.netlink.AddrReplace(d.link, toAddress(network)); errors.Is(err, unix.EACCES) {
			return fmt.Errorf("add address %s: IPv6 is disabled (see sysctl net.ipv6.conf.default.disable_ipv6)", network)
		} else if err != nil {
			return fmt.Errorf("add address %s: %w", network, err)
		}
	}
	return d.setRoutes(opts)
}

// toAddress leaves the network's route to us, since the kernel's would have the device's MTU.
func toAddress(network netip.Prefix) *netlink.Addr {
	return &netlink.Addr{IPNet: toIPNet(network), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE}
}

// removeOtherAddresses clears what an earlier certificate left on the device, as Nebula does.
func (d *Device) removeOtherAddresses() error {
	addrs, err := nldump.Whole(func() ([]netlink.Addr, error) { return d.netlink.AddrList(d.link, netlink.FAMILY_ALL) })
	for _, a := range slices.Backward(addrs) { // secondary addresses come last, and would go with their primary
		if bits, _ := a.Mask.Size(); !slices.Contains(d.networks, netip.PrefixFrom(toAddr(a.IP), bits)) {
			err = errors.Join(err, d.netlink.AddrDel(d.link, &a))
		}
	}
	return err
}

// Reconfigure applies the MTU, Routes and UnsafeRoutes of opts, and ignores the
// rest. Routes that remain are replaced in place, so their traffic sees no gap.
// One that fails does not hold back the others.
func (d *Device) Reconfigure(opts Options) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	opts.Networks = d.networks
	mtu, err := opts.DeviceMTU()
	if err != nil {
		return err
	}
	return errors.Join(d.setMTU(mtu), d.setRoutes(opts))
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

func (d *Device) setMTU(mtu int) error {
	d.mtu.Store(int64(mtu))
	_ = d.netlink.LinkSetGSOMaxSize(d.link, MaxRead-HeaderLen) // an inherited device may have less, which is only slower
	d.reviewBigTCP()
	if err := d.netlink.LinkSetMTU(d.link, mtu); err != nil {
		return fmt.Errorf("set MTU %d: %w", mtu, err)
	}
	return nil
}
