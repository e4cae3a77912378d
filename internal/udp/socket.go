package udp

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Kind says what arrives on a socket. It is a hint for scheduling: GRO can join
// datagrams of other types behind the first, so dispatch each by its own header.
type Kind uint8

// The kinds of socket. All but Pool share the listen port.
const (
	Data      Kind = iota // sealed packets of the sessions whose index maps here
	Control               // whatever is neither data nor a handshake
	Handshake             // base handshakes, apart so that a flood starves nothing else
	Punch                 // single bytes, which only keep NATs open; leave them to DiscardPunches
	Pool                  // everything sent to one pool port
)

func (k Kind) String() string {
	return [...]string{Data: "data", Control: "control", Handshake: "handshake", Punch: "punch", Pool: "pool"}[k]
}

// Socket is one bound, unconnected UDP socket. Any thread may use it.
type Socket struct {
	fd     int
	slot   int
	kind   Kind
	ipv6   bool
	gso    *offload // shared by all sockets of a Ports
	unsent atomic.Uint64
}

// Drops counts what a socket has lost since it was opened.
type Drops struct {
	// Receive is the kernel's count of arrivals it discarded, nearly always
	// for a full buffer. It wraps at 2^32.
	Receive uint64
	// Send counts the datagrams that a Writer could not send.
	Send uint64
}

// FD returns the descriptor, for polling.
func (s *Socket) FD() int { return s.fd }

// Slot returns the index of the socket's port in Ports.Numbers.
func (s *Socket) Slot() int { return s.slot }

// Kind says what arrives on the socket.
func (s *Socket) Kind() Kind { return s.kind }

// Drops reads the socket's loss counters.
func (s *Socket) Drops() Drops {
	return Drops{Receive: uint64(s.memInfo()[unix.SK_MEMINFO_DROPS]), Send: s.unsent.Load()}
}

// memInfo is all zeros for a closed socket, the only way the call can fail.
func (s *Socket) memInfo() (info [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// bind opens a socket on addr and appends it to p. With join, it enters the
// SO_REUSEPORT group already there.
func (p *Ports) bind(addr netip.AddrPort, kind Kind, slot int, join bool) error {
	s := &Socket{slot: slot, kind: kind, ipv6: addr.Addr().Is6(), gso: &p.gso}
	family := unix.AF_INET
	if s.ipv6 {
		family = unix.AF_INET6
	}
	var err error
	s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	if err != nil {
		return fmt.Errorf("open socket: %w", err)
	}
	if err := s.bind(addr, join); err != nil {
		_ = s.close()
		return err
	}
	p.sockets = append(p.sockets, s)
	return nil
}

func (s *Socket) bind(addr netip.AddrPort, join bool) error {
	if join {
		if err := s.allowSharing(); err != nil {
			return err
		}
	}
	// Arrivals are timed by the kernel, so a busy reader adds nothing to a path's delay.
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return fmt.Errorf("set SO_TIMESTAMPNS: %w", err)
	}
	if !s.ipv6 {
		return unix.Bind(s.fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())})
	}
	if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
		return fmt.Errorf("clear IPV6_V6ONLY: %w", err)
	}
	local := &unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port())}
	if zone := addr.Addr().Zone(); zone != "" {
		link, err := net.InterfaceByName(zone)
		if err != nil {
			return fmt.Errorf("zone %q: %w", zone, err)
		}
		local.ZoneId = uint32(link.Index)
	}
	return unix.Bind(s.fd, local)
}

func (s *Socket) allowSharing() error {
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return fmt.Errorf("set SO_REUSEPORT: %w", err)
	}
	return nil
}

func (s *Socket) localPort() (uint16, error) {
	local, err := unix.Getsockname(s.fd)
	switch local := local.(type) {
	case *unix.SockaddrInet4:
		return uint16(local.Port), nil
	case *unix.SockaddrInet6:
		return uint16(local.Port), nil
	}
	return 0, fmt.Errorf("read the bound port: %w", err)
}

func (s *Socket) close() error {
	fd := s.fd
	if fd < 0 {
		return nil
	}
	s.fd = -1
	return unix.Close(fd)
}

// mmsghdr is the kernel's struct mmsghdr. Go pads it as C does.
type mmsghdr struct {
	hdr unix.Msghdr
	len uint32
}

// sockaddr holds a sockaddr_in or a sockaddr_in6. Both start with the family
// and the port.
type sockaddr [unix.SizeofSockaddrInet6]byte

// set stores addr in the socket's own family and returns its length, or 0 if
// that family cannot express it.
func (a *sockaddr) set(addr netip.AddrPort, ipv6 bool) uint32 {
	*a = sockaddr{}
	binary.BigEndian.PutUint16(a[2:], addr.Port())
	switch ip := addr.Addr().Unmap(); {
	case ipv6 && ip.IsValid():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = ip.As16()
		return unix.SizeofSockaddrInet6
	case ip.Is4():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = ip.As4()
		return unix.SizeofSockaddrInet4
	}
	return 0
}

func (a *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}
