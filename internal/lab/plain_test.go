package lab_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/wire"
)

func TestPlainLinksCarryExactlyAndInOrder(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 2, IPv6: ipv6, Plain: true, Path: lab.Path{
			Rate: 100 * lab.Mbit, Delay: time.Millisecond, Jitter: 3 * time.Millisecond, Cross: 20 * lab.Mbit, Loss: 0.001,
		}})
		tcp := must(traffic.Bulk(t.Context(), l.Hosts[0].Bare(), l.Hosts[1].Bare(), traffic.BulkOptions{Streams: 4, Bytes: 1 << 20, Congestion: "cubic"}))
		udp := sendUDP(t, l.Hosts[0], l.Hosts[1], traffic.UDPOptions{Flows: 4, Count: 640, Rate: 10_000, Sizes: []int{1200}, Segment: true})
		if tcp.Err() != nil || udp.Err() != nil || udp.Received == 0 {
			t.Fatalf("TCP: %v; UDP: %v, %+v", tcp.Err(), udp.Err(), udp.FlowCounts)
		}
	})
}

func TestRehashMovesFlowsToWherePathOfSays(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	from, to := l.Hosts[0], l.Hosts[1]
	source, sink, used := listen(t, from.Machine, lab.Port), listen(t, to.Machine, lab.Port), map[int]uint64{}
	for range 40 {
		check(l.Rehash())
		expect(t, "after a rehash", true, source, sink, to.Endpoint())
		used[l.PathOf(from.Endpoint(), to.Endpoint())]++
	}
	for path, c := range must(l.Counters(lab.Forward)) {
		if c.Packets != used[path] || len(used) < 4 {
			t.Fatalf("path %d carried %d datagrams, and PathOf said %v", path, c.Packets, used)
		}
	}
}

func TestNarrowRouterAnswersWithICMP(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 1, IPv6: ipv6, Plain: true})
		from, to := l.Hosts[0], l.Hosts[1]
		check(to.Links[0].SetRouterMTU(1400))
		listener := must(to.Listen(80))
		defer listener.Close()
		conn := must(from.Dial(t.Context(), netip.AddrPortFrom(to.Underlay(), 80)))
		defer conn.Close()
		must(conn.Write(make([]byte, 10_000)))
		var mtu uint32
		for end := time.Now().Add(long); mtu != 1400 && time.Now().Before(end); time.Sleep(time.Millisecond) {
			check(must(conn.SyscallConn()).Control(func(fd uintptr) {
				mtu = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Pmtu
			}))
		}
		if mtu != 1400 {
			t.Fatalf("the sender's path MTU is %d, want 1400", mtu)
		}
	})
}

func TestExpiredTTLNamesThePath(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 4, Plain: true})
	from, to := l.Hosts[0], l.Hosts[1]
	var replies *icmp.PacketConn
	check(from.Do(func() (err error) { replies, err = icmp.ListenPacket("ip4:icmp", "0.0.0.0"); return err }))
	defer replies.Close()
	conn := listen(t, from.Machine, lab.Port)
	check(ipv4.NewConn(conn).SetTTL(2))
	must(conn.WriteToUDPAddrPort([]byte("x"), to.Endpoint()))
	check(replies.SetReadDeadline(time.Now().Add(long)))
	b := make([]byte, 100)
	_, hop, err := replies.ReadFrom(b)
	want := net.IPv4(198, 18, 0, byte(l.PathOf(from.Endpoint(), to.Endpoint())))
	if err != nil || ipv4.ICMPType(b[0]) != ipv4.ICMPTypeTimeExceeded || hop.String() != want.String() {
		t.Fatalf("ICMP type %d from %v, want time exceeded from %v: %v", b[0], hop, want, err)
	}
}

func TestControlCountsNebulaDatagramsThatAreNotData(t *testing.T) {
	bothFamilies(t, func(t *testing.T, ipv6 bool) {
		l := lab.ForTest(t, lab.Options{Hosts: 2, Paths: 1, IPv6: ipv6})
		conn, sink := listen(t, l.Hosts[0].Machine, lab.Port), listen(t, l.Hosts[1].Machine, lab.Port)
		for _, kind := range []wire.Type{wire.TypeData, wire.TypeLaneData, wire.TypeTest, wire.TypeLaneControl} {
			must(conn.WriteToUDPAddrPort(append(wire.Header{Type: kind}.Append(nil), make([]byte, 84)...), l.Hosts[1].Endpoint()))
			must(sink.Read(make([]byte, 100)))
		}
		expect(t, "a datagram with no such header", true, conn, sink, l.Hosts[1].Endpoint())
		if c := must(l.Counters(lab.Forward))[0]; c.Control != c.Bytes*2/5 {
			t.Fatalf("%+v, want two of five datagrams as control", c)
		}
	})
}
