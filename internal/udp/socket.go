package udp

import (
	"encoding/binary"
	"fmt"
	"net/netip"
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

// Socket is one bound, unconnected UDP socket that receives. Any thread may use it.
type Socket struct {
	fd   int
	slot int
	kind Kind
	ipv6 bool
}

// FD returns the descriptor, for polling.
func (s *Socket) FD() int { return s.fd }

// Slot returns the index of the socket's port in Ports.Numbers.
func (s *Socket) Slot() int { return s.slot }

// Kind says what arrives on the socket.
func (s *Socket) Kind() Kind { return s.kind }

// Drops is the kernel's count of the arrivals that it discarded, nearly always for a full buffer. It wraps.
func (s *Socket) Drops() uint32 { return s.memInfo()[unix.SK_MEMINFO_DROPS] }

// memInfo is all zeros for a closed socket, the only way the call can fail.
// ReadBuffer returns about how many bytes of datagrams the socket holds. The kernel doubles that for its overhead.
func (s *Socket) ReadBuffer() int { return int(s.memInfo()[unix.SK_MEMINFO_RCVBUF] / 2) }

func (s *Socket) memInfo() (info [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

// bind opens a socket on addr and appends it to p. With join, it enters the
// SO_REUSEPORT group already there.
func (p *Ports) bind(addr netip.AddrPort, kind Kind, slot int, join bool) error {
	s := &Socket{slot: slot, kind: kind, ipv6: addr.Addr().Is6()}
	var err error
	if s.fd, err = openSocket(s.ipv6); err != nil {
		return fmt.Errorf("open socket: %w", err)
	}
	if err := s.bind(addr, p.zone, join); err != nil {
		_ = s.close()
		return err
	}
	p.sockets = append(p.sockets, s)
	return nil
}

func openSocket(ipv6 bool) (int, error) {
	family := unix.AF_INET
	if ipv6 {
		family = unix.AF_INET6
	}
	return unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
}

func (s *Socket) bind(addr netip.AddrPort, zone int, join bool) error {
	if join {
		if err := s.allowSharing(); err != nil {
			return err
		}
	}
	if !s.ipv6 {
		return unix.Bind(s.fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())})
	}
	if err := unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0); err != nil {
		return fmt.Errorf("clear IPV6_V6ONLY: %w", err)
	}
	return unix.Bind(s.fd, &unix.SockaddrInet6{Addr: addr.Addr().As16(), Port: int(addr.Port()), ZoneId: uint32(zone)})
}

func (s *Socket) allowSharing() error {
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return fmt.Errorf("set SO_REUSEPORT: %w", err)
	}
	return nil
}

func (s *Socket) localPort() (uint16, error) {
	local, err := BoundTo(s.fd)
	return local.Port(), err
}

// BoundTo returns the address of a socket, with no zone.
func BoundTo(fd int) (netip.AddrPort, error) {
	local, err := unix.Getsockname(fd)
	switch local := local.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(local.Addr), uint16(local.Port)), nil
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(local.Addr), uint16(local.Port)), nil
	}
	return netip.AddrPort{}, fmt.Errorf("read the bound port: %w", err)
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

// set stores addr in the socket's own family and returns its length.
func (a *sockaddr) set(addr netip.AddrPort, ipv6 bool) uint32 {
	*a = sockaddr{}
	binary.BigEndian.PutUint16(a[2:], addr.Port())
	if ipv6 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = addr.Addr().As16()
		return unix.SizeofSockaddrInet6
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
	*(*[4]byte)(a[4:]) = addr.Addr().As4()
	return unix.SizeofSockaddrInet4
}

func (a *sockaddr) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}
