package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// routesApply is how soon a change of routes or rules must hold for live tunnels.
const routesApply = 2 * time.Second

// shape is a host as operators really set one up. a, at 10.0.0.1, knows b at 10.0.0.2.
type shape struct {
	a, b lab.HostOptions
	// onA and onB are scripts that run before any traffic, and later runs on a under load. $B is a process on b.
	onA, onB, later string
	// keptOff is the nftables matches for datagrams that a must not carry, or with later must stop carrying.
	keptOff []string
	// cut says that later leaves no way to b.
	cut bool
	// fromB has b make the tunnel, to this address of a's.
	fromB string
}

// These scripts join a and b by a VPN, vpn0, which like WireGuard drops sources that are not its own.
const (
	vpnOnA = `ip rule add pref 1 ipproto udp dport 4789 lookup main
		ip link add vpn0 mtu 1500 type vxlan id 1 dstport 4789 local 10.0.0.1 remote 10.0.0.2
		ip address add 10.99.0.1/24 dev vpn0; ip link set vpn0 up; sysctl -q net.ipv4.conf.{all,eth0,vpn0}.rp_filter=0
	`
	vpnOnB = `ip link add vpn0 mtu 1500 type vxlan id 1 dstport 4789 local 10.0.0.2 remote 10.0.0.1
		ip address add 10.99.0.2/24 dev vpn0; ip link set vpn0 up; sysctl -q net.ipv4.conf.vpn0.rp_filter=1
		ip route replace 10.99.0.0/24 dev vpn0 src 10.0.0.2
	`
	wgQuick = `ip route add default via 10.99.0.2 table 51820
		ip rule add pref 11 not fwmark 51820 table 51820; ip rule add pref 10 table main suppress_prefixlength 0
	`
	// viaEth1 ends a route that leaves by the second link.
	viaEth1 = " via 169.254.0.1 dev eth1 onlink"
)

var (
	equalPair  = lab.HostOptions{Links: make([]lab.LinkOptions, 2), EqualMetrics: true}
	rankedPair = lab.HostOptions{Links: make([]lab.LinkOptions, 2)}
	ruledPair  = lab.HostOptions{Links: make([]lab.LinkOptions, 2), Routing: lab.SourceRules}

	outOfEth0 = []string{"oifname eth0"}
	overEth1  = []string{"oifname eth1", "iifname eth1"}
)

var shapes = map[string]shape{
	"a VPN comes up":                   {onB: vpnOnB, later: vpnOnA + wgQuick, keptOff: outOfEth0},
	"a VPN comes up, over two links":   {a: equalPair, onB: vpnOnB, later: vpnOnA + wgQuick, keptOff: []string{"oifname eth*"}},
	"a VPN comes up, after a call":     {fromB: "10.0.0.1", onA: vpnOnA, onB: vpnOnB, later: wgQuick, keptOff: outOfEth0},
	"a VPN comes up, by a source rule": {onB: vpnOnB, later: "ip rule add pref 5 from 10.0.0.1 lookup main\n" + vpnOnA + wgQuick, keptOff: outOfEth0},
	"a VPN dies":                       {onA: vpnOnA + wgQuick, onB: vpnOnB, later: "nsenter -n -t $B ip link set vpn0 down", cut: true, keptOff: outOfEth0},
	"a VPN goes down":                  {onA: vpnOnA + wgQuick, onB: vpnOnB, later: "ip rule delete pref 11", keptOff: []string{"oifname vpn0"}},
	"a VPN for the listen port": {
		onA: vpnOnA + "ip route add default via 10.99.0.2 table 7; ip rule add pref 9 ipproto udp sport 4242 table 7", onB: vpnOnB, keptOff: outOfEth0,
	},
	"a link for the peer's port": {
		a: equalPair, later: "ip route add default table 7" + viaEth1 + "; ip rule add ipproto udp dport 4242 table 7", keptOff: outOfEth0,
	},
	"a backup of a worse metric":     {a: rankedPair, keptOff: overEth1},
	"a backup with a source rule":    {a: ruledPair, keptOff: overEth1},
	"a backup becomes the best":      {a: rankedPair, later: "ip route add default metric 1" + viaEth1, keptOff: outOfEth0},
	"a longer prefix":                {a: equalPair, later: "ip route add 10.0.0.0/24" + viaEth1, keptOff: outOfEth0},
	"a longer prefix to a dead link": {a: equalPair, later: "ip route add 10.0.0.0/24 via 169.254.9.9 dev eth1 onlink", cut: true, keptOff: outOfEth0},
	"a route that refuses":           {a: equalPair, later: "ip route add prohibit 10.0.0.2", cut: true, keptOff: []string{"oifname eth*"}},
	"a next hop is deleted": {
		a: rankedPair, onA: "ip nexthop add id 7" + viaEth1 + "; ip route add 10.0.0.0/24 nhid 7", later: "ip nexthop delete id 7", keptOff: []string{"oifname eth1"},
	},
	"containers come and go":         {later: containers, keptOff: []string{"oifname docker0", "ip saddr 172.17.0.1"}},
	"an overlay that runs over ours": {onA: overOurs(1, 2), onB: overOurs(2, 1), keptOff: []string{"oifname over0"}},
	"a public link beside a private": {onA: publicLinks, keptOff: []string{"oifname pub0", "iifname pub0"}},
}

const (
	containers = `ip link add docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0
		for i in 1 2 3 4; do ip link add veth$i up master docker0 type veth peer name guest$i; ip link set guest$i up; sleep 0.1; done
		ip link delete veth1`
	publicLinks = `ip link add pub0 up type veth peer name pub0 netns $B
		public() {
			ip link set pub0 up; ip address add 198.51.100.$1/24 dev pub0
			ip route add 10.0.0.0/24 via 169.254.0.1 dev eth0 onlink; ip route replace default via 198.51.100.$2
		}
		public 1 2; nsenter -n -t $B bash -ec "$(declare -f public); public 2 1"`
)

func overOurs(own, other int) string {
	return fmt.Sprintf(`ip link add over0 up type vxlan id 2 dstport 4789 local 100.64.0.%d remote 100.64.0.%d
		ip address add 10.98.0.%[1]d/24 dev over0`, own, other)
}

func (n node) script(script string, b node) {
	n.t.Helper()
	check(n.t, n.shell(fmt.Sprintf("B=%d\n%s", b.Process().Pid(), script)))
}

// countDatagrams counts the daemons' datagrams that fit any of some nftables matches, and the ports that they come from.
func (n node) countDatagrams(matches ...string) (read func() (datagrams, ports int)) {
	var rules string
	for _, match := range matches {
		match = regexp.MustCompile(`ifname (\S+)`).ReplaceAllString(match, `ifname "$1"`)
		rules += match + " udp dport != 4789 counter name seen add @ports { udp sport }\n"
	}
	check(n.t, n.shell(`nft -f - <<'END'
		table ip count {
			counter seen {}
			set ports { type inet_service; flags dynamic; }
			chain in { type filter hook prerouting priority 0;`+"\n"+rules+`}
			chain out { type filter hook postrouting priority 0;`+"\n"+rules+"}\n}\nEND"))
	return func() (datagrams, ports int) {
		out, err := n.Host.Run(n.t.Context(), "nft", "list", "table", "ip", "count")
		check(n.t, err)
		datagrams, err = strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(out)[1])
		check(n.t, err)
		if set := regexp.MustCompile(`elements = \{([^}]*)`).FindStringSubmatch(out); set != nil {
			ports = strings.Count(set[1], ",") + 1
		}
		return datagrams, ports
	}
}

func (s shape) start(t *testing.T, versionA, versionB string) (a, b node) {
	l := lab.ForTest(t, lab.Options{})
	hostA, hostB := addHost(t, l, s.a), addHost(t, l, s.b)
	optionsA, optionsB := roomyIfNebula(t, versionA), roomyIfNebula(t, versionB)
	// What a VPN carries must fit in it.
	small := lab.Settings{"tun.mtu": 1300}
	optionsA.Settings, optionsB.Settings = optionsA.Settings.With(small), optionsB.Settings.With(small)
	if s.fromB != "" {
		optionsB.Settings["static_host_map"] = map[string][]string{hostA.Overlay.String(): {s.fromB + ":4242"}}
	}
	a, b = startNode(t, hostA, optionsA), startNode(t, hostB, optionsB)
	b.script(s.onB, b)
	a.script(s.onA, b)
	time.Sleep(routesApply)
	return a, b
}

var pacedTCP = traffic.BulkOptions{Streams: 8, Rate: 2e6, Congestion: "cubic"}

// Swapping the binary must put nothing on a link that the operator had kept it off. Nebula
// runs each case too, which shows that the case asks for no more and no less than Nebula does.
func TestRoutingTableIsObeyed(t *testing.T) {
	t.Parallel()
	for name, s := range shapes {
		for _, versions := range [][2]string{{ours, ours}, {ours, binaries.Latest}, {binaries.Latest, binaries.Latest}} {
			t.Run(fmt.Sprintf("%s/%s to %s", name, versions[0], versions[1]), func(t *testing.T) {
				t.Parallel()
				a, b := s.start(t, versions[0], versions[1])
				var read func() (int, int)
				if s.later == "" {
					read = a.countDatagrams(s.keptOff...)
				}
				if s.fromB != "" {
					b.reach(a, patience)
				}
				a.reach(b, patience)
				// UDP opens lanes as TCP does, and needs no orderly end where the way is cut.
				heavy := traffic.UDPOptions{Flows: 8, Rate: 2000, Sizes: []int{1200}}
				running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, heavy), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, heavy)}
				if versions[1] == ours {
					a.awaitLanes(b)
				}
				if time.Sleep(time.Second / 2); s.later != "" {
					a.script(s.later, b)
					time.Sleep(routesApply)
					read = a.countDatagrams(s.keptOff...)
				}
				if time.Sleep(time.Second); !s.cut {
					a.reach(b, time.Second)
				}
				running.finish()
				if datagrams, ports := read(); datagrams > 0 {
					t.Errorf("%d datagrams from %d ports matched %q", datagrams, ports, s.keptOff)
				}
			})
		}
	}
}

// Such an address is on no interface. The caller's firewall admits answers from no other.
func TestAnAddressFromALocalRouteOutlastsChanges(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, binaries.Latest} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			const called = "10.201.0.1"
			a, b := shape{a: rankedPair, fromB: called, onA: `ip address add 192.168.41.1/32 dev eth1; ip address delete 10.201.0.1/32 dev eth1
				ip route add local 10.201.0.1 dev lo; sysctl -q net.ipv4.conf.{all,eth1}.rp_filter=0`}.start(t, ours, version)
			check(t, b.Host.SetFirewall(lab.Firewall{Stateful: true}))
			b.reach(a, patience)
			a.script(containers, b)
			time.Sleep(routesApply)
			if strings.Contains(a.Log(), "Tunnel moved") || a.peer(b).Base.Local.String() != called {
				t.Errorf("the tunnel has left %s", called)
			}
			b.reach(a, time.Second)
		})
	}
}

// The peer has a private network of its own. Hosting companies take probes of it for a scan.
func TestAnUnreachablePrivateAddressIsRarelyTried(t *testing.T) {
	t.Parallel()
	a, b := shape{onB: "ip link add lan0 up type veth peer name far0; ip link set far0 up; ip address add 192.168.7.2/24 dev lan0\n" +
		"ip route append default dev lan0"}.start(t, ours, ours)
	b.script("ip route add 10.0.0.1 via 169.254.0.1 dev eth0 onlink; ip route append 10.0.0.1 dev lan0", b)
	read := a.countDatagrams("ip daddr 192.168.7.2")
	running := bothWays(a, b, modestTCP)
	a.awaitLanes(b)
	time.Sleep(8 * time.Second)
	running.finish()
	datagrams, ports := read()
	if t.Logf("%d datagrams from %d ports", datagrams, ports); datagrams == 0 || datagrams > 24 || ports > 4 {
		t.Error("want some, but no more than 24 from 4 ports")
	}
}

// vpnCase is two hosts that also know each other in a VPN, and whose main link is cut for a while.
type vpnCase struct {
	// under is what the VPN runs over, and marks is for the Laneway hosts.
	under string
	marks lab.Settings
	cut   time.Duration
	// cold says that the tunnel is first made during the cut, and taken that it must be on the VPN by the cut's end.
	cold, taken bool
}

func TestATunnelLeavesAVPNAfterACut(t *testing.T) {
	t.Parallel()
	const standby, overlay = "group 239.1.1.1 dev wire0", "remote 100.64.0.$2"
	for name, c := range map[string]vpnCase{
		"a standby":            {under: standby, cut: time.Second},
		"a standby, from cold": {under: standby, cut: time.Second, cold: true, taken: true},
		"a standby, for long":  {under: standby, cut: 30 * time.Second, taken: true},
		"a marked standby":     {under: standby, cut: failoverLimit, marks: lab.Settings{"lanes.links.backup": "vpn0"}, taken: true},
		"over ours":            {under: overlay, cut: time.Second},
		"over ours, for long":  {under: overlay, cut: 6 * time.Second},
	} {
		for _, version := range []string{ours, binaries.Latest} {
			t.Run(name+"/"+version, func(t *testing.T) {
				t.Parallel()
				c.run(t, version)
			})
		}
	}
}

func (c vpnCase) run(t *testing.T, version string) {
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	start := func(own, other int, version string) node {
		o, peer := roomyIfNebula(t, version), l.Hosts[other]
		marks := c.marks
		if version != ours {
			marks = nil
		}
		known := []string{peer.Endpoint().String(), fmt.Sprintf("10.99.0.%d:4242", other+1)}
		o.Settings = o.Settings.With(marks).With(lab.Settings{"tun.mtu": 1300, "static_host_map": map[string][]string{peer.Overlay.String(): known}})
		return startNode(t, l.Hosts[own], o)
	}
	a, b := start(0, 1, ours), start(1, 0, version)
	a.script(`ip link add wire0 up type veth peer name wire0 netns $B
		vpn() {
			ip link set wire0 up; ip link add vpn0 up type vxlan id 1 dstport 4789 `+c.under+`
			ip address add 169.254.7.$1/24 dev wire0; ip address add 10.99.0.$1/24 dev vpn0
		}
		vpn 1 2; nsenter -n -t $B bash -ec "$(declare -f vpn); vpn 2 1"`, b)
	time.Sleep(routesApply)
	onVPN := func() bool { return strings.HasPrefix(a.peer(b).Base.Remote.String(), "10.99.") }
	if c.cold {
		check(t, a.Host.Links[0].Fail(lab.Silent))
	}
	a.reach(b, patience)
	a.script("ping -c 1 10.99.0.2", b)
	running := bothWays(a, b, traffic.BulkOptions{})
	if !c.cold {
		eventually(t, patience, func() error {
			if onVPN() {
				return errors.New("the tunnel stays on the VPN, where it began")
			}
			return nil
		})
		time.Sleep(time.Second)
		check(t, a.Host.Links[0].Fail(lab.Silent))
	}
	if time.Sleep(c.cut); c.taken && !onVPN() {
		t.Errorf("at the cut's end the tunnel is at %v", a.peer(b).Base.Remote)
	}
	check(t, a.Host.Links[0].Restore())
	read, restored := a.countDatagrams("oifname vpn0", "iifname vpn0"), time.Now()
	t.Logf("answered after %v", a.reach(b, failoverLimit))
	eventually(t, patience+c.cut/2, func() error { // an address that has never answered is tried ever more rarely
		before, _ := read()
		time.Sleep(time.Second / 2)
		if after, _ := read(); after > before {
			return fmt.Errorf("the VPN still carries %d datagrams a second", 2*(after-before))
		}
		return nil
	})
	t.Logf("off the VPN after %v", time.Since(restored))
	a.reach(b, time.Second)
	running.finish()
}

// Both daemons are measured at once, so the machine's load is the same for both. The span has one of Nebula's rounds of the interfaces.
func TestIdleAmongManyContainers(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	var nodes []node
	for i, version := range []string{ours, binaries.Latest} {
		_, err := l.Hosts[i].Run(t.Context(), "bash", "-ec", `for i in {1..250}; do
			echo "link add veth$i up type veth peer name guest$i"; echo "link set guest$i up"; done | ip -batch -`)
		check(t, err)
		o := software(t, version)
		o.Lighthouses = l.Hosts[2:]
		nodes = append(nodes, startNode(t, l.Hosts[i], o))
	}
	o := software(t, ours)
	o.Lighthouses = l.Hosts[2:]
	startNode(t, l.Hosts[2], o)
	time.Sleep(4 * time.Second) // for the link-local addresses to settle
	var used [2]time.Duration
	for _, sign := range []time.Duration{-1, 1} {
		for i, n := range nodes {
			cpu, err := n.Process().CPUTime()
			check(t, err)
			used[i] += sign * cpu
		}
		if sign < 0 {
			time.Sleep(11 * time.Second)
		}
	}
	if t.Logf("Laneway took %v and Nebula %v", used[0], used[1]); used[0] > cmp.Or(used[1], time.Millisecond) {
		t.Error("Laneway took more")
	}
}
