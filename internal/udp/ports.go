// Package udp owns the host's underlay sockets: a group that shares the listen
// port and sorts arrivals by their header, and a pool of further ports that
// lanes send from.
//
// Every descriptor is raw and non-blocking, and is unknown to Go's poller. The
// caller waits on Socket.FD itself, then moves datagrams with a Reader or a
// Writer of its own. Neither allocates.
package udp

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// DefaultPoolSize ports reach all of 16 hashed paths 99.6% of the time.
	DefaultPoolSize = 128
	// NoPool, as Options.PoolSize, binds the listen port alone.
	NoPool = -1
	// MaxReceivers bounds Options.Receivers.
	MaxReceivers = 256
	// MinBuffer is the least that each socket asks for in each direction. It
	// is a limit, not an allocation: an idle socket holds no memory.
	MinBuffer = 32 << 20
)

// Options says which sockets to open.
type Options struct {
	// Host is the address to bind. 0.0.0.0 is IPv4 only and :: is dual stack.
	Host netip.Addr
	// Port is the listen port; 0 lets the kernel choose.
	Port uint16
	// Receivers is the number of Data sockets on the listen port.
	Receivers int
	// Lighthouse spreads lighthouse messages over the Data sockets too.
	Lighthouse bool
	// Inherited, if set, are another process's Sockets, and take the place of any that would be bound.
	Inherited []int
	// PoolSize is the number of further ports; 0 means DefaultPoolSize.
	PoolSize int
	// PoolRange confines the pool, which shrinks if the range is too small.
	// The zero value leaves the choice to this package.
	PoolRange Range
	// PoolSeed identifies the host. The same seed gives the same ports, so
	// a peer that roamed to one of them finds us again after a restart.
	PoolSeed []byte
	// ReadBuffer and WriteBuffer count only when above MinBuffer.
	ReadBuffer, WriteBuffer int
	// Mark is the SO_MARK of every datagram sent; 0 is none.
	Mark uint32
	// GSO and GRO allow the offloads, where the kernel has them.
	GSO, GRO bool
	// Log gets one line for each thing that the kernel refuses.
	Log *slog.Logger
}

// Features reports what the sockets can do now.
type Features struct {
	GSO, GRO bool
	// WhyNoGSO and WhyNoGRO are empty while the offload is on.
	WhyNoGSO, WhyNoGRO string
	// ReadBuffer and WriteBuffer are the sizes that the kernel granted, in
	// the units they were asked for. Without CAP_NET_ADMIN they stop at
	// net.core.rmem_max and net.core.wmem_max.
	ReadBuffer, WriteBuffer int
}

// Ports is every socket of one daemon. The receiving ones are fixed from Listen to Close,
// and all methods but Forbid and Close are safe from any thread.
type Ports struct {
	sockets     []*Socket // Data sockets, Control, Handshake, Punch, then the pool
	receivers   int
	numbers     []uint16
	host        netip.Addr
	zone        int // the index of host's interface, if it names one
	sendSockets sendSockets
	features    Features
	filter      egressFilter

	log                           *slog.Logger
	warnedSendSocket, warnedSplit atomic.Bool
}

func (p *Ports) warnOnce(warned *atomic.Bool, what string, err error) {
	if !warned.Swap(true) {
		p.log.Warn(what, "error", err)
	}
}

// Listen binds the listen port and the pool. If any other socket holds the
// listen port, the error wraps unix.EADDRINUSE.
func Listen(opts Options) (*Ports, error) {
	if !opts.Host.IsValid() {
		return nil, errors.New("no address to listen on")
	}
	if opts.Receivers < 1 || opts.Receivers > MaxReceivers {
		return nil, fmt.Errorf("%d receivers: want 1 to %d", opts.Receivers, MaxReceivers)
	}
	opts.Host = opts.Host.Unmap()
	p := &Ports{receivers: opts.Receivers, host: opts.Host, log: cmp.Or(opts.Log, slog.New(slog.DiscardHandler))}
	if err := p.open(opts); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Ports) open(opts Options) error {
	if zone := opts.Host.Zone(); zone != "" {
		link, err := netlink.LinkByName(zone)
		if err != nil {
			return fmt.Errorf("zone %q: %w", zone, err)
		}
		p.zone = link.Attrs().Index
	}
	if opts.Inherited != nil {
		if err := p.inherit(opts.Inherited, opts.Host.Is6()); err != nil {
			return err
		}
	} else if err := p.bindGroup(opts.Host, opts.Port, opts.Lighthouse); err != nil {
		return fmt.Errorf("listen on %s: %w", netip.AddrPortFrom(opts.Host, opts.Port), err)
	} else if err := p.bindPool(opts); err != nil {
		return fmt.Errorf("bind lane ports on %s: %w", opts.Host, err)
	}
	p.sendSockets.seed = maphash.MakeSeed()
	p.sendSockets.table = make([][2]atomic.Pointer[sendSocket], listenSendSockets+len(p.numbers)-1)
	p.startOffloads(opts)
	if err := p.SetBuffers(opts.ReadBuffer, opts.WriteBuffer); err != nil {
		p.log.Warn("Running with the kernel's socket buffers", "error", err)
	}
	if err := p.askForControl(); err != nil {
		p.log.Warn("The kernel will not give the time or address of each arrival", "error", err)
	}
	p.openSendSockets()
	return p.SetMark(opts.Mark)
}

func (p *Ports) startOffloads(opts Options) {
	start := func(name string, wanted bool, refusal error) (on bool, whyOff string) {
		if !wanted {
			return false, "switched off in the config"
		} else if refusal != nil {
			return false, "the kernel refused " + name + ": " + refusal.Error()
		}
		return true, ""
	}
	// A kernel that lacks this option would ignore the segment size and send one huge datagram.
	_, err := unix.GetsockoptInt(p.sockets[0].fd, unix.SOL_UDP, unix.UDP_SEGMENT)
	f, gro := &p.features, 0
	f.GSO, f.WhyNoGSO = start("UDP_SEGMENT", opts.GSO, err)
	if opts.GRO {
		gro = 1
	}
	f.GRO, f.WhyNoGRO = start("UDP_GRO", opts.GRO, p.setAll(unix.SOL_UDP, unix.UDP_GRO, gro))
}

// Sockets lists every receiving socket: the Data sockets in receiver order, Control,
// Handshake, Punch, then the pool in slot order. The caller must not change the slice.
func (p *Ports) Sockets() []*Socket { return p.sockets }

// Numbers gives the port of each slot. Slot 0 is the listen port and the rest
// are the pool. The caller must not change the slice.
func (p *Ports) Numbers() []uint16 { return p.numbers }

// receiver returns the first socket of a slot's port.
func (p *Ports) receiver(slot int) *Socket {
	if slot == 0 {
		return p.sockets[0]
	}
	return p.sockets[p.receivers+2+slot]
}

// Device returns the index of the one that the kernel has bound the sockets to, as it does under 'ip vrf exec', or 0.
func (p *Ports) Device() int {
	index, _ := unix.GetsockoptInt(p.sockets[0].fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX) // it fails only for a closed socket
	return index
}

// Features reports the offloads and buffer sizes in force.
func (p *Ports) Features() Features {
	// The kernel doubles a request to cover its own bookkeeping.
	f, mem := p.features, p.sockets[0].memInfo()
	f.ReadBuffer = p.sockets[0].ReadBuffer()
	f.WriteBuffer = int(mem[unix.SK_MEMINFO_SNDBUF] / 2)
	return f
}

// SetBuffers sizes every socket's buffers, to no less than MinBuffer.
func (p *Ports) SetBuffers(read, write int) error {
	p.sendSockets.mu.Lock()
	defer p.sendSockets.mu.Unlock()
	p.sendSockets.writeBuffer = write
	for _, fd := range p.descriptors() {
		if err := setBuffer(fd, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, read); err != nil {
			return fmt.Errorf("set read buffer: %w", err)
		}
		if err := setBuffer(fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, write); err != nil {
			return fmt.Errorf("set write buffer: %w", err)
		}
	}
	return nil
}

func setBuffer(fd, forced, plain, size int) error {
	const kernelMax = 1<<30 - 1
	size = min(max(size, MinBuffer), kernelMax)
	err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, forced, size)
	if errors.Is(err, unix.EPERM) {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, plain, size)
	}
	return err
}

// SetMark sets the firewall mark of every datagram sent; 0 clears it.
func (p *Ports) SetMark(mark uint32) error {
	p.sendSockets.mu.Lock()
	defer p.sendSockets.mu.Unlock()
	// Even setting 0 needs a privilege, which a host with no mark may lack.
	if old, err := unix.GetsockoptInt(p.sockets[0].fd, unix.SOL_SOCKET, unix.SO_MARK); err != nil || uint32(old) != mark {
		if err := p.setAll(unix.SOL_SOCKET, unix.SO_MARK, int(mark)); err != nil {
			return fmt.Errorf("set socket mark %d (needs CAP_NET_ADMIN): %w", mark, err)
		}
	}
	p.sendSockets.mark = mark
	return nil
}

func (p *Ports) setAll(level, option, value int) error {
	for _, fd := range p.descriptors() {
		if err := unix.SetsockoptInt(fd, level, option, value); err != nil {
			return err
		}
	}
	return nil
}

// descriptors lists the sockets' and the send sockets', which must be locked or not yet in use.
func (p *Ports) descriptors() []int {
	fds := slices.Clone(p.sendSockets.open)
	for _, s := range p.sockets {
		fds = append(fds, s.fd)
	}
	return fds
}

// Close closes every socket. The threads that use them must have stopped,
// since the kernel hands the descriptor numbers out again.
func (p *Ports) Close() error {
	var errs []error
	for _, s := range p.sockets {
		errs = append(errs, s.close())
	}
	for _, fd := range p.sendSockets.open {
		errs = append(errs, unix.Close(fd))
	}
	p.sendSockets.open = nil
	p.filter.close()
	return errors.Join(errs...)
}
