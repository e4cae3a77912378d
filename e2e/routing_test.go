package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// twoGateways leads to one machine by two hosts. All its replies leave by the first.
type twoGateways struct {
	*site
	gateways [2]node
	behind   *lab.LANHost
}

func newTwoGateways(t *testing.T) *twoGateways { return newGatewayBeside(t, ours) }

// newGatewayBeside takes the version of the second.
func newGatewayBeside(t *testing.T, version string) *twoGateways {
	g := &twoGateways{site: newSite(t, lab.Options{})}
	g.gateways[0], g.behind = g.addGateway("first", ours, lab.DaemonOptions{})
	second := g.host("second", lab.NoNAT)
	layCable(t, second.Machine, g.behind.Machine)
	check(t, errors.Join(second.Sysctl("net.ipv4.ip_forward=1"),
		g.behind.Sysctl("net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.cable.rp_filter=0")))
	runIn(t, second.Machine, "ip route add %s via %s", g.network(), cableEnds[1])
	g.gateways[1] = g.start(second, version, asGatewayTo(g.network(), lab.DaemonOptions{}))
	return g
}

func (g *twoGateways) network() netip.Prefix { return g.gateways[0].Host.LAN() }

// addClient starts a host that has a tunnel to each gateway, and weighs them 1 to 3.
func (g *twoGateways) addClient(version string, more lab.Settings) node {
	first, second := g.gateways[0].Host, g.gateways[1].Host
	via := []map[string]any{{"gateway": first.Overlay.String()}, {"gateway": second.Overlay.String(), "weight": 3}}
	routes := lab.Settings{"tun.unsafe_routes": []map[string]any{{"route": g.network().String(), "via": via}}}
	client := g.add("client", version, lab.DaemonOptions{Peers: []*lab.Host{first, second}, Settings: routes.With(more)})
	for _, gateway := range g.gateways {
		client.reach(gateway, patience)
	}
	return client
}

// share sends one datagram on each of many flows, and returns the second gateway's share.
func (g *twoGateways) share(client node) float64 {
	const flows = 400
	before := linkCounts(g.t, g.gateways[1].Host.Machine, "cable").Tx.Packets
	r, err := traffic.UDP(g.t.Context(), client.v4(), g.behind.At(g.behind.Addr), traffic.UDPOptions{Flows: flows, Count: 1, Rate: 4000})
	check(g.t, err)
	if r.Received != flows {
		g.t.Fatalf("%d of %d flows arrived", r.Received, flows)
	}
	return float64(linkCounts(g.t, g.gateways[1].Host.Machine, "cable").Tx.Packets-before) / flows
}

type linkTotals struct {
	Rx, Tx struct{ Bytes, Packets uint64 }
}

func linkCounts(t *testing.T, m lab.Machine, device string) linkTotals {
	var links []struct{ Stats64 linkTotals }
	check(t, json.Unmarshal([]byte(runIn(t, m, "ip -json -stats link show %s", device)), &links))
	return links[0].Stats64
}

func TestRoutingSharesFlowsByWeightAndLeavesAStoppedGateway(t *testing.T) {
	t.Parallel()
	g := newTwoGateways(t)
	client := g.addClient(ours, nil)
	// Over five standard deviations each way.
	if share := g.share(client); share < 0.63 || share > 0.88 {
		t.Errorf("the gateway of weight 3 in 4 got %.2f of the flows", share)
	}
	check(t, g.gateways[1].Stop())
	eventually(t, patience, func() error {
		if len(client.status().Peers) > 1 {
			return errors.New("the tunnel to the stopped gateway remains")
		}
		return nil
	})
	g.share(client)
}

// With no inbound rule, only conntrack can admit the replies.
func TestRoutingAdmitsAReplyThroughTheOtherGateway(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		g := newTwoGateways(t)
		client := g.addClient(version, lab.Settings{"firewall.inbound": nil})
		r, err := traffic.Bulk(t.Context(), client.v4(), g.behind.At(g.behind.Addr), traffic.BulkOptions{Streams: 16, Bytes: 16 << 10, Reverse: true, Duration: 5 * time.Second})
		check(t, err)
		if err := r.Err(); err != nil || r.Bytes != 16*16<<10 {
			t.Errorf("%d bytes came back: %v", r.Bytes, err)
		}
		if answers(t, g.behind.At(g.behind.Addr), client.Host.Overlay, 100*time.Millisecond) {
			t.Error("a flow that the client did not open got in")
		}
	})
}

func TestRoutingGivesEachRouteItsMTU(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	gateway, behind := s.addGateway("gateway", "1.11.1", lab.DaemonOptions{})
	client := s.add("client", ours, lab.DaemonOptions{Peers: []*lab.Host{gateway.Host}, Settings: lab.Settings{
		"tun.mtu":           1300,
		"tun.routes":        []map[string]any{{"route": gateway.Host.Overlay.String() + "/32", "mtu": 1400}},
		"tun.unsafe_routes": []map[string]any{{"route": gateway.Host.LAN().String(), "via": gateway.Host.Overlay.String(), "mtu": 900}},
	}})
	for _, c := range []struct {
		to  traffic.Endpoint
		mtu int
	}{{behind.At(behind.Addr), 900}, {gateway.v4(), 1400}} {
		client.reach(gateway, patience)
		capture, err := client.Host.Capture()
		check(t, err)
		converse(t, client.v4(), c.to)
		longest := 0
		for _, d := range capture.Stop() {
			longest = max(longest, len(d.Payload))
		}
		if want := c.mtu + 32; longest != want {
			t.Errorf("the longest datagram to or from %s had %d bytes, want %d", c.to.Addr, longest, want)
		}
	}
}

func TestRoutingFollowsTheSystemTable(t *testing.T) {
	t.Parallel()
	g := newTwoGateways(t)
	client := g.addClient(ours, lab.Settings{"tun.unsafe_routes": nil, "tun.use_system_route_table": true})
	m, first, second := client.Host.Machine, g.gateways[0].Host.Overlay, g.gateways[1].Host.Overlay
	runIn(t, m, "ip route add %s via %s", g.network(), first)
	converse(t, client.v4(), g.behind.At(g.behind.Addr))

	runIn(t, m, "ip route replace %s nexthop via %s weight 1 nexthop via %s weight 3", g.network(), first, second)
	eventually(t, patience, func() error {
		if share := g.share(client); share < 0.63 || share > 0.88 {
			return fmt.Errorf("the gateway of weight 3 in 4 got %.2f of the flows", share)
		}
		return nil
	})

	// The kernel still hands the packets over, but names no gateway.
	runIn(t, m, "ip route replace %s dev %s", g.network(), lab.TUN)
	eventually(t, patience, func() error {
		if answers(t, client.v4(), g.behind.Addr, 20*time.Millisecond) {
			return errors.New("the old route is still followed")
		}
		return nil
	})
}

func TestRoutingWithNoDeviceNeedsNoPrivilegeAndAnswersPings(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	h := s.host("deviceless", lab.NoNAT)
	s.lighthouses, s.relays = []*lab.Host{h}, []*lab.Host{h}
	deviceless := s.start(h, ours, lab.DaemonOptions{Settings: lab.Settings{"tun.disabled": true}, Limits: lab.Limits{DropCaps: lab.CapsExcept()}})
	a, b := s.addBehind(behindRandom, "a", ours), s.addBehind(behindRandom, "b", "1.9.5")
	converse(t, a.v4(), b.v4())
	if links := runIn(t, h.Machine, "ip link"); strings.Contains(links, lab.TUN) || deviceless.status().Host.Device != "" {
		t.Errorf("there is a device:\n%s", links)
	}
}

// The mark's purpose: the host sends everything into the overlay, except the overlay's own datagrams.
func TestRoutingMarksTheDatagramsOfEveryLane(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	b := s.add("b", ours, lab.DaemonOptions{})
	a := s.add("a", ours, lab.DaemonOptions{Peers: []*lab.Host{b.Host}, Settings: lab.Settings{"listen.so_mark": 4242}})
	check(t, a.Host.Sysctl("net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.eth0.rp_filter=0"))
	runIn(t, a.Host.Machine, "ip route add default dev %s table 7", lab.TUN)
	runIn(t, a.Host.Machine, "ip rule add not fwmark 4242 table 7")
	a.reach(b, patience)
	busy := loadBothWays(a, b)
	awaitBusyLanes(a, b)
	for _, l := range busy.finish() {
		l.onceInOrder().losesAtMost(0.001)
	}
	if looped := a.drops("no_route"); looped > 0 {
		t.Errorf("%d datagrams had no mark, and came back through the device", looped)
	}
}

func TestRoutingGivesForwardedTrafficLanesAndOffloads(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	east, eastern := s.addGateway("east", ours, lab.DaemonOptions{})
	west, western := s.addGateway("west", ours, lab.DaemonOptions{Peers: []*lab.Host{east.Host}, Settings: routeBehind(east.Host)})
	check(t, errors.Join(east.Configure(routeBehind(west.Host)), east.Reload()))
	from, to := western.At(western.Addr), eastern.At(eastern.Addr)
	converse(t, from, to)

	tcp := modestTCP
	tcp.Rate = 20e6
	busy := loads{startLoad(t, from, to, tcp, modestUDP), startLoad(t, to, from, tcp, modestUDP)}
	awaitBusyLanes(west, east)
	for _, l := range busy.finish() {
		l.onceInOrder()
	}

	before := [2]linkTotals{linkCounts(t, west.Host.Machine, lab.TUN), linkCounts(t, east.Host.Machine, lab.TUN)}
	r, err := traffic.Bulk(t.Context(), from, to, traffic.BulkOptions{Bytes: 32 << 20, Congestion: "cubic"})
	check(t, errors.Join(err, r.Err()))
	read := linkCounts(t, west.Host.Machine, lab.TUN).Tx.Packets - before[0].Tx.Packets
	written := linkCounts(t, east.Host.Machine, lab.TUN).Rx.Packets - before[1].Rx.Packets
	if segments := uint64(r.Bytes) / 1440; read > segments/2 || written > segments/2 {
		t.Errorf("%d segments took %d reads and %d writes of the devices", segments, read, written)
	}
}
