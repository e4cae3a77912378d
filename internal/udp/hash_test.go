package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/nstest"
)

// VXLAN's source port is made of the hash by which the kernel would also choose a next hop.
func TestAPortPairHasOneRouteOverVXLAN(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	for _, command := range []string{
		"ip link add vx type vxlan id 1 dstport 4789",
		"ip link set vx arp off addrgenmode none up",
		"bridge fdb append 00:00:00:00:00:00 dev vx dst 127.255.255.255 port 4790", // to an address of its own, the kernel would not encapsulate
		"ip address add 192.0.2.1/24 dev vx",
		"ip address add fd00::1/64 dev vx nodad",
	} {
		nstest.Run(t, command)
	}
	sink, err := net.ListenUDP("udp4", &net.UDPAddr{Port: 4790})
	if err != nil {
		t.Fatal(err)
	}
	defer sink.Close()
	var serial uint64
	outerPort := func(p *Ports, r Route, size int) uint16 {
		serial++
		if w := p.NewWriter(); w.Write(r, []GSOBatch{{Data: binary.BigEndian.AppendUint64(make([]byte, size), serial)}}) != 0 {
			t.Fatal(w.Err())
		}
		_ = sink.SetReadDeadline(time.Now().Add(10 * time.Second))
		for b := make([]byte, 2000); ; {
			n, from, err := sink.ReadFromUDPAddrPort(b)
			if err != nil {
				t.Fatal(err)
			} else if n > size && binary.BigEndian.Uint64(b[n-8:]) == serial {
				return from.Port()
			}
		}
	}

	opts := options()
	opts.Host = netip.IPv6Unspecified()
	p, first := listen(t, opts), map[Route]uint16{}
	for slot := range p.Numbers() {
		for _, to := range []string{"192.0.2.2:9", "[fd00::2]:9"} {
			r := Route{Slot: slot, To: netip.MustParseAddrPort(to)}
			first[r] = outerPort(p, r, 1000)
		}
	}
	check := func(when string, p *Ports) {
		for r, want := range first {
			for _, r.DontFragment = range []bool{true, false} {
				if short, long := outerPort(p, r, 200), outerPort(p, r, 1000); short != want || long != want {
					t.Errorf("%s, %+v left from ports %d and %d, want %d", when, r, short, long, want)
				}
			}
		}
	}
	check("at first", p)
	check("after two upgrades", succeed(t, succeed(t, p, opts), opts))
}
