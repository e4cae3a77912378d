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

func tcpInfo(t *testing.T, c net.Conn) (info *unix.TCPInfo) {
	socket, err := c.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	check(t, err)
	return info
}

// Left alone, Linux has a timeout of over 6 s after its fifth retry.
func TestOutageLeavesTCPAShortTimeout(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Cert = onlyV2
	l, n := newFleet(t, lab.Options{}, o, o)
	a, b := n[0], n[1]
	a.reach(b, patience)
	ends := map[net.Conn]net.Conn{}
	for _, addr := range []netip.Addr{b.Host.Overlay, b.Host.Overlay6} {
		from, to := connectAt(t, a, b, addr)
		ends[from] = to
	}
	check(t, l.Partition(l.Hosts[:1], l.Hosts[1:]))
	for from := range ends {
		_, err := from.Write([]byte{1})
		check(t, err)
	}
	for from := range ends {
		eventually(t, patience, func() error {
			info := tcpInfo(t, from)
			if timeout := time.Duration(info.Rto) * time.Microsecond; info.Retransmits < 5 || timeout > failoverLimit {
				return fmt.Errorf("after %d retries to %v, the timeout is %v", info.Retransmits, from.RemoteAddr(), timeout)
			}
			return nil
		})
	}
	check(t, l.Heal())
	for _, to := range ends {
		check(t, to.SetReadDeadline(time.Now().Add(patience)))
		_, err := to.Read(make([]byte, 1))
		check(t, err)
	}
}
