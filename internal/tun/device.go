// Package tun owns the host's TUN device: its queues and offloads, its
// addresses and routes, and the program that keeps each flow on one queue.
//
// Queue descriptors are raw and non-blocking, and are unknown to Go's poller.
// The caller waits on Queue.FD itself. Every packet, in both directions, starts
// with a virtio-net header of HeaderLen bytes in the host's byte order.
package tun

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/packet"
)

const (
	// MaxQueues is the kernel's limit for one device.
	MaxQueues = 256
	// MinTxQueue is the shortest ring that a queue gets. No qdisc lies behind
	// the ring, so it alone absorbs a burst while its reader is busy.
	MinTxQueue = 4096
	// minRings is the least that the rings hold together, as a lone queue takes every flow's bursts.
	minRings = 4 * MinTxQueue

	switchedOff = "switched off in the config"
)

// Options describes the device.
type Options struct {
	// Name may hold %d, or be empty to let the kernel choose.
	Name string
	// Networks are the host's overlay addresses with their prefix lengths.
	Networks []netip.Prefix
	// MTU applies wherever a route has none of its own.
	MTU int
	// TxQueue counts only when above the least that a ring gets.
	TxQueue int
	// Queues is the number wanted. Without steering the device has one.
	Queues int
	// TSO, USO and Steering allow each feature, where the kernel has it. The
	// kernel leaves checksums to the reader when either offload is on.
	TSO, USO, Steering bool
	// Forwards says that other machines' packets are routed into the device.
	Forwards bool

	Routes       []config.Route
	UnsafeRoutes []config.UnsafeRoute
}

// OptionsFrom fills Options from the config's tun section.
func OptionsFrom(cfg config.Tun, networks []netip.Prefix, queues int) Options {
	return Options{
		Name: cfg.Dev, Networks: networks, MTU: cfg.MTU, TxQueue: cfg.TxQueue, Queues: queues,
		TSO: cfg.TSO, USO: cfg.USO, Steering: cfg.Steering,
		Routes: cfg.Routes, UnsafeRoutes: cfg.UnsafeRoutes,
	}
}

// Features reports what the device can do. Each reason is empty while its
// feature is on.
type Features struct {
	TSO, USO, Steering                bool
	WhyNoTSO, WhyNoUSO, WhyNoSteering string
}

// Device is an open TUN device. All methods but Close are safe from any thread.
type Device struct {
	name     string
	networks []netip.Prefix
	queues   []*Queue
	features Features
	mtu      atomic.Int64

	netlink *netlink.Handle // stays in the namespace where Open ran
	link    netlink.Link

	mu        sync.Mutex
	installed []route
}

// Open creates the device, or attaches to an idle persistent one, and brings it
// up with its addresses and routes.
func Open(opts Options) (*Device, error) {
	if opts.Queues < 1 || opts.Queues > MaxQueues {
		return nil, fmt.Errorf("%d TUN queues: want 1 to %d", opts.Queues, MaxQueues)
	}
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	d := &Device{netlink: handle, networks: opts.Networks}
	if err := d.open(opts); err != nil {
		if errors.Is(err, unix.EPERM) {
			err = fmt.Errorf("%w (run as root or with CAP_NET_ADMIN)", err)
		}
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Device) open(opts Options) error {
	multiQueue, err := d.openFirstQueue(opts.Name)
	if err != nil {
		return err
	}
	if err := d.startOffloads(opts); err != nil {
		return err
	}
	switch {
	case !opts.Steering:
		d.features.WhyNoSteering = switchedOff
	case !multiQueue:
		d.features.WhyNoSteering = "the persistent device was made without multi_queue"
	default:
		if err := attachSteering(d.queues[0].fd, opts.Queues); err != nil {
			d.features.WhyNoSteering = err.Error()
		}
	}
	// Left to itself the kernel moves a flow between queues, which reorders it.
	// So without our program there is only one.
	d.features.Steering = d.features.WhyNoSteering == ""
	for d.features.Steering && len(d.queues) < opts.Queues {
		if err := d.addQueue(d.name, unix.IFF_MULTI_QUEUE); err != nil {
			return fmt.Errorf("open queue %d of %s: %w", len(d.queues), d.name, err)
		}
	}
	if err := d.bringUp(opts); err != nil {
		return fmt.Errorf("set up %s: %w", d.name, err)
	}
	return nil
}

// openFirstQueue never joins a device in use: the kernel would let a second
// daemon add queues to it, and take a share of the first one's packets.
func (d *Device) openFirstQueue(name string) (multiQueue bool, err error) {
	flags := uint16(unix.IFF_MULTI_QUEUE)
	err = d.addQueue(name, flags|unix.IFF_TUN_EXCL)
	if errors.Is(err, unix.EBUSY) {
		link, _ := d.netlink.LinkByName(name)
		existing, ok := link.(*netlink.Tuntap)
		if !ok || existing.Mode != netlink.TUNTAP_MODE_TUN || existing.Queues+existing.DisabledQueues > 0 {
			return false, fmt.Errorf("device %s is already in use: %w", name, err)
		}
		flags &= uint16(existing.Flags)
		err = d.addQueue(name, flags)
	}
	if err != nil {
		return false, fmt.Errorf("create TUN device %q: %w", name, err)
	}
	return flags != 0, nil
}

func (d *Device) addQueue(name string, flags uint16) error {
	queue, name, err := openQueue(name, flags)
	if err == nil {
		d.name, d.queues = name, append(d.queues, queue)
	}
	return err
}

// startOffloads asks for each offload in turn, keeping what the kernel accepts.
func (d *Device) startOffloads(opts Options) error {
	set := func(flags int) error { return unix.IoctlSetInt(d.queues[0].fd, unix.TUNSETOFFLOAD, flags) }
	// A persistent device remembers what its last user asked for.
	accepted := 0
	if err := set(accepted); err != nil {
		return fmt.Errorf("reset the offloads of %s: %w", d.name, err)
	}
	try := func(wanted bool, flags int) (on bool, whyOff string) {
		if !wanted {
			return false, switchedOff
		}
		if err := set(accepted | unix.TUN_F_CSUM | flags); err != nil {
			return false, "the kernel refused it: " + err.Error()
		}
		accepted |= flags
		return true, ""
	}
	f := &d.features
	f.TSO, f.WhyNoTSO = try(opts.TSO, unix.TUN_F_TSO4|unix.TUN_F_TSO6)
	try(f.TSO, unix.TUN_F_TSO_ECN) // without it the kernel splits just the packets that carry CWR
	f.USO, f.WhyNoUSO = try(opts.USO, unix.TUN_F_USO4|unix.TUN_F_USO6)
	return nil
}

// Name returns the name that the kernel gave the device.
func (d *Device) Name() string { return d.name }

// MTU returns the device's MTU: the largest of Options.MTU and the routes' MTUs.
func (d *Device) MTU() int { return int(d.mtu.Load()) }

// Features reports the offloads and steering in force.
func (d *Device) Features() Features { return d.features }

// Queues lists the queues. The caller must not change the slice.
func (d *Device) Queues() []*Queue { return d.queues }

// QueueOf returns the queue on which the kernel delivers f, and its reverse.
// A later fragment has no ports: ask about the flow of its first fragment.
func (d *Device) QueueOf(f *packet.Flow) int { return queueOf(f, len(d.queues)) }

// Close removes the device, and with it its addresses and routes, unless it is
// persistent. The threads that use its queues must have stopped, since the
// kernel hands the descriptor numbers out again.
func (d *Device) Close() error {
	var errs []error
	for _, q := range d.queues {
		errs = append(errs, q.close())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.netlink.Close()
	return errors.Join(errs...)
}
