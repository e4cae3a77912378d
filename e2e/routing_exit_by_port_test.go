package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Each exemption keeps the daemon's datagrams out of the overlay, which the peer's real address is routed into.
const (
	peerInOverlay = `ip route add default via 169.254.0.1 dev eth0 onlink table 7; ip rule add fwmark 7 table 7
		ip route add 10.0.0.2 dev ` + lab.TUN + `; sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0
		nft 'add table ip exempt; add chain ip exempt out { type route hook output priority -150; }
			add chain ip exempt source { type nat hook postrouting priority 100; }; add rule ip exempt source meta mark 7 masquerade'
		`
	exemptByMark   = "nft add rule ip exempt out udp sport 4242 meta mark set 7"
	exemptByDevice = "nft add rule ip exempt out oifname " + lab.TUN + " udp sport 4242 meta mark set 7"
	exemptByRule   = "ip rule add pref 9 ipproto udp sport 4242 table 7"
	// A trial, of one byte with a TTL of 1, goes no further than the daemon.
	intoOverlay = "oifname " + lab.TUN + " ip daddr 10.0.0.2 ip ttl . ip length != { 1 . 29 }"
)

func TestAMarkFromNftablesKeepsATunnelOutOfTheOverlay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		version  string
		settings lab.Settings
	}{
		"Nebula":                      {version: binaries.Latest},
		"Laneway":                     {version: ours},
		"Laneway with listen.so_mark": {version: ours, settings: lab.Settings{"listen.so_mark": 7}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.ForTest(t, lab.Options{Hosts: 2})
			options := software(t, c.version)
			options.Settings = c.settings
			a, b := startNode(t, l.Hosts[0], options), startNode(t, l.Hosts[1], software(t, ours))
			a.script(peerInOverlay+exemptByMark, b)
			time.Sleep(routesApply)
			a.reach(b, patience)
		})
	}
}

func TestAnExemptionOfTheListenPortHoldsForLanesWhileItLasts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ add, remove string }{
		"a mark":               {exemptByMark, "nft flush chain ip exempt out"},
		"a mark by the device": {exemptByDevice, "nft flush chain ip exempt out"},
		"a rule":               {exemptByRule, "ip rule delete pref 9"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := shape{onA: peerInOverlay + c.add}.start(t, ours, ours)
			wantNone := func(during func(), matches ...string) {
				t.Helper()
				read := a.countDatagrams(matches...)
				during()
				if datagrams, _ := read(); datagrams > 0 {
					t.Errorf("%d datagrams matched %q", datagrams, matches)
				}
				check(t, a.shell("nft delete table ip count"))
			}
			wantNone(func() {
				a.reach(b, patience)
				running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 8, Rate: 2000, Sizes: []int{1200}})}
				a.awaitLanes(b)
				time.Sleep(time.Second / 2)
				running.finish()
			}, intoOverlay)
			a.script(c.remove, b)
			a.wantExcuse("the overlay's own device")
			wantNone(func() { answers(t, a.v4(), b.Host.Overlay, time.Second) }, intoOverlay, "oifname eth0 ip daddr 10.0.0.2")
			a.script(c.add, b)
			a.reach(b, patience)
		})
	}
}

func TestATunnelWithNebulaFailsOverUnderARuleForTheListenPort(t *testing.T) {
	t.Parallel()
	a, b := killListenPortsPath(t, exemptByRule)
	read := b.countDatagrams("iifname eth0 udp dport 9")
	for _, link := range []string{"", "eth0"} {
		check(t, a.Host.Do(func() error {
			fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				return err
			}
			return errors.Join(unix.BindToDevice(fd, link), unix.Sendto(fd, []byte{0}, 0, &unix.SockaddrInet4{Addr: b.Host.Underlay4().As4(), Port: 9}), unix.Close(fd))
		}))
	}
	var symptom error
	if !answers(t, a.v4(), b.Host.Overlay, failoverLimit) {
		symptom = fmt.Errorf("no answer in %v", failoverLimit)
	}
	knownbug.Always(t, "held-pool-takes-another-gateway", symptom)
	if datagrams, _ := read(); datagrams > 0 {
		t.Error("a plain socket on another port gets through, so a failover is possible")
	}
}

func TestATunnelWithNebulaFailsOverUnderAMarkForEveryPort(t *testing.T) {
	t.Parallel()
	for _, match := range []string{"udp dport 4242", "oifname " + lab.TUN + " udp dport 4242"} {
		t.Run(match, func(t *testing.T) {
			t.Parallel()
			a, b := killListenPortsPath(t, "nft add rule ip exempt out "+match+" meta mark set 7")
			a.reach(b, failoverLimit)
		})
	}
}

// The peer's search probes from its pool, and our answers go there.
func TestAMarkForThePeersListenPortKeepsAllOutOfTheOverlay(t *testing.T) {
	t.Parallel()
	a, b := shape{onA: peerInOverlay + "nft add rule ip exempt out oifname " + lab.TUN + " udp dport 4242 meta mark set 7"}.start(t, ours, ours)
	a.reach(b, patience)
	read := a.countDatagrams(intoOverlay)
	check(t, b.shell("nft 'table ip dead { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; }; }'"))
	answers(t, b.v4(), a.Host.Overlay, time.Second)
	if datagrams, _ := read(); datagrams > 0 {
		t.Errorf("%d datagrams entered the overlay", datagrams)
	}
	check(t, b.shell("nft delete table ip dead"))
	b.reach(a, patience)
}

// killListenPortsPath does so at a host whose only route to a Nebula is the one that the exemption leads to.
func killListenPortsPath(t *testing.T, exemption string) (a, b node) {
	a, b = shape{onA: peerInOverlay + exemption + "; ip route delete default"}.start(t, ours, binaries.Latest)
	a.reach(b, patience)
	check(t, b.shell("nft 'table ip dead { chain in { type filter hook input priority 0; udp sport 4242 drop; }; }'"))
	return a, b
}

func TestAMarkFromNftablesThatNamesTheOverlaysDevice(t *testing.T) {
	t.Parallel()
	a, b := shape{onA: peerInOverlay + exemptByDevice}.start(t, ours, ours)
	a.reach(b, patience)
}

func TestAnUnmarkedTrialEndsInTheDaemon(t *testing.T) {
	t.Parallel()
	a, b := shape{onA: peerInOverlay}.start(t, ours, ours)
	read := a.countDatagrams("oifname " + lab.TUN + " ip ttl 1")
	if answers(t, a.v4(), b.Host.Overlay, routesApply) {
		t.Error("there is a tunnel")
	}
	if trials, _ := read(); trials == 0 {
		t.Error("no trial was made")
	}
	if drops := a.drops("no_route"); drops != 0 {
		t.Errorf("%d trials were taken for traffic", drops)
	}
}

func TestAMarkFromNftablesOverIPv6(t *testing.T) {
	t.Parallel()
	for _, soMark := range []int{0, 7} {
		t.Run(fmt.Sprint("listen.so_mark=", soMark), func(t *testing.T) {
			t.Parallel()
			a, b := linked{a: oneLink, b: oneLink, ipv6: true, settingsA: lab.Settings{"listen.so_mark": soMark}}.start(t)
			a.script(`ip -6 route add $(ip -6 route show default | cut -d' ' -f1-5) onlink table 7; ip -6 rule add fwmark 7 table 7
				ip route add `+b.Host.Underlay6().String()+` dev `+lab.TUN+`
				nft 'add table ip6 exempt; add chain ip6 exempt out { type route hook output priority -150; }; add rule ip6 exempt out udp sport 4242 meta mark set 7'`, b)
			time.Sleep(routesApply)
			a.reach(b, patience)
		})
	}
}
