package udp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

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
	link, err := netlink.LinkByName(fmt.Sprint("eth", n))
	if err != nil {
		t.Fatal(err)
	}
	return link.Attrs().Index
}

func TestRouteLeavesByItsLink(t *testing.T) {
	nstest.Enter(t)
	addLink(t, 1) // which the metrics prefer
	opts := options()
	opts.Host = netip.IPv6Unspecified()
	p := listen(t, opts)
	const size = 1000
	opened := len(p.sendSockets.open)
	for redial := range 3 {
		index := addLink(t, 2)
		for i, pair := range [][2]string{{"192.0.2.2", "198.51.100.1:9"}, {"fd00::2", "[fd01::1]:9"}} {
			r := Route{Slot: 1, Local: netip.MustParseAddr(pair[0]), Link: index, To: netip.MustParseAddrPort(pair[1])}
			if w := p.NewWriter(); w.Write(r, []GSOBatch{{Data: make([]byte, size)}}) != 0 {
				t.Fatal(w.Err())
			}
			if link, err := netlink.LinkByIndex(index); err != nil || int(link.Attrs().Statistics.TxBytes/size) != i+1 {
				t.Fatalf("the datagram from %s did not leave by eth2 (%v)", r.Local, err)
			}
			if out := p.sendSocket(&r); !out.connected || r.Local.Is6() && out.link.Load() != int32(index) {
				t.Errorf("the send socket for %s is not connected, or not bound to eth2", r.Local)
			}
		}
		if len(p.sendSockets.open) != opened+1 {
			t.Errorf("%d more send sockets after %d redials, want one for the link", len(p.sendSockets.open)-opened, redial)
		}
		nstest.Run(t, "ip link delete eth2")
	}
}

// labelSeen sends a datagram on a route, and returns the flow label that a socket of IPV6_FLOWINFO sees.
func labelSeen(t *testing.T, p *Ports, r Route, sink *net.UDPConn) uint32 {
	t.Helper()
	if w := p.NewWriter(); w.Write(r, []GSOBatch{{Data: make([]byte, 200), Segment: 100}}) != 0 {
		t.Fatal(w.Err())
	}
	var labels [2]uint32
	for i := range labels {
		control := make([]byte, unix.CmsgSpace(4))
		if _, _, _, _, err := sink.ReadMsgUDP(make([]byte, 100), control); err != nil {
			t.Fatal(err)
		}
		labels[i] = binary.BigEndian.Uint32(control[unix.CmsgLen(0):])
	}
	if labels[0] != labels[1] {
		t.Errorf("one send had the labels %x", labels)
	}
	return labels[0]
}

func TestAPortPairHasOneFlowLabel(t *testing.T) {
	nstest.Enter(t)
	sink, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		t.Fatal(err)
	}
	defer sink.Close()
	set := func(option int, value []byte) {
		raw, err := sink.SyscallConn()
		if err == nil {
			err = cmp.Or(raw.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_IPV6, option, string(value)) }), err)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	set(ipv6FlowInfo, binary.NativeEndian.AppendUint32(nil, 1))
	opts, to := options(), sink.LocalAddr().(*net.UDPAddr).AddrPort()
	opts.Host, opts.Port, opts.PoolSeed = netip.IPv6Unspecified(), 4242, []byte("host")
	labels := map[uint32]int{}
	for range 2 { // as two processes
		p := listen(t, opts)
		for slot := range p.Numbers() {
			labels[labelSeen(t, p, Route{Slot: slot, To: to}, sink)]++
			labels[labelSeen(t, p, Route{Slot: slot, To: to, DontFragment: true}, sink)]++
		}
		_ = p.Close()
	}
	if len(labels) != 1+opts.PoolSize || labels[0] > 0 {
		t.Errorf("%d port pairs had the labels %x", 1+opts.PoolSize, labels)
	}

	// An exclusive lease, such as 'ping -F' takes, has the kernel refuse ours. This is a struct in6_flowlabel_req.
	const flowLabelManager, exclusive, create = 32, 1, 1
	lease := binary.NativeEndian.AppendUint16(append(loopback6.AsSlice(), 0, 0, 0, 7, 0, exclusive), create)
	set(flowLabelManager, append(lease, make([]byte, 8)...))
	if label := labelSeen(t, listen(t, opts), Route{To: to}, sink); labels[label] > 0 {
		t.Errorf("the kernel took the label %x beside an exclusive lease, so the fallback is untested", label)
	}
}
