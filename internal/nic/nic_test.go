package nic

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

func TestInterfaces(t *testing.T) {
	nstest.Enter(t)
	for _, command := range []string{
		"ip link add eth0 up type veth peer name far0", "ip link add eth1 up type veth peer name far1",
		"ip link add eth2 up type veth peer name far2", "ip link add docker0 up type bridge",
		"ip tuntap add tun0 mode tun", "ip tuntap add lw0 mode tun",
		"ip link set far0 up", "ip link set far1 up master docker0",
		"ip link add br0 type bridge", "ip link add card0 link eth2 master br0 type macvlan",
		"ip address add 10.0.0.1/24 dev eth0", "ip address add fd00::1/64 dev eth0 nodad",
		"ip address add 10.1.0.1/24 dev eth1", "ip address add fd01::1/64 dev eth1 nodad",
		"ip address add 10.2.0.1/24 dev eth2", "ip address add 172.17.0.1/16 dev docker0", "ip address add 10.50.0.1/24 dev tun0",
	} {
		nstest.Run(t, command)
	}
	interfaces, err := List("lw0")
	if err != nil {
		t.Fatal(err)
	}
	byName := map[string]uplink.Interface{}
	for _, ifc := range interfaces {
		byName[ifc.Name] = ifc
	}
	for name, want := range map[string]uplink.Kind{
		"lo": uplink.Loopback, "eth0": uplink.Wired, "far1": uplink.Virtual, "docker0": uplink.Virtual, "tun0": uplink.Virtual, "lw0": uplink.Overlay,
	} {
		if got := byName[name]; got.Kind != want || got.Index == 0 {
			t.Errorf("%s is %+v, want kind %d", name, got, want)
		}
	}
	carriers := uplink.Carriers(interfaces)
	for name, want := range map[string]bool{"eth0": true, "card0": true, "tun0": true, "far0": false, "far1": false, "lo": false, "lw0": false} {
		if slices.Contains(carriers, byName[name].Index) != want {
			t.Errorf("%s is %+v, want carrier of tunnels: %t", name, byName[name], want)
		}
	}
	eth1 := byName["eth1"]
	if !eth1.Carrier || byName["eth2"].Carrier || len(eth1.Addrs) != 2 {
		t.Fatalf("eth1 is %+v and eth2 %+v, want two addresses on the first and no carrier on the second", eth1, byName["eth2"])
	}
}

// Each case adds to a host whose eth0 has the default routes. It expects the links that lead to a peer, with their costs.
func TestWhatTheRoutingTableAllows(t *testing.T) {
	const second, ownTable = "route append default via GW1 ", "route add default via GW1 table 7; "
	for name, c := range map[string]struct{ commands, want string }{
		"no route":                       {"", "eth0 0"},
		"an equal metric":                {second + "metric 100", "eth0 0, eth1 0"},
		"next hops":                      {"route add default metric 1 nexthop via GW0 nexthop via GW1", "eth0 0, eth1 0"},
		"next hops on one link":          {"route add default metric 1 nexthop via GW0 nexthop via GW0a", "any 0"},
		"a worse metric":                 {second + "metric 20000", "eth0 0, eth1 21"},
		"a source rule":                  {ownTable + "rule add from SRC1 table 7", "eth0 0, eth1 0"},
		"a source rule and a metric":     {ownTable + "rule add from SRC1 table 7; " + second + "metric 200", "eth0 0, eth1 21"},
		"only a source rule":             {ownTable + "rule add from SRC1 table 7; route delete default", "eth1 0"},
		"a source rule that refuses":     {second + "metric 100; rule add from SRC1 prohibit", "eth0 0"},
		"a longer prefix":                {"route add PEER via GW1 metric 500", "eth1 0"},
		"a longer prefix, a source rule": {ownTable + "rule add from SRC1 table 7; route add PEER via GW0", "eth0 0"},
		"a route that refuses":           {ownTable + "rule add from SRC1 table 7; route add unreachable PEER", ""},
		"a black hole":                   {"route add blackhole PEER", ""},
		"a rule for the mark":            {ownTable + "rule add fwmark 5 table 7", "eth1 0"},
		"a rule for the ports":           {ownTable + "rule add ipproto udp sport 4242 dport 4243 table 7", "eth1 0"},
		"a rule for TCP":                 {ownTable + "rule add ipproto tcp table 7", "eth0 0"},
	} {
		for family, words := range map[string]*strings.Replacer{
			"-4": strings.NewReplacer("GW0a", "10.0.0.253", "GW0", "10.0.0.254", "GW1", "10.1.0.254", "SRC1", "10.1.0.1", "PEER", "203.0.113.1"),
			"-6": strings.NewReplacer("GW0a", "fd00::fd", "GW0", "fd00::fe", "GW1", "fd01::fe", "SRC1", "fd01::1", "PEER", "2001:db8::1"),
		} {
			t.Run(name+family, func(t *testing.T) {
				nstest.Enter(t)
				for i := range 2 {
					for _, command := range []string{
						"ip link add eth%[1]d up type veth peer name far%[1]d", "ip link set far%[1]d up",
						"ip address add 10.%[1]d.0.1/24 dev eth%[1]d", "ip address add fd0%[1]d::1/64 dev eth%[1]d nodad",
					} {
						nstest.Run(t, fmt.Sprintf(command, i))
					}
				}
				for command := range strings.SplitSeq(strings.TrimSuffix("route add default via GW0 metric 100; "+c.commands, "; "), "; ") {
					nstest.Run(t, "ip "+family+" "+words.Replace(command))
				}
				links := lookAs(t, "::", config.Links{})
				var got []string
				for _, r := range links.Routes(netip.AddrPortFrom(netip.MustParseAddr(words.Replace("PEER")), 4243)) {
					name := "any"
					if i := slices.IndexFunc(links.Links(), func(l uplink.Link) bool { return l.Index == r.Link }); i >= 0 {
						name = links.Links()[i].Name
					}
					got = append(got, fmt.Sprint(name, " ", links.Cost(r)))
				}
				if slices.Sort(got); strings.Join(got, ", ") != c.want {
					t.Errorf("the ways are %q, want %q", got, c.want)
				}
			})
		}
	}
}

func testRouter(t *testing.T) Router {
	router, err := OpenRouter()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = router.Close() })
	router.Mark, router.Port = 5, 4242
	return router
}

// addRunningLink adds eth0, and returns once the kernel has announced its carrier.
// A kernel thread does that some time after the command has returned.
func addRunningLink(t *testing.T, index int) {
	events, err := nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK)
	if err != nil {
		t.Fatal(err)
	}
	defer events.Close()
	defer time.AfterFunc(time.Minute, events.Close).Stop()
	nstest.Run(t, fmt.Sprintf("ip link add eth0 index %d up type veth peer name far0", index))
	nstest.Run(t, "ip link set far0 up")
	for {
		batch, _, err := events.Receive()
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range batch {
			if link, err := netlink.LinkDeserialize(nil, m.Data); err == nil && link.Attrs().Index == index && link.Attrs().OperState == netlink.OperUp {
				return
			}
		}
	}
}

func TestContainersPromptNoLook(t *testing.T) {
	nstest.Enter(t)
	const eth0 = 7
	addRunningLink(t, eth0)
	for _, c := range []struct {
		commands string
		want     bool
	}{
		{"link add veth0 up type veth peer name guest0; link set guest0 up; address add fe80::7/64 dev veth0 nodad; link delete veth0", false},
		{"link set eth0 down", true},
		{"rule add prohibit", true},
		{"-6 route add blackhole default", true},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		looks := 0
		Watch(ctx, MinSettle, func(link int) bool { return link == eth0 }, neverStale, func() {
			if looks++; looks > 1 {
				cancel()
				return
			}
			for command := range strings.SplitSeq(c.commands, "; ") {
				nstest.Run(t, "ip "+command)
			}
			if time.AfterFunc(time.Minute, cancel); !c.want {
				time.AfterFunc(2*maxRest, cancel)
			}
		})
		if cancel(); looks > 1 != c.want {
			t.Errorf("%q: %d looks", c.commands, looks)
		}
	}
}

func FuzzParseRoute(f *testing.F) {
	header := make([]byte, unix.SizeofNlMsghdr+unix.SizeofRtMsg)
	binary.NativeEndian.PutUint16(header[4:], unix.RTM_NEWROUTE)
	f.Add(append(header, nl.NewRtAttr(unix.RTA_MULTIPATH, make([]byte, 2*unix.SizeofRtNexthop)).Serialize()...))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if route, err := parseRoute(reply); err != nil && route.Links != nil {
			t.Errorf("a reply that is refused gave the route %+v", route)
		}
	})
}
