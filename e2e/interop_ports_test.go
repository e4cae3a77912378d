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
func startFirewalledPair(t *testing.T, firewalls [2]*lab.Firewall) (a, b node) {
	o := software(t, ours)
	o.Settings = eagerLanes
	l, nodes := newFleet(t, lab.Options{}, o, o)
	for i, f := range firewalls {
		if f != nil {
			check(t, l.Hosts[i].SetFirewall(*f))
		}
	}
	return nodes[0], nodes[1]
}

func TestLanesNeedOnlyOneListenPort(t *testing.T) {
	t.Parallel()
	listenOnly, closed := &lab.Firewall{Open: []uint16{lab.Port}}, &lab.Firewall{Stateful: true}
	for name, firewalls := range map[string][2]*lab.Firewall{
		"at the responder":              {nil, listenOnly},
		"at the initiator":              {listenOnly, nil},
		"and the initiator admits none": {closed, listenOnly},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := startFirewalledPair(t, firewalls)
			a.reach(b, patience)
			a.awaitLanes(b)

			capture, err := a.Host.Capture()
			check(t, err)
			pingAndTransfer(t, a.v4(), b.v4())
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
	a, b := startFirewalledPair(t, [2]*lab.Firewall{listenOnly, listenOnly})
	blockOtherSourcePorts(t, a.Host)
	blockOtherSourcePorts(t, b.Host)
	// Long enough to be sending while lanes are tried and given up.
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		pingAndTransfer(t, a.v4(), b.v4())
	}
	for _, peer := range []api.Peer{a.peer(b), b.peer(a)} {
		if peer.LanesUp() != 0 || peer.Tunnels != 1 || peer.WhyNoLanes == "" {
			t.Errorf("want a base alone, and a reason: %+v", peer)
		}
	}
}

// blockOtherSourcePorts leaves one port pair. Without it a lane could still send
// from any port to listen.port, in each direction.
func blockOtherSourcePorts(t *testing.T, h *lab.Host) {
	_, err := h.Run(t.Context(), "nft", fmt.Sprintf(`table inet onepair { chain in {
		type filter hook input priority 0; iifname eth0 udp sport != %d drop; }; }`, lab.Port))
	check(t, err)
}
