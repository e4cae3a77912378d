package fabric

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

// hopAddress answers for a packet whose TTL runs out on a slot's line.
func hopAddress(slot int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(slot % 2), byte(slot / 2)})
}

// newLineTAP makes the device of a slot's line, and returns its descriptor.
func (f *Fabric) newLineTAP(slot int) (int, error) {
	device := netns.Device{NS: f.router, Name: fmt.Sprint("line", slot)}
	return f.newTAP(device, lineBase+slot, func() error { return device.AddAddrs(hopAddress(slot)) })
}

// AttachUplink makes a device that stands for a host's first link, with no wire. Its file carries whole frames.
func (f *Fabric) AttachUplink(host int) (netns.Device, *os.File, error) {
	device := netns.Device{NS: f.router, Name: fmt.Sprint("uplink", host)}
	fd, err := f.newTAP(device, portBase+host*MaxLinks, func() error { return attach(device, netlink.HANDLE_MIN_EGRESS, f.steer) })
	if err != nil {
		return device, nil, err
	}
	return device, os.NewFile(uintptr(fd), device.Name), nil
}

// newTAP makes a device in the router, and calls finish once it is up.
func (f *Fabric) newTAP(device netns.Device, index int, finish func() error) (fd int, err error) {
	err = f.router.Do(func() (err error) {
		fd, err = openTAP(device.Name, index)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("make %s on /dev/net/tun: %w", device.Name, err)
	}
	err = device.Do(func(link netlink.Link) error {
		root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT}
		return cmp.Or(
			netlink.LinkSetMTU(link, f.options.MTU),
			netlink.LinkSetTxQLen(link, 1<<15-1),
			netlink.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: root, QdiscType: "noqueue"}),
		)
	})
	// The hash is lost on the way through, and the receiving host needs it to pick a CPU.
	err = cmp.Or(err, takeSuperPackets(fd), device.Up(), attach(device, netlink.HANDLE_MIN_INGRESS, f.stamp), finish())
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
