package proxy

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/netstack"
	"laneway/internal/offload"
)

const patience = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is two hosts, near and far, whose stacks are joined by a perfect link.
type rig struct {
	t         *testing.T
	near, far *Server
	lookups   atomic.Int32
}

var farAddr = netip.MustParseAddr("10.0.0.2")

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	lookUp := func(_ context.Context, name string) (netip.Addr, error) {
		if r.lookups.Add(1); name != "far" {
			return netip.Addr{}, errors.New("no such host")
		}
		return farAddr, nil
	}
	host := func(addr netip.Addr) *Server {
		stack := must(netstack.New([]netip.Prefix{netip.PrefixFrom(addr, 24)}, config.Tun{MTU: 1300}, 1))
		t.Cleanup(func() { _ = stack.Close() })
		return New(stack, lookUp, slog.New(slog.DiscardHandler))
	}
	r.near, r.far = host(farAddr.Prev()), host(farAddr)
	var links sync.WaitGroup
	for from, to := range map[*Server]*Server{r.near: r.far, r.far: r.near} {
		links.Go(func() { link(t.Context(), from.stack, to.stack) })
	}
	t.Cleanup(func() { r.near.Close(); r.far.Close(); links.Wait() })
	return r
}

func link(ctx context.Context, from, to *netstack.Stack) {
	queue, writer, buf := from.Queues()[0], to.NewWriter(), make([]byte, offload.HeaderLen+offload.MaxPacket)
	for ctx.Err() == nil {
		if n, _ := queue.Read(buf); n > 0 {
			_ = writer.Deliver([][]byte{buf[:n]})
		} else {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(queue.FD()), Events: unix.POLLIN}}, 20)
		}
	}
}

// anyPort has the kernel choose one, which the configuration does not allow.
var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

// open reloads the near host with one listener, and returns its address.
func (r *rig) open(cfg config.Userspace) string {
	r.t.Helper()
	if err := r.near.Reload(cfg); err != nil {
		r.t.Fatal(err)
	}
	for _, listener := range r.near.open {
		if udp, ok := listener.(*net.UDPConn); ok {
			return udp.LocalAddr().String()
		}
		return listener.(net.Listener).Addr().String()
	}
	return ""
}

// expose makes a local address the far host's port 7.
func (r *rig) expose(local net.Addr) {
	r.t.Helper()
	m := config.PortMap{From: netip.AddrPortFrom(netip.IPv6Unspecified(), 7), To: must(config.ParseHostPort(local.String())), UDP: local.Network() == "udp"}
	if err := r.far.Reload(config.Userspace{Expose: []config.PortMap{m}}); err != nil {
		r.t.Fatal(err)
	}
}

// serveTCP handles the calls to the far host's port 7.
func (r *rig) serveTCP(handle func(*net.TCPConn)) {
	l := must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(anyPort)))
	r.t.Cleanup(func() { _ = l.Close() })
	r.expose(l.Addr())
	go func() {
		for c, err := l.AcceptTCP(); err == nil; c, err = l.AcceptTCP() {
			go func() { handle(c); _ = c.Close() }()
		}
	}()
}

func (r *rig) echoUDP() {
	l := must(net.ListenPacket("udp", anyPort.String()))
	r.t.Cleanup(func() { _ = l.Close() })
	r.expose(l.LocalAddr())
	go func() {
		buf := make([]byte, maxDatagram)
		for n, from, err := l.ReadFrom(buf); err == nil; n, from, err = l.ReadFrom(buf) {
			_, _ = l.WriteTo(buf[:n], from)
		}
	}()
}

func (r *rig) dial(network, addr string) net.Conn {
	c := must(net.Dial(network, addr))
	r.t.Cleanup(func() { _ = c.Close() })
	_ = c.SetDeadline(time.Now().Add(patience))
	return c
}
