package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// dropFragmentsAndICMP makes a host's edge as unhelpful as a careless firewall.
// The chain runs before the kernel's reassembly.
func dropFragmentsAndICMP(t *testing.T, h *lab.Host) {
	_, err := h.Run(t.Context(), "nft", `table inet careless { chain in { type filter hook prerouting priority -450;
		iifname eth0 ip frag-off & 0x3fff != 0 drop; iifname eth0 exthdr frag exists drop;
		iifname eth0 ip protocol icmp drop; iifname eth0 icmpv6 type packet-too-big drop; }; }`)
	check(t, err)
}

// wantFullSizeTraffic sends TCP, and UDP of the device's MTU and beyond, each way.
func wantFullSizeTraffic(t *testing.T, a, b traffic.Endpoint, mtu int) {
	t.Helper()
	converse(t, a, b)
	udp := traffic.UDPOptions{Flows: 16, Rate: 800, Sizes: []int{mtu - 28, 100, 2 * mtu}}
	busy := loads{startLoad(t, a, b, modestTCP, udp), startLoad(t, b, a, modestTCP, udp)}
	time.Sleep(1500 * time.Millisecond) // lanes open meanwhile
	for _, l := range busy.finish() {
		l.onceInOrder().stallsAtMost(time.Second).losesAtMost(0.01)
	}
}

func TestNarrowPathHangsNothing(t *testing.T) {
	t.Parallel()
	overlay := lab.OverlayNet.Addr().String() + "/24"
	for _, c := range []struct {
		name     string
		lab      lab.Options
		settings lab.Settings
		mtu      int // of the largest inner packets
		fits     int // the most that the path carries of one
	}{
		{"a path of 1400", lab.Options{Path: lab.Path{MaxSize: 1400}}, nil, 1440, 1340},
		{"a path of 600", lab.Options{Path: lab.Path{MaxSize: 600}}, nil, 1440, 540},
		{"IPv6 with a path of 1280", lab.Options{IPv6: true, Path: lab.Path{MaxSize: 1280}}, nil, 1420, 1200},
		{"jumbo hosts on a path of 1500", lab.Options{MTU: 9000, Path: lab.Path{MaxSize: 1500}}, lab.Settings{"tun.mtu": 8800}, 8800, 1440},
		{"a jumbo device on a link of 1500", lab.Options{}, lab.Settings{"tun.mtu": 8800}, 8800, 1440},
		{"jumbo all the way", lab.Options{MTU: 9000}, lab.Settings{"tun.mtu": 8800}, 8800, 0},
		{
			"a route wider than the device and the path",
			lab.Options{Path: lab.Path{MaxSize: 1400}},
			lab.Settings{"tun.mtu": 1300, "tun.routes": []map[string]any{{"route": overlay, "mtu": 1440}}},
			1440, 1340,
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			c.lab.Hosts = 2
			s := newSite(t, c.lab)
			o := lab.DaemonOptions{Peers: s.Hosts, Settings: c.settings}
			for _, h := range s.Hosts {
				dropFragmentsAndICMP(t, h)
			}
			a, b := s.start(s.Hosts[0], ours, o), s.start(s.Hosts[1], ours, o)
			wantFullSizeTraffic(t, a.v4(), b.v4(), c.mtu)
			a.awaitLanes(b)
			if got := a.peer(b).PathMTU; got != c.fits {
				t.Errorf("status gives a path MTU of %d, want %d", got, c.fits)
			}
		})
	}
}

func TestNarrowPathHangsNothingThroughARelay(t *testing.T) {
	t.Parallel()
	// A relay's frame is 32 bytes longer, so even the usual 1500 is too narrow for an MTU of 1440.
	for _, c := range []struct {
		relay string
		path  int
	}{{ours, 1500}, {ours, 1300}, {"1.9.5", 1300}} {
		t.Run(fmt.Sprintf("%s on a path of %d", c.relay, c.path), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{Path: lab.Path{MaxSize: c.path}})
			s.addLighthouse(ours, lab.DaemonOptions{})
			roomy := s.host("relay", lab.NoNAT)
			s.relays = []*lab.Host{roomy}
			s.start(roomy, c.relay, configured(lab.Settings{"listen.read_buffer": 8 << 20}))
			a, b := s.addBehind(behindRandom, "a", ours), s.addBehind(behindRandom, "b", ours)
			for _, h := range s.Hosts {
				dropFragmentsAndICMP(t, h)
			}
			wantFullSizeTraffic(t, a.v4(), b.v4(), 1440)
		})
	}
}

func TestPathThatNarrowsUnderLoadHangsNothing(t *testing.T) {
	t.Parallel()
	for name, direction := range map[string]lab.Direction{"both ways": lab.Both, "one way": lab.Forward} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{Hosts: 2})
			o := lab.DaemonOptions{Peers: s.Hosts}
			a, b := s.start(s.Hosts[0], ours, o), s.start(s.Hosts[1], ours, o)
			a.reach(b, patience)
			busy := loadBothWays(a, b)
			awaitBusyLanes(a, b)
			for path := range s.Options.Paths {
				check(t, s.SetPath(path, direction, lab.Path{MaxSize: 1000}))
			}
			converse(t, a.v4(), b.v4())
			awaitFlow(b, a)
			a.awaitLanes(b)
			for _, l := range busy.finish() {
				l.onceInOrder().stallsAtMost(3 * time.Second)
			}
		})
	}
}
