package packet_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"unsafe"

	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

var (
	a4, b4 = netip.MustParseAddrPort("10.0.0.1:1111"), netip.MustParseAddrPort("10.0.0.2:80")
	a6, b6 = netip.MustParseAddrPort("[fd00::1]:1111"), netip.MustParseAddrPort("[fd00::2]:80")

	udp4 = packettest.UDP(a4, b4, make([]byte, 40))
	udp6 = packettest.UDP(a6, b6, make([]byte, 40))
	tcp4 = packettest.TCP(a4, b4, packettest.Segment{Flags: packet.SYN})
	tcp6 = packettest.TCP(a6, b6, packettest.Segment{Flags: packet.SYN})
)

func parse(t testing.TB, b []byte) *packet.Info {
	t.Helper()
	info := new(packet.Info)
	if err := packet.Parse(b, info); err != nil {
		t.Fatalf("Parse(% x): %v", b, err)
	}
	return info
}

type parsed struct {
	proto        uint8
	l4           int
	ports        bool // the flow has the ports 1111 and 80
	filterPorts  bool // only the firewall sees them
	echoID       uint16
	fragID       uint32
	first, later bool
	query        bool
}

var parseCases = []struct {
	name string
	b    []byte
	want parsed
}{
	{"tcp", tcp4, parsed{proto: 6, l4: 20, ports: true}},
	{"udp", udp4, parsed{proto: 17, l4: 20, ports: true}},
	{"options", packettest.WithOptions(udp4, 40), parsed{proto: 17, l4: 60, ports: true}},
	{"only the ports", tcp4[:24], parsed{proto: 6, l4: 20, ports: true}},
	{"longer than its length field", slices.Concat(tcp4, make([]byte, 65495)), parsed{proto: 6, l4: 20, ports: true}},
	{"ping", packettest.Ping(a4.Addr(), b4.Addr(), 7, 1, nil), parsed{proto: 1, l4: 20, echoID: 7, query: true}},
	{"any icmp type has an id", packettest.ICMP(a4.Addr(), b4.Addr(), 13, 7, 1, nil), parsed{proto: 1, l4: 20, echoID: 7, query: true}},
	{"pong", packettest.Pong(a4.Addr(), b4.Addr(), 7, 1, nil), parsed{proto: 1, l4: 20, echoID: 7}},
	{"sctp", packettest.IP(a4.Addr(), b4.Addr(), 132, udp4[20:]), parsed{proto: 132, l4: 20, filterPorts: true}},
	{"first fragment", packettest.Fragments(udp4, 9, 16)[0], parsed{proto: 17, l4: 20, ports: true, fragID: 9, first: true}},
	{"middle fragment", packettest.Fragments(udp4, 9, 16)[1], parsed{proto: 17, l4: 20, fragID: 9, later: true}},
	{"empty last fragment", packettest.Fragments(udp4, 9, 16)[2][:20], parsed{proto: 17, l4: 20, fragID: 9, later: true}},

	{"v6 tcp", tcp6, parsed{proto: 6, l4: 40, ports: true}},
	{"v6 ping", packettest.Ping(a6.Addr(), b6.Addr(), 7, 1, nil), parsed{proto: 58, l4: 40, echoID: 7, query: true}},
	{"v6 pong", packettest.Pong(a6.Addr(), b6.Addr(), 7, 1, nil), parsed{proto: 58, l4: 40, echoID: 7}},
	{"v6 non-echo has no id", packettest.ICMP(a6.Addr(), b6.Addr(), 135, 7, 1, nil), parsed{proto: 58, l4: 40}},
	{"v6 echo type is not read from the code", packettest.IP(a6.Addr(), b6.Addr(), 58, []byte{1, 128, 0, 0, 0, 7}), parsed{proto: 58, l4: 40}},
	{"v6 ping behind a header", packettest.WithExtension(packettest.Ping(a6.Addr(), b6.Addr(), 7, 1, nil), 60, 8), parsed{proto: 58, l4: 48, echoID: 7, query: true}},
	{"v6 hop-by-hop and routing", packettest.WithExtension(packettest.WithExtension(udp6, 43, 24), 0, 8), parsed{proto: 17, l4: 72, ports: true}},
	{"v6 authentication header", packettest.WithExtension(tcp6, 51, 24), parsed{proto: 6, l4: 64, ports: true}},
	{"v6 length byte 255", packettest.WithExtension(tcp6, 60, 2048), parsed{proto: 6, l4: 2088, ports: true}},
	{"v6 authentication length byte 254", packettest.WithExtension(tcp6, 51, 1024), parsed{proto: 6, l4: 1064, ports: true}},
	{"v6 sctp shaped like an extension", packettest.WithExtension(tcp6, 132, 8), parsed{proto: 132, l4: 40}},
	{"v6 gre shaped like an extension", packettest.WithExtension(udp6, 47, 8), parsed{proto: 47, l4: 40}},
	{"v6 mobility shaped like an extension", packettest.WithExtension(udp6, 135, 8), parsed{proto: 135, l4: 40}},
	{"v6 no next header", packettest.IP(a6.Addr(), b6.Addr(), 59, nil), parsed{proto: 59, l4: 40}},
	{"v6 first fragment", packettest.Fragments(udp6, 1<<20, 16)[0], parsed{proto: 17, l4: 48, ports: true, fragID: 1 << 20, first: true}},
	{"v6 later fragment", packettest.Fragments(udp6, 1<<20, 16)[2], parsed{proto: 17, l4: 48, fragID: 1 << 20, later: true}},
	{"v6 atomic fragment is whole", packettest.Fragments(udp6, 5, 800)[0], parsed{proto: 17, l4: 48, ports: true}},
}

func TestParse(t *testing.T) {
	for _, c := range parseCases {
		t.Run(c.name, func(t *testing.T) {
			src, dst, w := a4, b4, c.want
			if c.b[0]>>4 == 6 {
				src, dst = a6, b6
			}
			want := packet.Info{
				Flow: packet.Flow{Src: src.Addr().As16(), Dst: dst.Addr().As16(), Proto: w.proto, V6: src.Addr().Is6()},
				L4:   w.l4, FragID: w.fragID, FirstFragment: w.first, LaterFragment: w.later, EchoID: w.echoID, Query: w.query,
			}
			if w.ports {
				want.SrcPort, want.DstPort = src.Port(), dst.Port()
			}
			if w.ports && w.proto == packet.TCP && len(c.b) > w.l4+13 {
				want.TCPFlags = c.b[w.l4+13]
			}
			if w.ports || w.filterPorts {
				want.FilterSrcPort, want.FilterDstPort = src.Port(), dst.Port()
			}
			// An Info is reused from packet to packet.
			got := parse(t, packettest.Fragments(udp6, 77, 16)[0])
			if err := packet.Parse(c.b, got); err != nil || *got != want {
				t.Fatalf("got  %+v, %v\nwant %+v", *got, err, want)
			}
			if got.SrcAddr() != src.Addr() || got.DstAddr() != dst.Addr() {
				t.Errorf("addresses %v > %v", got.SrcAddr(), got.DstAddr())
			}
		})
	}
}

func TestParseRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		b    []byte
		want error
	}{
		"empty":               {nil, packet.ErrShortHeader},
		"version 5":           {slices.Concat([]byte{0x55}, udp4[1:]), packet.ErrVersion},
		"header length 16":    {slices.Concat([]byte{0x44}, udp4[1:]), packet.ErrHeaderLength},
		"cut header":          {udp4[:19], packet.ErrShortHeader},
		"cut options":         {packettest.WithOptions(udp4, 40)[:59], packet.ErrShortHeader},
		"cut ports":           {udp4[:23], packet.ErrShortPayload},
		"cut icmp id":         {packettest.Ping(a4.Addr(), b4.Addr(), 1, 1, nil)[:25], packet.ErrShortPayload},
		"v6 cut header":       {udp6[:39], packet.ErrShortHeader},
		"v6 cut ports":        {udp6[:43], packet.ErrShortPayload},
		"v6 cut icmp":         {packettest.ICMP(a6.Addr(), b6.Addr(), 1, 0, 0, nil)[:43], packet.ErrShortPayload},
		"v6 cut echo id":      {packettest.Ping(a6.Addr(), b6.Addr(), 1, 1, nil)[:45], packet.ErrShortPayload},
		"v6 cut extension":    {packettest.WithExtension(udp6, 60, 64)[:103], packet.ErrShortHeader},
		"v6 cut fragment hdr": {packettest.Fragments(udp6, 1, 16)[1][:47], packet.ErrShortHeader},
	} {
		if err := packet.Parse(c.b, new(packet.Info)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestMappedAddressStaysIPv6(t *testing.T) {
	mapped := netip.AddrFrom16(a4.Addr().As16())
	info := parse(t, packettest.Ping(mapped, mapped, 1, 1, nil))
	if got := info.SrcAddr(); got != mapped || got == a4.Addr() {
		t.Errorf("source is %v", got)
	}
}

func TestFlowHasNoPadding(t *testing.T) {
	if size := unsafe.Sizeof(packet.Flow{}); size != 16+16+2+2+1+1 {
		t.Errorf("size is %d", size)
	}
}

func TestNothingAllocates(t *testing.T) {
	dst := make([]byte, 0, 4096)
	var info packet.Info
	allocs := testing.AllocsPerRun(10, func() {
		for _, c := range parseCases {
			_ = packet.Parse(c.b, &info)
			packet.AppendReject(dst, c.b, &info)
			packet.AppendEchoReply(dst, c.b, &info)
			packet.Sum(c.b, packet.PseudoSum(&info.Flow, len(c.b)))
		}
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

// FuzzParse also answers whatever parses, since the replies trust Parse's bounds.
func FuzzParse(f *testing.F) {
	for _, c := range parseCases {
		f.Add(c.b[:min(len(c.b), 2200)])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var info packet.Info
		if packet.Parse(b, &info) != nil {
			return
		}
		if info.L4 > len(b) || info.FirstFragment && info.LaterFragment {
			t.Fatalf("%d bytes gave %+v", len(b), info)
		}
		packet.ParseSegment(b[info.L4:]) // must not panic
		reject := packet.AppendReject(nil, b, &info)
		if len(reject) > packet.MaxRejectLen {
			t.Fatalf("reject of %d bytes", len(reject))
		}
		for _, reply := range [][]byte{reject, packet.AppendEchoReply(nil, b, &info)} {
			if reply == nil {
				continue
			}
			if back := parse(t, reply); !packettest.Valid(reply) || back.SrcAddr() != info.DstAddr() || back.DstAddr() != info.SrcAddr() {
				t.Fatalf("bad reply % x", reply)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for name, p := range map[string][]byte{"v4": tcp4, "v6": tcp6} {
		b.Run(name, func(b *testing.B) {
			var info packet.Info
			for b.Loop() {
				_ = packet.Parse(p, &info)
			}
		})
	}
}
