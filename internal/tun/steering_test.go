package tun

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"laneway/internal/nstest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

type delivery struct {
	packet.Info
	queue int
	data  []byte
}

// drain empties the queues. With one sender, a packet is on its ring by the time
// its send returns. The kernel's own multicast reports are left out.
func drain(t testing.TB, d *Device) (out []delivery) {
	t.Helper()
	buf := make([]byte, MaxRead)
	for i, q := range d.Queues() {
		for {
			n, err := q.Read(buf)
			if err != nil {
				t.Fatal(err)
			} else if n == 0 {
				break
			}
			got := delivery{queue: i, data: slices.Clone(buf[HeaderLen:n])}
			if packet.Parse(got.data, &got.Info) != nil || !got.DstAddr().IsMulticast() {
				out = append(out, got)
			}
		}
	}
	return out
}

// injector returns a function that transmits any bytes on the device, and says
// which queue they came out of.
func injector(t *testing.T, d *Device) func([]byte) int {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	return func(p []byte) int {
		t.Helper()
		if err := unix.Sendto(fd, p, 0, &unix.SockaddrLinklayer{Ifindex: d.link.Attrs().Index}); err != nil {
			t.Fatal(err)
		}
		got := drain(t, d)
		if len(got) != 1 {
			t.Fatalf("%x came out as %d packets", p, len(got))
		}
		return got[0].queue
	}
}

func randomAddr(random *rand.Rand, ipv6 bool) netip.Addr {
	var b [16]byte
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	b[0] &= 0x7f // not multicast
	if ipv6 {
		return netip.AddrFrom16(b)
	}
	return netip.AddrFrom4([4]byte(b[:]))
}

// randomDatagram returns a whole packet or its fragments, with any mix of
// options and extension headers before and after the fragment header.
func randomDatagram(random *rand.Rand) [][]byte {
	ipv6 := random.IntN(2) == 0
	proto := []uint8{packet.TCP, packet.UDP, packet.ICMP, packet.ICMPv6, 50, 132}[random.IntN(6)]
	payload := slices.Concat(binary.BigEndian.AppendUint32(nil, random.Uint32()), make([]byte, 600))
	p := packettest.IP(randomAddr(random, ipv6), randomAddr(random, ipv6), proto, payload)
	extend := func(p []byte) []byte {
		for n := random.IntN(maxExtensions / 2); ipv6 && n > 0; n-- {
			p = packettest.WithExtension(p, []uint8{0, 43, 51, 60}[random.IntN(4)], 8+8*random.IntN(3))
		}
		return p
	}
	if p = extend(p); !ipv6 {
		p = packettest.WithOptions(p, 4*random.IntN(11))
	}
	if random.IntN(2) == 0 {
		return [][]byte{p}
	}
	fragments := packettest.Fragments(p, random.Uint32(), []int{200, 2000}[random.IntN(2)])
	for i := range fragments {
		fragments[i] = extend(fragments[i])
	}
	return fragments
}

func flowOf(t *testing.T, p []byte) *packet.Flow {
	t.Helper()
	var info packet.Info
	if err := packet.Parse(p, &info); err != nil {
		t.Fatalf("%x: %v", p, err)
	}
	return &info.Flow
}

func TestKernelAgreesWithQueueOf(t *testing.T) {
	nstest.Enter(t)
	d := open(t, options())
	inject, random := injector(t, d), rand.New(rand.NewPCG(1, 2))
	used := make(map[int]bool)
	for range 1000 {
		datagram := randomDatagram(random)
		if orphan := datagram[len(datagram)-1]; inject(orphan) != d.QueueOf(flowOf(t, orphan)) {
			t.Fatalf("without its first fragment, %x is not on its own flow's queue", orphan)
		}
		want := d.QueueOf(flowOf(t, datagram[0]))
		used[want] = true
		for i, p := range datagram {
			if got := inject(p); got != want {
				t.Fatalf("part %d is on queue %d, want %d: %x", i, got, want, p)
			}
		}
		inject(datagram[0][:1+random.IntN(100)]) // cut short, it still comes out somewhere
	}
	if len(used) != len(d.Queues()) {
		t.Errorf("only queues %v were used", used)
	}
}

func TestInterleavedFragmentsFollowTheirOwnDatagram(t *testing.T) {
	nstest.Enter(t)
	d := open(t, options())
	inject := injector(t, d)
	var datagrams [][][]byte
	for id := range uint16(50) {
		for _, ends := range [][2]netip.Addr{{local4, peer4}, {peer4, local4}, {local6, peer6}, {local6, peer6.Next()}} {
			p := packettest.UDP(netip.AddrPortFrom(ends[0], 1000+id), netip.AddrPortFrom(ends[1], 53), make([]byte, 40))
			datagrams = append(datagrams, packettest.Fragments(p, uint32(id), 16))
		}
		p := packettest.Ping(local4, peer4, 1, 1, make([]byte, 40))
		datagrams = append(datagrams, packettest.Fragments(p, uint32(id), 16))
	}
	for part := range 3 {
		for _, datagram := range datagrams {
			if got, want := inject(datagram[part]), d.QueueOf(flowOf(t, datagram[0])); got != want {
				t.Fatalf("part %d is on queue %d, want %d: %x", part, got, want, datagram[part])
			}
		}
	}
}

// Real sockets send datagrams of which every fourth is fragmented, while the
// flow's replies are written to each queue in turn.
func TestMixedUDPStaysOnOneQueueInOrder(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T){
		"root":             func(*testing.T) {},
		"two capabilities": func(t *testing.T) { nstest.Unprivileged(t, unix.CAP_NET_ADMIN, unix.CAP_BPF) },
		"no eBPF":          withoutBPF,
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			prepare(t)
			d := open(t, options())
			for port := uint16(5000); port < 5008; port++ {
				checkMixedFlow(t, d, netip.AddrPortFrom(local4, port), netip.AddrPortFrom(peer4, 53))
				checkMixedFlow(t, d, netip.AddrPortFrom(local6, port), netip.AddrPortFrom(peer6, 53))
			}
		})
	}
}

func checkMixedFlow(t *testing.T, d *Device, from, to netip.AddrPort) {
	const datagrams = 100
	conn := listenUDP(t, from)
	reply := [][]byte{make([]byte, HeaderLen), packettest.UDP(to, from, nil)}
	var want []byte // the last byte of each packet
	for i := range byte(datagrams) {
		size, packets := 100, 1
		if i%4 == 3 {
			size, packets = 3000, 3
		}
		if _, err := conn.WriteToUDPAddrPort(slices.Repeat([]byte{i}, size), to); err != nil {
			t.Fatal(err)
		}
		want = append(want, slices.Repeat([]byte{i}, packets)...)
		if err := d.Queues()[int(i)%len(d.Queues())].Write(reply); err != nil {
			t.Fatal(err)
		}
	}
	var got []byte
	for _, p := range drain(t, d) {
		if p.queue == d.QueueOf(flowOf(t, reply[1])) && p.Proto == packet.UDP {
			got = append(got, p.data[len(p.data)-1])
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%v: its queue holds %v", from, got)
	}
}

func TestQueueOfIsSymmetric(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, queues := rapid.Make[packet.Flow]().Draw(t, "flow"), rapid.IntRange(1, MaxQueues).Draw(t, "queues")
		f.Proto = rapid.SampledFrom([]uint8{packet.TCP, packet.UDP, packet.ICMP}).Draw(t, "proto")
		reverse := f.Reverse()
		if q := queueOf(&f, queues); q != queueOf(&reverse, queues) || q >= queues {
			t.Fatalf("queue %d, reverse %d", q, queueOf(&reverse, queues))
		}
	})
}

func TestRunsOfPortsSpreadEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		for _, server := range []uint16{445, 65000} { // below and above the clients' ports
			for _, step := range []uint16{1, 2} {
				f := packet.Flow{
					Src: randomAddr(random, false).As16(), Dst: randomAddr(random, false).As16(),
					SrcPort: uint16(32768 + random.IntN(20000)), DstPort: server, Proto: packet.TCP,
				}
				var load [16]int
				var wide [32]int
				for i := range 64 {
					if f.SrcPort += step; i < 8 {
						wide[queueOf(&f, len(wide))]++
					}
					load[queueOf(&f, len(load))]++
				}
				if slices.Max(wide[:]) > 1 || slices.Min(load[:]) < 2 || slices.Max(load[:]) > 6 {
					t.Fatalf("ports %d apart: 8 flows lie as %v, 64 as %v", step, wide, load)
				}
			}
		}
	}
}

func TestAddressesSpreadEvenly(t *testing.T) {
	for _, ends := range [][2]netip.Addr{{local4, peer4}, {local6, peer6}} {
		var load [16]int
		for range 16000 {
			ends[1] = ends[1].Next()
			f := packet.Flow{Src: ends[0].As16(), Dst: ends[1].As16(), Proto: packet.ICMP, V6: ends[0].Is6()}
			load[queueOf(&f, len(load))]++
		}
		if slices.Min(load[:]) < 850 || slices.Max(load[:]) > 1150 {
			t.Errorf("consecutive hosts lie as %v", load)
		}
	}
}
