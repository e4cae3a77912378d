package tun

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The character device from which every queue is opened.
const (
	clonePath              = "/dev/net/tun"
	cloneMajor, cloneMinor = 10, 200
)

// kernelName cuts a name to what the kernel keeps of it.
func kernelName(name string) string { return name[:min(len(name), unix.IFNAMSIZ-1)] }

func asTUN(link netlink.Link) (*netlink.Tuntap, bool) {
	device, ok := link.(*netlink.Tuntap)
	return device, ok && device.Mode == netlink.TUNTAP_MODE_TUN
}

// CheckName fails if an interface of another kind has the name. A TUN device may be that of a daemon which has yet to stop.
func CheckName(name string) error {
	link, _ := netlink.LinkByName(kernelName(name)) // nil if there is none
	if _, ok := asTUN(link); name != "" && link != nil && !ok {
		return fmt.Errorf("%s exists, and is not a TUN device", link.Attrs().Name)
	}
	return nil
}

// openFirstQueue never joins a device in use: the kernel would let a second
// daemon add queues to it, and take a share of the first one's packets.
func (d *Device) openFirstQueue(name string) error {
	name = kernelName(name)
	err := d.addQueue(name, unix.IFF_MULTI_QUEUE|unix.IFF_TUN_EXCL)
	if errors.Is(err, unix.EBUSY) {
		link, _ := d.netlink.LinkByName(name)
		existing, ok := asTUN(link)
		if !ok || existing.Queues+existing.DisabledQueues > 0 {
			return fmt.Errorf("device %s is already in use: %w", name, err)
		}
		err = d.addQueue(name, uint16(existing.Flags)&unix.IFF_MULTI_QUEUE)
	}
	if err != nil {
		return fmt.Errorf("create TUN device %q: %w", name, err)
	}
	return nil
}

func (d *Device) addQueue(name string, flags uint16) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | flags)
	fd, err := openClone()
	if err != nil {
		return fmt.Errorf("open %s, which must exist and be readable and writable by this user: %w", clonePath, err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return err
	}
	d.queues = append(d.queues, &Queue{fd: fd})
	return nil
}

// openClone makes the node if it is missing, as it is in many containers.
func openClone() (int, error) {
	const mode = unix.O_RDWR | unix.O_NONBLOCK | unix.O_CLOEXEC
	fd, err := unix.Open(clonePath, mode, 0)
	if !errors.Is(err, unix.ENOENT) {
		return fd, err
	}
	if err = os.MkdirAll(filepath.Dir(clonePath), 0o755); err == nil {
		err = unix.Mknod(clonePath, unix.S_IFCHR|0o600, int(unix.Mkdev(cloneMajor, cloneMinor)))
	}
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return -1, fmt.Errorf("make it: %w", err)
	}
	return unix.Open(clonePath, mode, 0)
}

// identify asks the first queue which device it belongs to.
func (d *Device) identify() error {
	var request unix.Ifreq
	err := unix.IoctlIfreq(d.queues[0].fd, unix.TUNGETIFF, &request)
	if err == nil {
		d.name, d.flags = request.Name(), request.Uint16()
		d.link, err = d.netlink.LinkByName(d.name)
	}
	if err != nil {
		return fmt.Errorf("look up the TUN device: %w", err)
	}
	d.forwarding4, _ = os.Open("/proc/sys/net/ipv4/conf/" + d.name + "/forwarding") // without it, the host is taken to forward
	d.forwarding6, _ = os.Open("/proc/sys/net/ipv6/conf/all/forwarding")            // without it, there is no IPv6
	return nil
}
