package nic_test

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nic"
	"laneway/internal/nstest"
)

func TestAcceptedTellsAServersConnectionsFromItsCalls(t *testing.T) {
	for _, c := range []struct{ addr, device string }{{"127.0.0.77:0", ""}, {"127.0.0.77:0", "lo"}, {"[::1]:0", ""}, {"[::1]:0", "lo"}} {
		t.Run(c.addr+c.device, func(t *testing.T) {
			nstest.Enter(t)
			share := func(_, _ string, raw syscall.RawConn) error {
				var refused error
				err := raw.Control(func(fd uintptr) {
					refused = errors.Join(unix.BindToDevice(int(fd), c.device), unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
				})
				return errors.Join(err, refused)
			}
			listen := func() netip.AddrPort {
				l, err := (&net.ListenConfig{Control: share}).Listen(t.Context(), "tcp", c.addr)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { l.Close() })
				return netip.MustParseAddrPort(l.Addr().String())
			}
			call := func(from, to netip.AddrPort) netip.AddrPort {
				conn, err := (&net.Dialer{Control: share}).DialTCP(t.Context(), "tcp", from, to)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { conn.Close() })
				return netip.MustParseAddrPort(conn.LocalAddr().String())
			}
			server := listen()
			client, listeningClient := call(netip.MustParseAddrPort(c.addr), server), call(listen(), server)
			sockets := nic.Sockets{Link: 1}
			for ends, want := range map[[2]netip.AddrPort]bool{
				{server, client}: true, {server, listeningClient}: true,
				{client, server}: false, {listeningClient, server}: false, {listeningClient, client}: false,
			} {
				if got, found := sockets.Accepted(ends[0], ends[1], false); got != want || found != (ends[0] == server || ends[1] == server) {
					t.Errorf("%v, where %v is the server: got %v, found %v", ends, server, got, found)
				}
			}
		})
	}
}

func TestAcceptedKnowsTheConnectionOfAListenerThatHasClosed(t *testing.T) {
	nstest.Enter(t)
	l, err := net.Listen("tcp", "127.0.0.1:2222")
	if err != nil {
		t.Fatal(err)
	}
	call, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	served, err := l.Accept()
	if err = errors.Join(err, l.Close()); err != nil {
		t.Fatal(err)
	}
	defer served.Close()
	sockets := nic.Sockets{Link: 1}
	for _, listened := range []bool{false, true} {
		got, found := sockets.Accepted(netip.MustParseAddrPort(l.Addr().String()), netip.MustParseAddrPort(call.LocalAddr().String()), listened)
		if got != listened || !found {
			t.Errorf("with listened = %t: got %t, found %t", listened, got, found)
		}
	}
}
