package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

// A new namespace copies TCP's buffer limits from the machine, which may be
// tuned, so the lab sets them. All else in a new namespace is the kernel's default.
var (
	// defaultBuffers are the defaults of Linux since 6.16. Before, tcp_rmem ended at 6 MiB.
	defaultBuffers = []string{"net.ipv4.tcp_rmem=4096 131072 33554432", "net.ipv4.tcp_wmem=4096 16384 4194304"}
	// largeBuffers hold a few Gbit/s over a round trip of 80 ms, on one connection.
	largeBuffers = []string{"net.ipv4.tcp_rmem=4096 131072 134217728", "net.ipv4.tcp_wmem=4096 16384 67108864"}
)

// Machine is a network stack that code can run in: a Host, or one on a LAN.
type Machine struct {
	lab *Lab
	ns  *netns.NS
}

func (l *Lab) newMachine() (Machine, error) {
	ns, err := netns.New()
	if err != nil {
		return Machine{}, err
	}
	l.onClose(ns.Close)
	buffers := defaultBuffers
	if l.Options.LargeBuffers {
		buffers = largeBuffers
	}
	if l.Options.LongSuperPackets {
		err = ns.Sysctl("net.ipv4.tcp_min_tso_segs=32")
	}
	return Machine{l, ns}, errors.Join(err, ns.Sysctl(buffers...), ns.AgeRoutes())
}

// Do runs f on a thread inside the machine. Sockets that f opens stay there and
// can be used from anywhere. Goroutines that f starts are outside it.
func (m Machine) Do(f func() error) error { return m.ns.Do(f) }

// At is the machine as an end of traffic, on one of its addresses.
func (m Machine) At(addr netip.Addr) traffic.Endpoint {
	return traffic.Endpoint{Enter: m.Do, Addr: addr}
}

// Sysctl applies settings of the form "net.ipv4.ip_forward=1".
func (m Machine) Sysctl(settings ...string) error { return m.ns.Sysctl(settings...) }

// RefuseOverlay makes the overlay unreachable while no daemon runs. Otherwise its packets take the default route.
func (m Machine) RefuseOverlay() error { return m.ns.Refuse(OverlayNet) }

// SocketDrops returns how many IPv4 datagrams the machine's full UDP sockets have dropped.
func (m Machine) SocketDrops() (drops uint32, err error) {
	err = m.Do(func() error {
		thread, err := procfs.NewProc(unix.Gettid())
		if err != nil {
			return err
		}
		snmp, err := thread.Snmp()
		if snmp.Udp.RcvbufErrors != nil {
			drops = uint32(*snmp.Udp.RcvbufErrors)
		}
		return err
	})
	return drops, err
}

// Run runs a command in the machine to its end, and returns its standard output.
// An error includes its standard error.
func (m Machine) Run(ctx context.Context, name string, args ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	p, err := m.spawn(cmd, Limits{})
	if err == nil {
		err = p.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return stdout.String(), err
}

// Spawn starts a command in the machine. It is killed with the lab.
func (m Machine) Spawn(cmd *exec.Cmd, limits Limits) (*Process, error) {
	p, err := m.spawn(cmd, limits)
	if err == nil {
		m.lab.onClose(func() error { p.Kill(); return nil })
	}
	return p, err
}

// Dial opens a TCP connection from the machine.
func (m Machine) Dial(ctx context.Context, to netip.AddrPort) (conn *net.TCPConn, err error) {
	err = m.Do(func() (err error) {
		conn, err = (&net.Dialer{Control: m.setCongestion}).DialTCP(ctx, "tcp", netip.AddrPort{}, to)
		return err
	})
	return conn, err
}

// Listen accepts TCP on all the machine's addresses. Port 0 picks a free one.
func (m Machine) Listen(port uint16) (listener net.Listener, err error) {
	config := net.ListenConfig{Control: m.setCongestion}
	config.SetMultipathTCP(false)
	err = m.Do(func() (err error) {
		listener, err = config.Listen(context.Background(), "tcp", fmt.Sprint(":", port))
		return err
	})
	return listener, err
}

// ListenUDP opens a UDP socket on all the machine's addresses.
func (m Machine) ListenUDP(port uint16) (conn *net.UDPConn, err error) {
	err = m.Do(func() (err error) {
		conn, err = net.ListenUDP("udp", &net.UDPAddr{Port: int(port)})
		return err
	})
	return conn, err
}

// setCongestion works by socket, since a namespace's default can only be one of
// the algorithms that the whole machine allows to ordinary users.
func (m Machine) setCongestion(_, _ string, c syscall.RawConn) (err error) {
	name := m.lab.Options.Congestion
	if controlErr := c.Control(func(fd uintptr) {
		err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}); controlErr != nil {
		return controlErr
	}
	if err != nil {
		return fmt.Errorf("this kernel has no congestion control named %q: %w", name, err)
	}
	return nil
}
