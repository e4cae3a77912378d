package e2e

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/proxy"

	"laneway/internal/lab"
)

var socksAddr = netip.MustParseAddrPort("127.0.0.1:1080")

// inUserspace returns the options of a daemon with no device and no capability, which serves SOCKS5.
func inUserspace(t testing.TB, more lab.Settings) lab.DaemonOptions {
	t.Helper()
	o := software(t, ours)
	o.Settings = lab.Settings{"userspace.enabled": true, "userspace.socks5": socksAddr.String()}.With(more)
	o.Settings["tun.disabled"] = true // so that the lab awaits no device
	o.Limits.DropCaps = lab.CapsExcept()
	return o
}

// socksClient is golang.org/x/net's, on a host.
type socksClient struct{ *lab.Host }

func (n node) awaitSOCKS() socksClient {
	n.t.Helper()
	awaitListener(n.t, n.Host, socksAddr)
	return socksClient{n.Host}
}

func awaitListener(t testing.TB, h *lab.Host, addr netip.AddrPort) {
	t.Helper()
	eventually(t, patience, func() error {
		c, err := h.Dial(t.Context(), addr)
		if err != nil {
			return err
		}
		return c.Close()
	})
}

// Dial reaches the proxy.
func (s socksClient) Dial(string, string) (net.Conn, error) {
	return s.Host.Dial(context.Background(), socksAddr)
}

// dial returns a *net.TCPConn.
func (s socksClient) dial(_ context.Context, to netip.AddrPort) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", socksAddr.String(), nil, s)
	if err != nil {
		return nil, err
	}
	return dialer.Dial("tcp", to.String())
}

// serveEach handles each connection on a goroutine of its own, and then closes it.
func serveEach(l net.Listener, handle func(net.Conn)) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() { handle(c); _ = c.Close() }()
	}
}
