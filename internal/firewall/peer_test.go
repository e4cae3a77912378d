package firewall

import (
	"testing"

	"laneway/internal/pki/pkitest"
)

func TestAGatewayCannotSpeakForAnOverlayHost(t *testing.T) {
	exit := PeerOf(ca.Peer(pkitest.Host{Name: "exit", Networks: []string{"10.0.0.9/24", "fd00::9/64"}, UnsafeNetworks: []string{"0.0.0.0/0", "10.0.0.3/32", "::/0"}}))
	r := newRig(t, plainHost, "inbound: ["+anyRule+"]")
	for packet, want := range map[string]Verdict{
		"udp 10.0.0.2:1 10.0.0.1:2":   BadRemoteAddr,
		"udp 10.0.0.3:1 10.0.0.1:2":   BadRemoteAddr,
		"udp 10.0.0.1:1 10.0.0.1:2":   BadRemoteAddr,
		"udp [fd00::2]:1 [fd00::1]:2": BadRemoteAddr,
		"udp 10.0.0.9:1 10.0.0.1:2":   Allow,
		"udp 10.0.1.2:1 10.0.0.1:2":   Allow,
		"udp [fd01::2]:1 [fd00::1]:2": Allow,
	} {
		r.expect(want, Inbound, exit, packet)
	}
}
