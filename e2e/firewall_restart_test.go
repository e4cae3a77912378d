package e2e

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestAClientWithAClosedFirewallHearsItsServerAfterARestart(t *testing.T) {
	t.Parallel()
	closed := software(t, ours)
	closed.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"proto": "icmp", "port": "any", "host": "any"}}}
	_, n := newFleet(t, lab.Options{}, closed, software(t, ours))
	client, server := n[0], n[1]
	listener, err := server.Host.Listen(80)
	check(t, err)
	defer listener.Close()
	client.reach(server, patience)
	download, err := client.Host.Dial(t.Context(), netip.AddrPortFrom(server.Host.Overlay, 80))
	check(t, err)
	defer download.Close()
	served, err := listener.Accept()
	check(t, err)
	defer served.Close()

	check(t, client.Restart())
	client.reach(server, patience)
	_, err = served.Write([]byte{1})
	check(t, err)
	check(t, download.SetDeadline(time.Now().Add(10*time.Second))) // before its keepalive speaks first
	_, err = download.Read(make([]byte, 1))
	check(t, err)
}
