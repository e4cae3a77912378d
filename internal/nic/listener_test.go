package nic_test

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/nic"
)

func TestListensTellsAServersPortFromAClients(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.77:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	server := l.Addr().(*net.TCPAddr)
	c, err := net.DialTCP("tcp", &net.TCPAddr{IP: server.IP}, server)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for addr, want := range map[string]bool{server.String(): true, c.LocalAddr().String(): false} {
		if got := nic.Listens(netip.MustParseAddrPort(addr)); got != want {
			t.Errorf("%s: got %v", addr, got)
		}
	}
}

func TestListensFindsAListenerThatIsBoundToADevice(t *testing.T) {
	bound := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		var refused error
		err := c.Control(func(fd uintptr) { refused = syscall.BindToDevice(int(fd), "lo") })
		return errors.Join(err, refused)
	}}
	l, err := bound.Listen(t.Context(), "tcp", "127.0.0.77:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var missed error
	if !nic.Listens(netip.MustParseAddrPort(l.Addr().String())) {
		missed = errors.New("the listener was not found")
	}
	knownbug.Always(t, "demoted-peer-keeps-flows", missed)
}
