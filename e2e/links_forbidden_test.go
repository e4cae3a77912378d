package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// forbidding is a change, under load, after which a must keep off something.
type forbidding struct {
	shape
	// before and after are a's settings, which a reload changes.
	before, after lab.Settings
	// why is what the status must say if no way is left, and undo is a script that gives one back.
	why, undo string
}

var (
	neverEth1 = lab.Settings{"lanes.links.never": "eth1"}
	barsFirst = lab.Settings{"lighthouse.remote_allow_list": map[string]bool{"10.0.0.2/32": false}}
)

// secondWire gives a host with one link another, straight to b, and a better route by it.
const secondWire = `ip link add eth1 up type veth peer name wire0 netns $B; ip address add 10.76.0.1/24 dev eth1
	nsenter -n -t $B bash -ec 'ip link set wire0 up; ip address add 10.76.0.2/24 dev wire0'; sysctl -q net.ipv4.conf.{all,eth0}.rp_filter=0
	ip route add default via 169.254.0.1 dev eth0 onlink metric 5000; ip route delete default; ip route add default via 10.76.0.2`

func TestNothingIsSentWhereItIsForbidden(t *testing.T) {
	t.Parallel()
	toB := []string{"ip daddr 10.0.0.2"}
	for name, c := range map[string]forbidding{
		"a black hole, beside source rules": {
			shape: shape{a: ruledPair, later: "ip route add blackhole 10.0.0.2", keptOff: toB},
			why:   "a route or a rule refuses it", undo: "ip route delete blackhole 10.0.0.2",
		},
		"a route into the overlay": {
			shape: shape{later: "ip route add 10.0.0.2 dev " + lab.TUN, keptOff: toB},
			why:   "the overlay's own device", undo: "ip route delete 10.0.0.2",
		},
		"only a never link is left": {
			shape:  shape{a: rankedPair, later: "ip route add 10.0.0.2" + viaEth1, keptOff: toB},
			before: neverEth1, why: "lanes.links.never", undo: "ip route delete 10.0.0.2",
		},
		"the only link becomes never": {shape: shape{keptOff: toB}, after: lab.Settings{"lanes.links.never": "eth0"}, why: "lanes.links.never"},
		"the only address is barred":  {shape: shape{keptOff: toB}, after: barsFirst, why: "remote_allow_list"},
		"a never link is plugged in":  {shape: shape{later: secondWire, keptOff: []string{"oifname eth1"}}, before: neverEth1},
		"a backup is plugged in":      {shape: shape{later: secondWire, keptOff: []string{"oifname eth1 udp length > 1000"}}, before: backup},
	} {
		for _, version := range []string{ours, binaries.Latest} {
			t.Run(name+"/"+version, func(t *testing.T) {
				t.Parallel()
				c.run(t, version)
			})
		}
	}
	t.Run("one of two addresses is barred", func(t *testing.T) {
		t.Parallel()
		forbidding{shape: shape{b: equalPair, keptOff: toB}, after: barsFirst}.run(t, ours)
	})
}

func (c forbidding) run(t *testing.T, version string) {
	l := lab.ForTest(t, lab.Options{})
	hostA, hostB := addHost(t, l, c.a), addHost(t, l, c.b)
	options := software(t, ours)
	options.Settings = c.before
	a, b := startNode(t, hostA, options), startNode(t, hostB, roomyIfNebula(t, version))
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 8, Rate: 2000, Sizes: []int{1200}})
	if version == ours {
		a.awaitLanes(b)
	}
	time.Sleep(time.Second / 2)
	if a.script(c.later, b); c.after != nil {
		check(t, a.Configure(c.after))
		check(t, a.Reload())
	}
	time.Sleep(routesApply)
	read := a.countDatagrams(c.keptOff...)
	time.Sleep(time.Second)
	if c.why == "" {
		a.reach(b, failoverLimit)
	} else {
		a.wantExcuse(c.why)
	}
	if datagrams, _ := read(); datagrams > 0 {
		t.Errorf("%d datagrams matched %q", datagrams, c.keptOff)
	}
	if c.undo != "" {
		a.script(c.undo, b)
		a.reach(b, failoverLimit)
	}
	loads{running}.finish()
}

// wantExcuse expects the status to say why this host sends nothing, and not to blame a peer.
func (n node) wantExcuse(why string) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		health := n.status().Health
		says := func(text string) bool {
			return slices.ContainsFunc(health, func(f api.Finding) bool { return strings.Contains(f.Message, text) })
		}
		if !says("sends nothing") || !says(why) || says("No answer") || says("does not answer") {
			return fmt.Errorf("the problems are %+v, want only that this host sends nothing because of %q", health, why)
		}
		return nil
	})
}

func TestAHandshakeWithNoRouteIsNotBlamedOnThePeer(t *testing.T) {
	t.Parallel()
	for why, c := range map[string]forbidding{
		"a route or a rule refuses it": {shape: shape{onA: "ip route add prohibit 10.0.0.2"}},
		"remote_allow_list":            {after: barsFirst},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			a, b := c.start(t, ours, ours)
			check(t, a.Configure(c.after))
			a.command(0, "reload") // which, unlike SIGHUP, waits
			if answers(t, a.v4(), b.Host.Overlay, 100*time.Millisecond) {
				t.Error("the peer answered")
			}
			a.wantExcuse(why)
		})
	}
}

// The peer cannot know of the list, and learns of it from the silence.
func TestProbesFromABarredAddressAreNotAnswered(t *testing.T) {
	t.Parallel()
	a, b := linked{a: oneLink, b: twoLinks, settingsA: lab.Settings{"lighthouse.remote_allow_list": map[string]bool{"10.201.0.0/16": false}}}.start(t)
	read := a.countDatagrams("ip daddr 10.201.0.0/16", "ip saddr 10.201.0.0/16 udp length > 1000 limit rate over 100/second")
	a.reach(b, patience)
	running := loads{startLoad(t, b.v4(), a.v4(), fullTCP, lightUDP)}
	b.awaitLanes(a)
	time.Sleep(3 * time.Second)
	running.finish()
	if datagrams, _ := read(); datagrams > 0 {
		t.Errorf("%d datagrams went to the barred address, or came from it in bulk", datagrams)
	}
}

// With no file to spare, the daemon can neither list the links nor listen for the system's routes.
func TestAFullTableOfFilesLiftsNoBanAndEndsNoWatcher(t *testing.T) {
	t.Parallel()
	g := newTwoGateways(t)
	client, gateway := g.addClient(ours, lab.Settings{"tun.unsafe_routes": nil, "tun.use_system_route_table": true}.With(neverEth1)), g.gateways[0]
	client.reach(gateway, patience)
	client.script("ip link add eth1 up arp off type veth peer name far; ip link set far up; ip address add 10.76.0.1/24 dev eth1", gateway)
	time.Sleep(routesApply)

	var limit unix.Rlimit
	pid, peer := client.Process().Pid(), gateway.Host.Underlay4()
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit))
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 64, Max: limit.Max}, nil))
	client.script(fmt.Sprintf("ip route add %s dev eth1; ip link set %s alias changed", peer, lab.TUN), gateway)
	eventually(t, patience, func() error {
		for _, warning := range []string{"Cannot list the links", "Cannot follow the system's routes", "Stopped sending"} {
			if !strings.Contains(client.Log(), warning) {
				return fmt.Errorf("the log lacks %q", warning)
			}
		}
		return nil
	})
	read := client.countDatagrams("oifname eth1")
	answers(t, client.v4(), gateway.Host.Overlay, time.Second)
	if datagrams, _ := read(); datagrams > 0 {
		t.Errorf("%d datagrams took the link that is never to be used", datagrams)
	}

	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil))
	client.script(fmt.Sprintf("ip route delete %s; ip route add %s via %s", peer, g.network(), gateway.Host.Overlay), gateway)
	if !answers(t, client.v4(), g.behind.Addr, patience) {
		t.Error("a new route of the system's is not followed")
	}
}

// The old address stays configured after the network has stopped routing it.
func TestALinkIsRenumbered(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.script(`ip link add eth1 up type veth peer name eth1 netns $B; ip address add 10.76.0.1/24 dev eth1; ip address add 10.78.0.1/24 dev eth1
		ip address flush dev eth0; ip route add 10.0.0.2 via 10.76.0.2`, b)
	b.script(`ip address flush dev eth0; ip link set eth1 up; for a in 10.0.0.2/32 10.76.0.2/24 10.78.0.2/24; do ip address add $a dev eth1; done`, b)
	check(t, a.Configure(lab.Settings{"lighthouse.remote_allow_list": map[string]bool{"10.76.0.0/14": false}}))
	check(t, a.Reload())
	time.Sleep(routesApply)
	a.reach(b, patience)
	running := bothWays(a, b, traffic.BulkOptions{})
	a.script("ip route replace 10.0.0.2 via 10.78.0.2", b)
	time.Sleep(routesApply)
	b.script(`nft 'add table ip edge; add chain ip edge in { type filter hook prerouting priority 0; }; add rule ip edge in ip saddr 10.76.0.1 drop'`, b)
	time.Sleep(failoverLimit + time.Second)
	for _, load := range running.finish() {
		load.onceInOrder().stallsAtMost(failoverLimit)
	}
}
