package traffic

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a blocking descriptor outside Go's poller, whose shared lock and
// extra wake-up would otherwise be what a benchmark measures.
type socket int

type rawConn interface {
	syscall.Conn
	Close() error
}

// detach turns c into a socket, and closes c either way.
func detach(c rawConn) (socket, error) {
	raw, err := c.SyscallConn()
	fd := -1
	if err == nil {
		err = control(raw, func(s socket) (err error) {
			fd, err = unix.FcntlInt(uintptr(s), unix.F_DUPFD_CLOEXEC, 0)
			return err
		})
	}
	if err = errors.Join(err, c.Close()); err == nil {
		err = unix.SetNonblock(fd, false)
	}
	if err != nil {
		socket(fd).close()
		return -1, fmt.Errorf("take over a socket: %w", err)
	}
	return socket(fd), nil
}

func control(raw syscall.RawConn, f func(socket) error) (err error) {
	outer := raw.Control(func(fd uintptr) { err = f(socket(fd)) })
	return errors.Join(outer, err)
}

func (s socket) close() { _ = unix.Close(int(s)) }

// port returns the local port, or 0.
func (s socket) port() uint16 {
	switch local, _ := unix.Getsockname(int(s)); local := local.(type) {
	case *unix.SockaddrInet4:
		return uint16(local.Port)
	case *unix.SockaddrInet6:
		return uint16(local.Port)
	}
	return 0
}

// interruptOn wakes every call blocked on s once ctx ends. The function it
// returns must run before s is closed, or a reused descriptor could be hit.
func (s socket) interruptOn(ctx context.Context) (release func()) {
	done := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = unix.Shutdown(int(s), unix.SHUT_RDWR) // wakes callers even when it reports ENOTCONN
		close(done)
	})
	return func() {
		if !stop() {
			<-done
		}
	}
}

// growBuffer asks for a large buffer, past the system's limit if we may.
func (s socket) growBuffer(forced, plain int) error {
	const size = 32 << 20
	if unix.SetsockoptInt(int(s), unix.SOL_SOCKET, forced, size) == nil {
		return nil
	}
	return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, plain, size)
}

// drops counts the datagrams that the kernel discarded at this socket.
func (s socket) drops() uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0) // zero is the safe answer: it excuses no loss
	return uint64(info[unix.SK_MEMINFO_DROPS])
}

// congestionControl selects the algorithm before the connection exists.
func congestionControl(name string) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		if name == "" {
			return nil
		}
		return control(raw, func(s socket) error {
			if err := unix.SetsockoptString(int(s), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
				return fmt.Errorf("congestion control %q: %w", name, err)
			}
			return nil
		})
	}
}

func (e Endpoint) listenTCP(port uint16, congestion string) (ln *net.TCPListener, err error) {
	config := net.ListenConfig{Control: congestionControl(congestion), KeepAlive: -1}
	config.SetMultipathTCP(e.Multipath)
	err = e.do(func() error {
		l, err := config.Listen(context.Background(), "tcp", netip.AddrPortFrom(e.Addr, port).String())
		ln, _ = l.(*net.TCPListener)
		return err
	})
	return ln, err
}

func (e Endpoint) dialTCP(ctx context.Context, to netip.AddrPort, congestion string) (conn *net.TCPConn, err error) {
	dialer := net.Dialer{Control: congestionControl(congestion), KeepAlive: -1}
	dialer.SetMultipathTCP(e.Multipath)
	err = e.do(func() (err error) {
		conn, err = dialer.DialTCP(ctx, "tcp", e.source(unix.IPPROTO_TCP, to), e.reach(to))
		return err
	})
	if err != nil || !e.Multipath {
		return conn, err
	}
	if used, err := conn.MultipathTCP(); !used {
		return nil, errors.Join(errors.New("the connection has fallen back from MPTCP"), err, conn.Close())
	}
	return conn, nil
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// batch holds the buffers of one sendmmsg or recvmmsg call.
type batch struct {
	headers []mmsghdr
	vectors []unix.Iovec
	names   []unix.RawSockaddrInet6
	buffers [][]byte
}

func newBatch(count, size int) *batch {
	b := &batch{
		headers: make([]mmsghdr, count),
		vectors: make([]unix.Iovec, count),
		names:   make([]unix.RawSockaddrInet6, count),
		buffers: make([][]byte, count),
	}
	for i := range count {
		b.buffers[i] = make([]byte, size)
		b.vectors[i].Base = &b.buffers[i][0]
		b.vectors[i].SetLen(size)
		b.headers[i].Iov = &b.vectors[i]
		b.headers[i].SetIovlen(1)
	}
	return b
}

func (b *batch) call(trap uintptr, s socket, count, flags int) (int, error) {
	n, _, errno := unix.Syscall6(trap, uintptr(s), uintptr(unsafe.Pointer(&b.headers[0])), uintptr(count), uintptr(flags), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (b *batch) send(s socket, count int) (int, error) {
	return b.call(unix.SYS_SENDMMSG, s, count, 0)
}

// sendJoined sends as many of the buffers as fit in one super-packet.
func (b *batch) sendJoined(s socket, count int) (int, error) {
	count = min(count, MaxDatagram/len(b.buffers[0]))
	b.headers[0].SetIovlen(count)
	n, err := b.send(s, 1)
	return n * count, err
}

func (b *batch) receive(s socket) (int, error) {
	for i := range b.headers {
		b.headers[i].Name = (*byte)(unsafe.Pointer(&b.names[i]))
		b.headers[i].Namelen = unix.SizeofSockaddrInet6
	}
	return b.call(unix.SYS_RECVMMSG, s, len(b.headers), unix.MSG_WAITFORONE)
}

// source is the sender of received datagram i.
func (b *batch) source(i int) netip.Addr {
	name := &b.names[i]
	if name.Family == unix.AF_INET {
		return netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr)
	}
	return netip.AddrFrom16(name.Addr).Unmap()
}
