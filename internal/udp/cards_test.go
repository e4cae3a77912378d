package udp

import (
	"net/netip"
	"testing"

	"laneway/internal/nstest"
)

func TestNoSendSocketServesTwoCards(t *testing.T) {
	nstest.Enter(t)
	first := addLink(t, 1)
	opts := options()
	opts.Host = netip.IPv6Unspecified()
	p := listen(t, opts)
	opened := len(p.sendSockets.open)
	socketOf := func(to string, link int) int {
		w := p.NewWriter()
		if w.Write(Route{Slot: 1, Link: link, To: netip.MustParseAddrPort(to)}, []GSOBatch{{Data: []byte{1}}}) != 0 {
			t.Fatal(w.Err())
		}
		return p.sendSocket(&w.route).fd
	}
	p.SetCards([]int{first})
	usual4, usual6 := socketOf("203.0.113.1:9", 0), socketOf("[fd02::1]:9", 0)
	for range 3 {
		second := addLink(t, 2)
		nstest.Run(t, "ip route add 198.51.100.0/24 dev eth2")
		nstest.Run(t, "ip route add fd01::/64 dev eth2")
		p.SetCards([]int{second, first})
		if socketOf("203.0.113.2:9", 0) != usual4 || socketOf("198.51.100.1:9", first) != usual4 || socketOf("[fd02::1]:9", 0) != usual6 {
			t.Error("a route by the first card changed its socket")
		}
		if by := socketOf("198.51.100.1:9", 0); by == usual4 || by != socketOf("203.0.113.1:9", second) || socketOf("[fd01::1]:9", 0) == usual6 {
			t.Error("the routes by the second card do not have one socket of their own")
		}
		if more := len(p.sendSockets.open) - opened; more != 2 {
			t.Errorf("%d more send sockets, want one for each family", more)
		}
		nstest.Run(t, "ip link delete eth2")
		p.SetCards([]int{first})
	}
}
