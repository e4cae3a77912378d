package nic_test

import (
	"net"
	"net/netip"
	"testing"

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
