package e2e

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

const linkRate = 40 * lab.Mbit

var (
	// twoLinks has providers that drop a packet that leaves by the wrong link for its address.
	twoLinks = lab.HostOptions{Links: []lab.LinkOptions{{Rate: linkRate, Filtered: true}, {Rate: linkRate, Filtered: true}}, EqualMetrics: true}
	ranked   = lab.HostOptions{Links: twoLinks.Links}
	oneLink  = lab.HostOptions{}

	fullTCP  = traffic.BulkOptions{Streams: 8, Congestion: "cubic"}
	lightUDP = traffic.UDPOptions{Flows: 8, Rate: 800, Sizes: []int{1200}}
	backup   = lab.Settings{"lanes.links.backup": "eth1"}
)

func routed(h lab.HostOptions, routing lab.Routing, oneSubnet bool) lab.HostOptions {
	h.Routing, h.OneSubnet = routing, oneSubnet
	return h
}

// onOwnSubnets has the metrics that NetworkManager gives, which rank only the default routes.
func onOwnSubnets(h lab.HostOptions) lab.HostOptions {
	h.OwnSubnets, h.EqualMetrics = true, false
	return h
}

func addHost(t *testing.T, l *lab.Lab, o lab.HostOptions) *lab.Host {
	h, err := l.AddHost(o)
	check(t, err)
	return h
}

// linked is two hosts that each know only the other's first address. a runs ours.
type linked struct {
	a, b                 lab.HostOptions
	ipv6                 bool
	settingsA, settingsB lab.Settings
	nebula               bool
	// narrow names a link of a that has too small an MTU for the tunnel's packets.
	narrow string
}

func (c linked) start(t *testing.T) (a, b node) {
	l := lab.ForTest(t, lab.Options{IPv6: c.ipv6})
	hostA, hostB := addHost(t, l, c.a), addHost(t, l, c.b)
	for _, k := range hostA.Links {
		if k.Name == c.narrow {
			_, err := hostA.Run(t.Context(), "ip", "link", "set", k.Name, "mtu", "1400")
			check(t, cmp.Or(err, k.SetRouterMTU(1400)))
		}
	}
	optionsA, optionsB := software(t, ours), software(t, ours)
	if c.nebula {
		optionsB = roomyIfNebula(t, binaries.Latest)
	}
	optionsA.Settings, optionsB.Settings = c.settingsA, optionsB.Settings.With(c.settingsB)
	return startNode(t, hostA, optionsA), startNode(t, hostB, optionsB)
}

// secondShare returns the share of what n sent, and of what it received, that took its second link in half a second.
func (n node) secondShare() (sent, received float64) { return n.shareOf(1) }

func (n node) shareOf(link int) (sent, received float64) {
	var allSent, allReceived float64
	for _, sign := range []float64{-1, 1} {
		for i, k := range n.Host.Links {
			out, in, err := k.Carried()
			check(n.t, err)
			allSent, allReceived = allSent+sign*float64(out), allReceived+sign*float64(in)
			if i == link {
				sent, received = sent+sign*float64(out), received+sign*float64(in)
			}
		}
		if sign < 0 {
			time.Sleep(500 * time.Millisecond)
		}
	}
	return sent / allSent, received / allReceived
}

// awaitShare waits until both of those shares are within bounds.
func (n node) awaitShare(least, most float64) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		if sent, received := n.secondShare(); !(min(sent, received) >= least && max(sent, received) <= most) {
			return fmt.Errorf("eth1 of %s has %.2f of what it sends and %.2f of what it receives, want %g to %g", n.Host.Name, sent, received, least, most)
		}
		return nil
	})
}

func bothWays(a, b node, tcp traffic.BulkOptions) loads {
	b.reach(a, patience)
	return loads{startLoad(a.t, a.v4(), b.v4(), tcp, lightUDP), startLoad(a.t, b.v4(), a.v4(), tcp, lightUDP)}
}

func TestAnswerFromTheCalledAddress(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, binaries.Versions()[0], binaries.Latest} {
		for _, ipv6 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/ipv6=%v", version, ipv6), func(t *testing.T) {
				t.Parallel()
				l := lab.ForTest(t, lab.Options{IPv6: ipv6})
				server, client := addHost(t, l, ranked), addHost(t, l, oneLink)
				check(t, client.SetFirewall(lab.Firewall{Stateful: true}))
				o := software(t, version)
				o.Settings = lab.Settings{"static_host_map": map[string][]string{server.Overlay.String(): {server.Links[1].Endpoint().String()}}}
				a, b := startNode(t, server, software(t, ours)), startNode(t, client, o)
				b.reach(a, failoverLimit)
				if called := server.Links[1].Endpoint(); version == ours { // which at once goes on to the better link
					wantOutput(t, b.Log(), `Tunnel is up.* remote=`+regexp.QuoteMeta(called.String()))
				} else if got := a.peer(b).Base.Local; got != called.Addr() {
					t.Errorf("the tunnel is at %s, not at the address that was called", got)
				}
			})
		}
	}
}

func TestLanesUseBothLinks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]linked{
		"one end, by equal metrics":             {a: twoLinks, b: oneLink},
		"one end, by equal metrics, dual stack": {a: twoLinks, b: oneLink, ipv6: true},
		"one end, to a host behind a NAT":       {a: twoLinks, b: lab.HostOptions{NAT: lab.RandomPorts}},
		"both, on two subnets":                  {a: onOwnSubnets(twoLinks), b: onOwnSubnets(twoLinks)},
		"one end, with a backup promoted":       {a: ranked, b: oneLink, settingsA: lab.Settings{"lanes.links.use": "eth1"}},
		"both, in one subnet":                   {a: routed(twoLinks, lab.Metrics, true), b: routed(twoLinks, lab.Metrics, true)},
		"both, by source rules":                 {a: routed(twoLinks, lab.SourceRules, false), b: routed(twoLinks, lab.SourceRules, false)},
		"both, by ECMP routes, dual stack":      {a: routed(twoLinks, lab.ECMP, false), b: routed(twoLinks, lab.ECMP, false), ipv6: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := c.start(t)
			running := bothWays(a, b, fullTCP)
			a.awaitShare(0.35, 0.65)
			if len(c.b.Links) > 1 {
				b.awaitShare(0.35, 0.65)
			}
			for _, is4 := range []bool{true, false} {
				has := slices.ContainsFunc(a.peer(b).Pairs, func(p api.Pair) bool { return p.Remote.Is4() == is4 && p.State != api.PairSilent })
				if has != (is4 || c.ipv6) {
					t.Errorf("the pairs are %v", a.peer(b).Pairs)
				}
			}
			for _, load := range running.finish() {
				load.onceInOrder()
			}
		})
	}
}

func TestLinksThatAreLeftOut(t *testing.T) {
	t.Parallel()
	second := netip.MustParsePrefix("10.201.0.0/16").String()
	for name, c := range map[string]linked{
		"never":             {settingsA: lab.Settings{"lanes.links.never": []string{"eth[1-9]"}}},
		"backup":            {settingsA: backup},
		"listen.host":       {settingsA: lab.Settings{"listen.host": "10.0.0.1"}},
		"local_allow_list":  {settingsA: lab.Settings{"lighthouse.local_allow_list": map[string]bool{second: false}}},
		"remote_allow_list": {settingsB: lab.Settings{"lighthouse.remote_allow_list": map[string]bool{second: false}}},
		"preferred_ranges":  {settingsB: lab.Settings{"preferred_ranges": []string{"10.0.0.0/16"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.a, c.b = twoLinks, oneLink
			a, b := c.start(t)
			b.reach(a, patience)
			// Each host's settings govern what it sends, and a link's marks also what the peer sends to it.
			running := loads{startLoad(t, b.v4(), a.v4(), fullTCP, lightUDP)}
			if c.settingsA != nil {
				running = append(running, startLoad(t, a.v4(), b.v4(), fullTCP, lightUDP))
			}
			a.awaitLanes(b)
			running.finish()
			sent, received, err := a.Host.Links[1].Carried()
			if check(t, err); received > 8<<10 || c.settingsA != nil && sent > 8<<10 {
				t.Errorf("eth1 sent %d bytes and received %d", sent, received)
			}
		})
	}
}

func TestReloadTakesALinkOutOfUseAndBack(t *testing.T) {
	t.Parallel()
	a, b := linked{a: twoLinks, b: oneLink}.start(t)
	running := bothWays(a, b, fullTCP)
	for _, step := range []struct {
		never       []string
		least, most float64
	}{{[]string{}, 0.3, 0.7}, {[]string{"eth0"}, 0.999, 1}, {[]string{}, 0.3, 0.7}} {
		check(t, a.Configure(lab.Settings{"lanes.links.never": step.never}))
		check(t, a.Reload())
		a.awaitShare(step.least, step.most)
	}
	for _, load := range running.finish() {
		load.onceInOrder().stallsAtMost(failoverLimit)
	}
}

// A gateway offers its address in the network behind it, which the peer reaches only through the overlay.
func TestLanesStayOutOfTheOverlay(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{})
	gateway, client := addHost(t, l, twoLinks), addHost(t, l, oneLink)
	behind := netip.PrefixFrom(gateway.Links[1].Addr4(), 16).Masked()
	optionsA, optionsB := software(t, ours), software(t, ours)
	optionsB.Settings = lab.Settings{"tun.unsafe_routes": []map[string]string{{"route": behind.String(), "via": gateway.Overlay.String()}}}
	a, b := startNode(t, gateway, optionsA), startNode(t, client, optionsB)
	running := bothWays(a, b, fullTCP)
	a.awaitLanes(b)
	running.finish()
	if pairs := b.peer(a).Pairs; len(pairs) != 1 || pairs[0].Remote != gateway.Underlay() {
		t.Errorf("the pairs are %v", pairs)
	}
}

func TestALinkComesAndGoes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		failure lab.Failure
		linked
	}{
		{"one of two", lab.Silent, linked{b: twoLinks}},
		{"one of two", lab.NoCarrier, linked{b: oneLink, ipv6: true}},
		{"one of two", lab.NoAddress, linked{b: twoLinks}},
		{"with a worse metric", lab.Silent, linked{a: ranked, b: oneLink}},
		{"with a worse metric", lab.NoAddress, linked{a: ranked, b: oneLink, ipv6: true}},
		{"with a narrow backup", lab.Silent, linked{b: oneLink, settingsA: backup, narrow: "eth1"}},
		{"with a wider backup", lab.NoCarrier, linked{b: oneLink, settingsA: backup, narrow: "eth0"}},
		{"with a backup and a NAT", lab.NoAddress, linked{b: lab.HostOptions{NAT: lab.PortPreserving}, settingsA: backup}},
		{"to Nebula", lab.Silent, linked{b: oneLink, settingsA: backup, nebula: true}},
		{"to Nebula", lab.NoAddress, linked{b: oneLink, settingsA: backup, nebula: true}},
	} {
		t.Run(fmt.Sprintf("%s/%s", c.name, c.failure), func(t *testing.T) {
			t.Parallel()
			if c.a.Links == nil {
				c.a = twoLinks
			}
			a, b := c.start(t)
			tcp, least, most := fullTCP, 0.3, 0.7
			if c.settingsA != nil || !c.a.EqualMetrics {
				least, most = 0, 0.01
			}
			if c.nebula { // with no fault at all, unpaced transfers with Nebula starve each other for seconds in so short a queue
				tcp = pacedTCP
			}
			running := bothWays(a, b, tcp)
			a.awaitShare(least, most)
			check(t, a.Host.Links[0].Fail(c.failure))
			time.Sleep(failoverLimit + 200*time.Millisecond)
			check(t, a.Host.Links[0].Restore())
			a.awaitShare(least, most)
			for i, load := range running.finish() {
				if load.stallsAtMost(failoverLimit); !c.nebula || i == 0 { // nothing stamps the order of what Nebula sends
					load.onceInOrder()
				}
			}
		})
	}
}

func TestALinkComesAndGoesUnderFullTransfersWithNebula(t *testing.T) {
	t.Parallel()
	for _, failure := range []lab.Failure{lab.Silent, lab.NoAddress} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			t.Parallel()
			a, b := linked{a: twoLinks, b: oneLink, settingsA: backup, nebula: true}.start(t)
			tcp := fullTCP
			tcp.Grace = time.Minute
			running := bothWays(a, b, tcp)
			a.awaitShare(0, 0.01)
			check(t, a.Host.Links[0].Fail(failure))
			time.Sleep(failoverLimit + 200*time.Millisecond)
			check(t, a.Host.Links[0].Restore())
			time.Sleep(time.Second)
			for _, load := range running.finish() {
				knownbug.Sometimes(t, "tcp-stalls-with-nebula", load.tcpStall())
				if gap := load.udp.LongestGap; gap > failoverLimit {
					t.Errorf("%s: UDP stalled for %v", load.name, gap)
				}
			}
		})
	}
}

// With its first link dead, a host still asks its lighthouse, and so makes new tunnels and reopens a NAT for an old one.
func TestLighthouseAfterALinkFails(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		version string
		nat     lab.NAT
	}{{ours, lab.NoNAT}, {binaries.Latest, lab.NoNAT}, {binaries.Latest, lab.PortPreserving}} {
		t.Run(fmt.Sprintf("%s/nat=%v", c.version, c.nat != lab.NoNAT), func(t *testing.T) {
			t.Parallel()
			l := lab.ForTest(t, lab.Options{Hosts: 1})
			start := func(h *lab.Host, version string) node {
				o := software(t, version)
				o.Lighthouses, o.Settings = l.Hosts[:1], promptPunches
				return startNode(t, h, o)
			}
			lighthouse := start(l.Hosts[0], c.version)
			a, b := start(addHost(t, l, twoLinks), ours), start(addHost(t, l, lab.HostOptions{NAT: c.nat}), c.version)
			a.reach(lighthouse, patience)
			if b.reach(lighthouse, patience); c.nat != lab.NoNAT {
				b.reach(a, patience)
			}
			used := a.Host.Links[0]
			if other := a.Host.Links[1]; a.peer(b).Base.Local == other.Addr() {
				used = other
			}
			check(t, used.Fail(lab.Silent))
			t.Logf("reached in %v", a.reach(b, failoverLimit))
		})
	}
}

func TestStatusAndDoctorShowLinks(t *testing.T) {
	t.Parallel()
	four := lab.HostOptions{Links: make([]lab.LinkOptions, 4), OneSubnet: true, EqualMetrics: true}
	a, b := linked{a: four, b: oneLink, settingsA: lab.Settings{"lanes.links.backup": "eth2"}}.start(t)
	check(t, a.Host.Links[1].Fail(lab.Silent))
	check(t, a.Host.Links[3].Fail(lab.NoCarrier))
	check(t, a.Host.Sysctl("net.ipv4.conf.eth1.rp_filter=1", "net.ipv4.conf.all.arp_ignore=0", "net.ipv4.conf.eth1.arp_ignore=0"))
	running := bothWays(a, b, modestTCP)
	eventually(t, patience, func() error {
		if links := a.status().Host.Links; links[1].SilentPeers == 0 || links[3].Role != api.LinkDown {
			return fmt.Errorf("the links are %+v", links)
		}
		return nil
	})
	wantOutput(t, a.command(0, "status"), `eth0 +10\.0\.0\.1.* used +1`, `eth1 .* used +0 +no answer from 1 peer`,
		`eth2 .* backup +0 +it is in lanes.links.backup`, `eth3 .* down +0 +it is down, or has no carrier`, `name it in lanes.links.use`)
	wantOutput(t, a.command(0, "status", b.Host.Name), `10\.0\.0\.1 +10\.0\.0\.2 +in use`, `10\.0\.64\.1 +10\.0\.0\.2 +no answer`, `10\.0\.128\.1 +10\.0\.0\.2 +backup`)
	wantOutput(t, a.command(0, "doctor"), `eth0 is in use for 1 peer`, `Nothing sent from eth1 is answered`, `eth2 has the role "backup"`,
		`eth3\s+is\s+not\s+in\s+use`, `conf/eth1/rp_filter=2`, `arp_ignore=1`)
	check(t, a.shell(recipe(t, "tuning.md", "Two NICs")[0]))
	if out := a.command(0, "doctor"); strings.Contains(out, "sysctl -w net") {
		t.Errorf("after the manual's recipe:\n%s", out)
	}
	running.finish()
}
