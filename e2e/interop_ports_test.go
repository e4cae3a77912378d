package e2e

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// startFirewalledPair starts Laneway on two hosts, each behind its firewall if it has one.
func startFirewalledPair(t *testing.T, firewalls [2]*lab.Firewall) (*lab.Lab, [2]*lab.Daemon) {
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	var daemons [2]*lab.Daemon
	for i, h := range l.Hosts {
		if firewalls[i] != nil {
			interopCheck(t, h.SetFirewall(*firewalls[i]))
		}
		var err error
		daemons[i], err = h.Start(lab.DaemonOptions{Binary: interopLaneway(t), Settings: eagerLanes})
		interopCheck(t, err)
	}
	return l, daemons
}

func onlyPeerOf(t *testing.T, d *lab.Daemon) api.Peer {
	t.Helper()
	status, err := d.API().Status(t.Context())
	interopCheck(t, err)
	if len(status.Peers) != 1 {
		t.Fatalf("%s has %d peers", d.Host.Name, len(status.Peers))
	}
	return status.Peers[0]
}

func TestLanesNeedOnlyOneListenPort(t *testing.T) {
	const lanes = 8
	listenOnly, closed := &lab.Firewall{Open: []uint16{lab.Port}}, &lab.Firewall{Stateful: true}
	for name, firewalls := range map[string][2]*lab.Firewall{
		"at the responder":              {nil, listenOnly},
		"at the initiator":              {listenOnly, nil},
		"and the initiator admits none": {closed, listenOnly},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, daemons := startFirewalledPair(t, firewalls)
			a, b := l.Hosts[0].Tunnelled(), l.Hosts[1].Tunnelled()
			pingAndTransfer(t, a, b)
			for _, d := range daemons {
				for deadline := time.Now().Add(15 * time.Second); onlyPeerOf(t, d).LanesUp() < lanes; time.Sleep(20 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("%s lacks lanes: %+v", d.Host.Name, onlyPeerOf(t, d))
					}
				}
			}

			capture, err := l.Hosts[0].Capture()
			interopCheck(t, err)
			pingAndTransfer(t, a, b)
			// Far more than a search sends to try a port pair.
			const carrying = 256 << 10
			bytes, pairs := map[[2]netip.AddrPort]int{}, map[bool]int{}
			for _, d := range capture.Stop() {
				pair := [2]netip.AddrPort{d.Src, d.Dst}
				if bytes[pair] < carrying && bytes[pair]+len(d.Payload) >= carrying {
					pairs[d.Outgoing]++
				}
				bytes[pair] += len(d.Payload)
			}
			if pairs[true] < 2 || pairs[false] < 2 {
				t.Errorf("the transfers went out on %d port pairs and came in on %d: %v", pairs[true], pairs[false], bytes)
			}
		})
	}
}

func TestBaseCarriesEverythingWhenOtherPortsAreBlocked(t *testing.T) {
	t.Parallel()
	listenOnly := &lab.Firewall{Open: []uint16{lab.Port}}
	l, daemons := startFirewalledPair(t, [2]*lab.Firewall{listenOnly, listenOnly})
	for _, h := range l.Hosts {
		blockOtherSourcePorts(t, h)
	}
	// Long enough to be sending while lanes are tried and given up.
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		pingAndTransfer(t, l.Hosts[0].Tunnelled(), l.Hosts[1].Tunnelled())
	}
	for _, d := range daemons {
		if peer := onlyPeerOf(t, d); peer.LanesUp() != 0 || peer.Tunnels != 1 || peer.WhyNoLanes == "" {
			t.Errorf("%s should have a base alone, and say why: %+v", d.Host.Name, peer)
		}
	}
}

// blockOtherSourcePorts leaves one port pair. Without it a lane could still send
// from any port to listen.port, in each direction.
func blockOtherSourcePorts(t *testing.T, h *lab.Host) {
	_, err := h.Run(t.Context(), "nft", fmt.Sprintf(`table inet onepair { chain in {
		type filter hook input priority 0; iifname eth0 udp sport != %d drop; }; }`, lab.Port))
	interopCheck(t, err)
}
