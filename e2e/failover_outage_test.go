package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

func onSocket(t *testing.T, c net.Conn, do func(fd int) error) {
	t.Helper()
	socket, err := c.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, socket.Control(func(fd uintptr) { err = do(int(fd)) }))
	check(t, err)
}

func tcpInfo(t *testing.T, c net.Conn) (info *unix.TCPInfo) {
	onSocket(t, c, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info
}

// Linux has a timeout of over 6 s after its fifth retry. The sockets ask for every ICMP error, and any would end them.
func TestWatchfulSocketsResumeInTimeAfterAnOutage(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Cert = onlyV2
	l, n := newFleet(t, lab.Options{}, o, o)
	a, b := n[0], n[1]
	a.reach(b, patience)
	ends := map[net.Conn]net.Conn{}
	for addr, option := range map[netip.Addr][2]int{b.Host.Overlay: {unix.SOL_IP, unix.IP_RECVERR}, b.Host.Overlay6: {unix.SOL_IPV6, unix.IPV6_RECVERR}} {
		from, to := connectAt(t, a, b, addr)
		onSocket(t, from, func(fd int) error { return unix.SetsockoptInt(fd, option[0], option[1], 1) })
		ends[from] = to
	}
	check(t, l.Partition(l.Hosts[:1], l.Hosts[1:]))
	for from := range ends {
		_, err := from.Write([]byte{1})
		check(t, err)
	}
	for from := range ends {
		eventually(t, patience, func() error {
			if retries := tcpInfo(t, from).Retransmits; retries < 5 {
				return fmt.Errorf("only %d retries to %v", retries, from.RemoteAddr())
			}
			return nil
		})
		onSocket(t, from, func(fd int) error {
			if code, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); code == 0 {
				return err
			}
			return fmt.Errorf("the socket to %v has been given an error", from.RemoteAddr())
		})
	}
	check(t, l.Heal())
	deadline := time.Now().Add(failoverLimit)
	for _, to := range ends {
		check(t, to.SetReadDeadline(deadline))
		_, err := to.Read(make([]byte, 1))
		check(t, err)
	}
}
