package e2e

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// The peer's real address is routed into the overlay, and nftables marks the daemon's datagrams by their port to keep them out.
func TestAMarkFromNftablesKeepsATunnelOutOfTheOverlay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		version  string
		settings lab.Settings
		broken   bool
	}{
		"Nebula":                      {version: binaries.Latest},
		"Laneway":                     {version: ours, broken: true},
		"Laneway with listen.so_mark": {version: ours, settings: lab.Settings{"listen.so_mark": 7}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.ForTest(t, lab.Options{Hosts: 2})
			options := software(t, c.version)
			options.Settings = c.settings
			a, b := startNode(t, l.Hosts[0], options), startNode(t, l.Hosts[1], software(t, ours))
			a.script(`ip route add default via 169.254.0.1 dev eth0 onlink table 7; ip rule add fwmark 7 table 7
				ip route add 10.0.0.2 dev `+lab.TUN+`; sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0
				nft 'add table ip exempt
					add chain ip exempt out { type route hook output priority -150; }; add rule ip exempt out udp sport 4242 meta mark set 7
					add chain ip exempt source { type nat hook postrouting priority 100; }; add rule ip exempt source meta mark 7 masquerade'`, b)
			time.Sleep(routesApply)
			if !c.broken {
				a.reach(b, patience)
				return
			}
			var symptom error
			if !answers(t, a.v4(), b.Host.Overlay, time.Second) {
				symptom = errors.New("there is no tunnel")
			}
			knownbug.Always(t, "mark-from-nftables", symptom)
		})
	}
}
