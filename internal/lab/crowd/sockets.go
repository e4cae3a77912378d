package crowd

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// sockets are the ports that all of a shard's peers share. IP_PKTINFO tells the peers apart by their underlay addresses.
type sockets struct {
	ports []uint16 // by slot, as mesh.Options has them
	fds   []int
	poll  int

	ready            [256]unix.EpollEvent
	data             [1 << 16]byte
	received, toSend []byte // control messages
}

// arrival is a datagram that has been read.
type arrival struct {
	plane.GSOBatch
	to   netip.Addr
	path plane.Path
	at   mono.Time
}

// open must run inside the crowd's host.
func (s *sockets) open() (err error) {
	s.received = make([]byte, 128)
	if s.poll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return fmt.Errorf("make an epoll set: %w", err)
	}
	for slot, port := range s.ports {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		s.fds = append(s.fds, fd)
		if err := cmp.Or(err,
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 32<<20),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
			unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_RECVTOS, 1),
			unix.Bind(fd, &unix.SockaddrInet4{Port: int(port)}),
			unix.EpollCtl(s.poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(slot)}),
		); err != nil {
			s.close()
			return fmt.Errorf("open the crowd's port %d: %w", port, err)
		}
	}
	return nil
}

func (s *sockets) close() {
	for _, fd := range append(s.fds, s.poll) {
		_ = unix.Close(fd) // fails only for one that never opened
	}
}

// wait returns the sockets that have datagrams, each with its slot in Fd.
func (s *sockets) wait(limit time.Duration) []unix.EpollEvent {
	n, _ := unix.EpollWait(s.poll, s.ready[:], int((limit+time.Millisecond-1)/time.Millisecond)) // a signal only ends the wait early
	return s.ready[:max(n, 0)]
}

// read returns a socket's next datagram, which lasts until the next read.
func (s *sockets) read(slot int) (a arrival, ok bool) {
	n, controlLen, _, source, err := unix.Recvmsg(s.fds[slot], s.data[:], s.received, 0)
	from, ok := source.(*unix.SockaddrInet4)
	if err != nil || !ok {
		return a, false
	}
	a.Data, a.Segment = s.data[:n], n
	a.path = plane.Path{Port: slot, Addr: netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port))}
	for rest := s.received[:controlLen]; len(rest) > 0; {
		header, body, after, _ := unix.ParseOneSocketControlMessage(rest) // an error leaves nothing after
		switch rest = after; header.Type {
		case unix.IP_PKTINFO:
			a.to = netip.AddrFrom4([4]byte(body[8:]))
		case unix.IP_TOS:
			a.TOS = body[0]
		case unix.SO_TIMESTAMPNS:
			stamp := time.Unix(int64(binary.NativeEndian.Uint64(body)), int64(binary.NativeEndian.Uint64(body[8:])))
			now := time.Now()
			a.at = mono.At(now).Add(min(stamp.Sub(now), 0))
		}
	}
	return a, true
}

func (s *sockets) write(from netip.Addr, path plane.Path, tos byte, datagram []byte) error {
	const wordLen = 8 // a control message's body is padded to this
	b := append(s.toSend[:0], unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: from.As4()})...)
	b = binary.NativeEndian.AppendUint64(b, uint64(unix.CmsgLen(1)))
	b = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(b, unix.IPPROTO_IP), unix.IP_TOS)
	s.toSend = append(b, []byte{tos, wordLen - 1: 0}...)
	return unix.Sendmsg(s.fds[path.Port], datagram, s.toSend, &unix.SockaddrInet4{Addr: path.Addr.Addr().As4(), Port: int(path.Addr.Port())}, 0)
}
