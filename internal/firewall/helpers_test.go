package firewall

import (
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/pki/pkitest"
)

var (
	ca, otherCA = pkitest.NewCA("main"), pkitest.NewCA("other")
	bothCAs     = []cert.Certificate{ca.Cert, otherCA.Cert}

	ownNetworks = []string{"10.0.0.1/24", "fd00::1/64"}
	plainHost   = ca.Peer(pkitest.Host{Name: "me", Networks: ownNetworks}).Cert
	gatewayHost = ca.Peer(pkitest.Host{Name: "me", Networks: ownNetworks, UnsafeNetworks: []string{"172.16.0.0/16"}}).Cert

	webHost = pkitest.Host{
		Name: "web", Groups: []string{"prod", "web"},
		Networks: []string{"10.0.0.2/24", "10.7.0.2/24", "fd00::2/64"}, UnsafeNetworks: []string{"192.168.0.0/16"},
	}
	web = PeerOf(ca.Peer(webHost))
	// twin is a second gateway to the network behind web.
	twin = PeerOf(ca.Peer(pkitest.Host{Name: "twin", Networks: []string{"10.0.0.3/24"}, UnsafeNetworks: []string{"192.168.0.0/16"}}))
)

const anyRule = "{proto: any, port: any, host: any}"

// settings parses the inside of a firewall section, in YAML's flow style.
func settings(t testing.TB, section string) config.Firewall {
	t.Helper()
	file, err := config.Parse("test.yml", []byte("pki: {ca: a, cert: b, key: c}\nfirewall: {"+section+"}"))
	if err != nil {
		t.Fatal(err)
	}
	return file.Config.Firewall
}

// rig is a firewall with a clock.
type rig struct {
	*Firewall
	t   testing.TB
	now mono.Time
}

func newRig(t testing.TB, own cert.Certificate, section string) *rig {
	t.Helper()
	f, err := New(settings(t, section), own, bothCAs)
	if err != nil {
		t.Fatal(err)
	}
	return &rig{f, t, mono.Start}
}

func (r *rig) reload(own cert.Certificate, section string) {
	r.t.Helper()
	if err := r.Reload(settings(r.t, section), own, bothCAs); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) expect(want Verdict, dir Direction, peer *Peer, text string) {
	r.t.Helper()
	if got := r.Check(dir, build(r.t, text), peer, r.now); got != want {
		r.t.Errorf("%v %q with %s: got %v, want %v", dir, text, peer.name, got, want)
	}
}

// build makes a packet from "KIND SRC:PORT DST:PORT", optionally followed by
// "first" or "later" for a fragment. KIND is tcp, syn, synack, rst, udp, ping, pong, unreach
// or a protocol number. An echo's identifier is the source port.
func build(t testing.TB, text string) *packet.Info {
	t.Helper()
	f := strings.Fields(text)
	src, dst, data := netip.MustParseAddrPort(f[1]), netip.MustParseAddrPort(f[2]), make([]byte, 32)
	b := packettest.UDP(src, dst, data)
	switch f[0] {
	case "udp":
	case "tcp":
		b = packettest.TCP(src, dst, packettest.Segment{Flags: packet.ACK, Payload: data})
	case "syn":
		b = packettest.TCP(src, dst, packettest.Segment{Flags: packet.SYN, Payload: data})
	case "synack":
		b = packettest.TCP(src, dst, packettest.Segment{Flags: packet.SYN | packet.ACK, Payload: data})
	case "rst":
		b = packettest.TCP(src, dst, packettest.Segment{Flags: packet.RST | packet.FIN})
	case "ping":
		b = packettest.Ping(src.Addr(), dst.Addr(), src.Port(), 1, data)
	case "pong":
		b = packettest.Pong(src.Addr(), dst.Addr(), src.Port(), 1, data)
	case "unreach":
		b = packettest.ICMP(src.Addr(), dst.Addr(), 3, 0, 0, packettest.UDP(dst, src, nil))
	default:
		proto, err := strconv.ParseUint(f[0], 10, 8)
		if err != nil {
			t.Fatal(err)
		}
		b = packettest.IP(src.Addr(), dst.Addr(), uint8(proto), b[len(b)-40:])
	}
	if len(f) > 3 {
		b = packettest.Fragments(b, 1, 24)[bit(f[3] == "later")]
	}
	info := new(packet.Info)
	if err := packet.Parse(b, info); err != nil {
		t.Fatal(err)
	}
	return info
}

// renumber gives info the nth of 2^32 port pairs.
func renumber(info *packet.Info, n int) *packet.Info {
	info.FilterSrcPort, info.FilterDstPort = uint16(n), uint16(n>>16)
	return info
}

func reversed(info *packet.Info) *packet.Info {
	back := *info
	back.Flow, back.FilterSrcPort, back.FilterDstPort = info.Reverse(), info.FilterDstPort, info.FilterSrcPort
	return &back
}
