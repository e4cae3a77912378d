package tun

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/nstest"
)

// Each socket holds a route of another generation. The bug shows if the root namespace's is among them.
func TestSocketsOutliveTheirDevice(t *testing.T) {
	nstest.Enter(t)
	d, sockets := open(t, options()), make([]*net.UDPConn, 400)
	for i := range sockets {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer4, 9)))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if err := os.WriteFile("/proc/sys/net/ipv4/route/flush", []byte("1"), 0); err != nil {
			t.Fatal(err)
		}
		sockets[i] = conn
	}
	if err := d.Close(); err != nil {
		t.Fatal(err)
	}
	open(t, options())
	nstest.Run(t, "ip link set lo up")
	nstest.Run(t, "ip addr add "+peer4.String()+"/32 dev lo")
	server := listenUDP(t, netip.AddrPortFrom(peer4, 9))
	var symptom error
	for i, conn := range sockets {
		if _, err := conn.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if !arrives(server) {
			symptom = fmt.Errorf("socket %d of %d sends into a black hole", i, len(sockets))
		}
	}
	knownbug.Sometimes(t, "sockets-outlive-their-device", symptom)
}

func arrives(at *net.UDPConn) bool {
	_ = at.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
	_, err := at.Read(make([]byte, 1))
	return err == nil
}
