package fabric

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

// hopAddress answers for a packet whose TTL runs out on a slot's line.
func hopAddress(slot int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(slot % 2), byte(slot / 2)})
}

// newTAP makes the device of a slot's line, and returns its descriptor.
func newTAP(router *netns.NS, slot, mtu int, stamp *ebpf.Program) (fd int, err error) {
	device := netns.Device{NS: router, Name: fmt.Sprint("line", slot)}
	err = router.Do(func() (err error) {
		fd, err = openTAP(device.Name, lineBase+slot)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("make a delay line on /dev/net/tun: %w", err)
	}
	err = device.Do(func(link netlink.Link) error {
		root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}
		return cmp.Or(
			netlink.LinkSetMTU(link, mtu),
			netlink.LinkSetTxQLen(link, 1<<15-1),
			netlink.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: root, QdiscType: "noqueue"}),
		)
	})
	// The hash is lost on the way through, and the receiving host needs it to pick a CPU.
	err = cmp.Or(err, takeSuperPackets(fd), device.Up(), device.AddAddrs(hopAddress(slot)), attach(device, netlink.HANDLE_MIN_INGRESS, stamp))
	if err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

func openTAP(name string, index int) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	if err := cmp.Or(unix.IoctlSetPointerInt(fd, unix.TUNSETIFINDEX, index), unix.IoctlIfreq(fd, unix.TUNSETIFF, request)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

func takeSuperPackets(fd int) error {
	const tcp = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6
	if unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp|unix.TUN_F_USO4|unix.TUN_F_USO6) == nil {
		return nil
	}
	return unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, tcp) // before Linux 6.2
}
