package guest

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// The underlay is in a VRF, and the main table has no route to any peer.
func TestADaemonInAVRF(t *testing.T) {
	inGuest(t, func(t *testing.T) {
		l := lab.ForTest(t, lab.Options{Hosts: 2})
		_, err := l.Hosts[0].Run(t.Context(), "bash", "-ec", `gateway=$(ip -4 neighbour show 169.254.0.1 dev eth0 | cut -d' ' -f3)
			ip link add blue up type vrf table 7; ip link set eth0 master blue
			ip neighbour replace 169.254.0.1 dev eth0 lladdr $gateway; ip route add default via 169.254.0.1 dev eth0 onlink table 7`)
		check(t, err)
		inVRF := filepath.Join(t.TempDir(), "laneway")
		check(t, os.WriteFile(inVRF, []byte("#!/usr/bin/bash\nexec ip vrf exec blue "+laneway+` "$@"`), 0o755))
		a, err := l.Hosts[0].Start(lab.DaemonOptions{Binary: inVRF})
		check(t, err)
		b, err := l.Hosts[1].Start(lab.DaemonOptions{Binary: laneway})
		check(t, err)
		p, err := traffic.Ping(t.Context(), a.Host.Tunnelled(), b.Host.Overlay, traffic.PingOptions{UntilReply: true, Interval: 100 * time.Millisecond, Count: 300})
		if err != nil || p.Received == 0 {
			t.Fatalf("the peer does not answer: %v", err)
		}
		transfer(t, a, b, 3*time.Second)
		if peers := status(t, a).Peers; len(peers) != 1 || peers[0].LanesUp() == 0 {
			t.Errorf("no lane is up: %+v", peers)
		}
	})
}
