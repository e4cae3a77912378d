package lighthouse

import (
	"testing"

	"laneway/internal/wire"
)

// A tunnel asks under its peer's first address, whichever one was called.
func TestAPeersAddressesShareWhatIsKnownOfIt(t *testing.T) {
	client := newNode(t, 5, 2, "static_host_map: {10.0.0.1: '192.0.2.1:4242', 'fd00::6': '192.0.2.60:4242'}\nlighthouse: {hosts: [10.0.0.1]}")
	lighthouse, peer := newNode(t, 1, 2, serverYAML), newNode(t, 6, 2, clientYAML)
	reply := wire.Meta{Type: wire.MetaReply, Form: wire.NewForm, Host: ip("fd00::6")}
	reply.Addrs, reply.Relays = append(reply.Addrs, port("192.0.2.61:4242")), append(reply.Relays, ip("10.0.0.9"))
	if _, err := client.hear(lighthouse, reply); err != nil {
		t.Fatal(err)
	}
	client.TunnelUp(t0, peer.peer, 2, port("192.0.2.62:4242"))
	for _, host := range peer.peer.Addrs {
		expect(t, "candidates", client.Candidates(host), "[192.0.2.60:4242 192.0.2.61:4242 192.0.2.62:4242]")
		expect(t, "relays", client.Relays(host), "[10.0.0.9]")
	}
}
