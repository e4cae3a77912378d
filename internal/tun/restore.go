package tun

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Persistent reports whether the device outlives its queues, as one made by "ip tuntap add" does.
func (d *Device) Persistent() bool { return d.flags&unix.IFF_PERSIST != 0 }

// Restore undoes, on a persistent device, the settings that Nebula does not know to
// change. With our offloads on, it would read packets that have no checksum.
// Addresses and the config's routes stay, as they do after Nebula.
func (d *Device) Restore() error {
	if !d.Persistent() || d.link == nil {
		return nil
	}
	fd := d.queues[0].fd
	err := errors.Join(unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, 0), d.setHeaderLen(false))
	// These only tune, and fail only where we could not set them.
	_ = d.restoreDefaultQdisc()
	d.removePeerRoutes()
	_ = unix.IoctlSetPointerInt(fd, unix.TUNSETSTEERINGEBPF, -1)
	if err != nil {
		return fmt.Errorf("turn off the offloads of %s: %w", d.name, err)
	}
	return nil
}

// Remove deletes the device, unless it is persistent. That is one step for the
// kernel, where closing the queues takes one for each, and each holds up all of the machine's network configuration.
func (d *Device) Remove() error {
	if d.Persistent() {
		return nil
	}
	return d.netlink.LinkDel(d.link)
}

// RestoreQueue is Restore for the device of a queue that another process opened. It closes the queue.
func RestoreQueue(fd int) error {
	d, err := newDevice(Options{}, fd)
	if err != nil {
		return err
	}
	return errors.Join(d.identify(), d.Restore(), d.Close())
}
