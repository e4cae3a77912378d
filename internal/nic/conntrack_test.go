package nic_test

import (
	"net"
	"net/netip"
	"testing"

	"laneway/internal/nic"
	"laneway/internal/nstest"
)

// Behind a NAT, no socket has the addresses that the far end sees.
func TestConntrackTellsWhoOpenedATranslatedConnection(t *testing.T) {
	for _, ends := range [][2]string{{"127.0.0.1", "127.0.0.2"}, {"::1", "fd00::2"}} {
		t.Run(ends[0], func(t *testing.T) {
			nstest.Enter(t)
			nstest.Run(t, "ip address add fd00::2 dev lo nodad")
			client := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(ends[0]), port) }
			server := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr(ends[1]), port) }
			l, err := net.Listen("tcp", server(80).String())
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			call := func(from, to netip.AddrPort) net.Conn {
				conn, err := new(net.Dialer).DialTCP(t.Context(), "tcp", from, to)
				if err != nil {
					t.Fatal(err)
				}
				served, err := l.Accept()
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { conn.Close(); served.Close() })
				return served
			}
			older := call(client(1000), server(80))
			nstest.Run(t, "nft add table inet t { chain d { type nat hook output priority 0 ; tcp dport 81 dnat to :80 ; } ; "+
				"chain s { type nat hook postrouting priority 0 ; tcp sport 1002 snat to :2002 ; } ; }")
			call(client(1001), server(81))
			call(client(1002), server(80))
			if _, err := older.Write([]byte("conntrack takes the server for this one's opener")); err != nil {
				t.Fatal(err)
			}
			sockets := nic.Sockets{Link: 1}
			for ends, want := range map[[2]netip.AddrPort]bool{
				{server(81), client(1001)}: true, {client(2002), server(80)}: false,
				{server(80), client(1000)}: true, {client(1000), server(80)}: false,
			} {
				if got, found := sockets.Accepted(ends[0], ends[1], false); got != want || !found {
					t.Errorf("%v: got %v, found %v", ends, got, found)
				}
			}
		})
	}
}
