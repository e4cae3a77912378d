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
	"os"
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
	// Name may hold %d, or be empty to let the kernel choose. As in Nebula, only its first 15 bytes count.
	Name string
	// Networks are the host's overlay addresses with their prefix lengths.
	Networks []netip.Prefix
	// MTU applies wherever a route has none of its own.
	MTU int
	// TxQueue counts only when above the least that a ring gets.
	TxQueue int
	// Queues is the number wanted. Without steering the device has one.
	Queues int
	// TSO, USO, TunnelGSO and Steering allow each feature, where the kernel has it. The
	// kernel leaves checksums to the reader when either offload is on.
	TSO, USO, TunnelGSO, Steering bool

	Routes       []config.Route
	UnsafeRoutes []config.UnsafeRoute
}

// OptionsFrom fills Options from the config's tun section.
func OptionsFrom(cfg config.Tun, networks []netip.Prefix, queues int) Options {
	return Options{
		Name: cfg.Dev, Networks: networks, MTU: cfg.MTU, TxQueue: cfg.TxQueue, Queues: queues,
		TSO: cfg.TSO, USO: cfg.USO, TunnelGSO: cfg.TunnelGSO, Steering: cfg.Steering,
		Routes: cfg.Routes, UnsafeRoutes: cfg.UnsafeRoutes,
	}
}

// Features reports what the device can do. Each reason is empty while its
// feature is on, and that of TunnelGSO also unless it was asked for.
type Features struct {
	TSO, USO, TunnelGSO, Steering                     bool
	WhyNoTSO, WhyNoUSO, WhyNoTunnelGSO, WhyNoSteering string
}

// Device is an open TUN device. All methods but Close are safe from any thread.
type Device struct {
	name     string
	flags    uint16 // as TUNGETIFF gives them
	networks []netip.Prefix
	queues   []*Queue
	features Features
	mtu      atomic.Int64

	forwarding4, forwarding6 *os.File     // the sysctls
	forwards                 atomic.Bool  // what they last said
	bigTCPFrom               atomic.Int64 // a mono.Time, or 0 if BIG TCP is off

	netlink *netlink.Handle // stays in the namespace where Open ran
	link    netlink.Link

	refused []error
	// prefixes are those of routes.
	prefixes atomic.Pointer[prefixes]

	mu     sync.Mutex
	routes []route // those that the kernel should have
	peers  peerRoutes
	// qdiscChecked says that the device has been seen with no default qdisc. One that was inherited stays, as changing it loses packets.
	qdiscChecked bool
}

// Open creates the device, or attaches to an idle persistent one, and brings it
// up with its addresses and routes.
func Open(opts Options) (*Device, error) {
	if opts.Queues < 1 || opts.Queues > MaxQueues {
		return nil, fmt.Errorf("%d TUN queues: want 1 to %d", opts.Queues, MaxQueues)
	}
	d, err := newDevice(opts)
	if err != nil {
		return nil, err
	}
	if err := d.open(opts); err != nil {
		if errors.Is(err, unix.EPERM) {
			err = fmt.Errorf("%w (run as root or with CAP_NET_ADMIN)", err)
		}
		return nil, errors.Join(err, d.Restore(), d.Close())
	}
	return d, nil
}

func newDevice(opts Options, fds ...int) (*Device, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("open netlink: %w", err)
	}
	d := &Device{netlink: handle, networks: opts.Networks, peers: peerRoutes{installed: map[netip.Addr]netlink.Route{}}}
	for _, fd := range fds {
		d.queues = append(d.queues, &Queue{fd: fd})
	}
	return d, nil
}

func (d *Device) open(opts Options) error {
	if err := d.openFirstQueue(opts.Name); err != nil {
		return err
	}
	if err := d.identify(); err != nil {
		return err
	}
	return d.setUp(opts)
}

func (d *Device) setUp(opts Options) error {
	opts.TunnelGSO = opts.TunnelGSO && d.setHeaderLen(true) == nil
	d.startOffloads(opts, 0)
	if !d.features.TunnelGSO {
		_ = d.setHeaderLen(false) // a device that outlives its daemon remembers it, if the call works at all
	}
	if err := d.startSteering(opts); err != nil {
		d.features.WhyNoSteering = err.Error()
	}
	d.features.Steering = d.features.WhyNoSteering == ""
	d.learnHeaderLen()
	d.discardWaiting(opts)
	if err := d.bringUp(opts); err != nil {
		return fmt.Errorf("set up %s: %w", d.name, err)
	}
	return nil
}

// startSteering attaches our program and opens the other queues. Left to itself the
// kernel moves a flow between queues, which reorders it, so without the program there is only one.
func (d *Device) startSteering(opts Options) error {
	switch {
	case !opts.Steering:
		return errors.New(switchedOff)
	case d.flags&unix.IFF_MULTI_QUEUE == 0:
		return errors.New("the device was made without multi_queue")
	}
	raiseMemlock()
	if err := attachSteering(d.queues[0].fd, opts.Queues); err != nil {
		return err
	}
	for len(d.queues) < opts.Queues {
		if err := d.addQueue(d.name, unix.IFF_MULTI_QUEUE); err != nil {
			// The kernel takes the program's answer modulo the number of queues, so each flow still keeps to one.
			d.refused = append(d.refused, fmt.Errorf("open queue %d of %s: %w", len(d.queues)+1, d.name, err))
			break
		}
	}
	return nil
}

// discardWaiting empties the queues of a device that was already up. What came before
// the steering was complete may be in the wrong queue, and would be overtaken.
func (d *Device) discardWaiting(opts Options) {
	buf := make([]byte, MaxRead)
	for _, q := range d.queues {
		for range max(opts.TxQueue, minRings) {
			if n, err := q.Read(buf); n == 0 && !errors.Is(err, unix.EINVAL) { // which takes a packet whose offload is now off
				break
			}
		}
	}
}

// raiseMemlock makes room for the eBPF map, which kernels before 5.11 count as locked memory.
// If neither call is allowed and the room is needed, making the map fails and says so.
func raiseMemlock() {
	var limit unix.Rlimit
	if unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}) != nil &&
		unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit) == nil {
		_ = unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: limit.Max, Max: limit.Max})
	}
}

// startOffloads asks for each offload in turn, keeping what the kernel accepts. Those that are already accepted are never off meanwhile.
func (d *Device) startOffloads(opts Options, accepted int) {
	set := func(flags int) error { return unix.IoctlSetInt(d.queues[0].fd, unix.TUNSETOFFLOAD, flags) }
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
	if opts.TunnelGSO && f.TSO {
		f.TunnelGSO, f.WhyNoTunnelGSO = try(true, tunnelOffloads)
	} else if opts.TunnelGSO {
		f.WhyNoTunnelGSO = "it needs tun.tso"
	}
	if accepted == 0 {
		_ = set(0) // a persistent device remembers what its last user asked for, if the call works at all
	}
}

// Name returns the name that the kernel gave the device.
func (d *Device) Name() string { return d.name }

// Index returns the number that the kernel gave the device.
func (d *Device) Index() int { return d.link.Attrs().Index }

// MTU returns the device's MTU: the largest of Options.MTU and the routes' MTUs.
func (d *Device) MTU() int { return int(d.mtu.Load()) }

// Features reports the offloads and steering in force.
func (d *Device) Features() Features { return d.features }

// Refused lists the tuning that the kernel turned down in Open. The device works without it.
func (d *Device) Refused() []error { return d.refused }

// Queues lists the queues. The caller must not change the slice.
func (d *Device) Queues() []*Queue { return d.queues }

// QueueOf returns the queue on which the kernel delivers f, and its reverse.
// A later fragment has no ports: ask about the flow of its first fragment.
func (d *Device) QueueOf(f *packet.Flow) int { return queueOf(f, len(d.queues)) }

// Close removes the device, and with it its addresses and routes, unless it is
// persistent or another process holds it. The threads that use its queues must have stopped, since the
// kernel hands the descriptor numbers out again.
func (d *Device) Close() error {
	var errs []error
	for _, q := range d.queues {
		errs = append(errs, q.close())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.netlink.Close()
	_, _ = d.forwarding4.Close(), d.forwarding6.Close() // they are only read, and may be nil
	return errors.Join(errs...)
}
