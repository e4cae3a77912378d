package udp

import (
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"

	"laneway/internal/nstest"
)

// addLink makes a wire to nowhere with a default route for each family, and returns its index.
func addLink(t *testing.T, n int) int {
	for _, command := range []string{
		"ip link add eth%[1]d arp off type veth peer name far%[1]d",
		"ip link set far%[1]d up",
		"ip link set eth%[1]d addrgenmode none up",
		"ip address add 192.0.2.%[1]d/32 dev eth%[1]d",
		"ip address add fd00::%[1]d/128 dev eth%[1]d nodad",
		"ip route add default dev eth%[1]d metric %[1]d",
		"ip -6 route add default dev eth%[1]d metric %[1]d",
	} {
		nstest.Run(t, fmt.Sprintf(command, n))
	}
	link, err := net.InterfaceByName(fmt.Sprint("eth", n))
	if err != nil {
		t.Fatal(err)
	}
	return link.Index
}

func TestRouteLeavesByItsLink(t *testing.T) {
	nstest.Enter(t)
	addLink(t, 1) // which the metrics prefer
	opts := options()
	opts.Host = netip.IPv6Unspecified()
	p := listen(t, opts)
	const size = 1000
	opened := len(p.outlets.open)
	for redial := range 3 {
		index := addLink(t, 2)
		for i, pair := range [][2]string{{"192.0.2.2", "198.51.100.1:9"}, {"fd00::2", "[fd01::1]:9"}} {
			r := Route{Slot: 1, Local: netip.MustParseAddr(pair[0]), Link: index, To: netip.MustParseAddrPort(pair[1])}
			if w := p.NewWriter(); w.Write(r, []Train{{Data: make([]byte, size)}}) != 0 {
				t.Fatal(w.Err())
			}
			if link, err := netlink.LinkByIndex(index); err != nil || int(link.Attrs().Statistics.TxBytes/size) != i+1 {
				t.Fatalf("the datagram from %s did not leave by eth2 (%v)", r.Local, err)
			}
			if out := p.outlet(&r); !out.connected || r.Local.Is6() && out.link.Load() != int32(index) {
				t.Errorf("the outlet for %s is not connected, or not bound to eth2", r.Local)
			}
		}
		if len(p.outlets.open) != opened+1 {
			t.Errorf("%d more outlets after %d redials, want one for the link", len(p.outlets.open)-opened, redial)
		}
		nstest.Run(t, "ip link delete eth2")
	}
}
