package firewall

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"pgregory.net/rapid"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

// model is the firewall done the slow and obvious way: every check for every
// packet, and flows in a map.
type model struct {
	cfg   config.Firewall
	own   cert.Certificate
	cas   []cert.Certificate
	flows map[string]modelFlow
	// forwarded holds when each flow through a gateway expires, whichever gateway it used.
	forwarded map[string]mono.Time
}

type modelFlow struct {
	dir     Direction
	first   packet.Info
	expires mono.Time
	shared  bool // it was opened through another gateway
	// rival is the certificate that could have opened it, when it last passed.
	rival string
}

func ends(dir Direction, info *packet.Info) (local, remote netip.AddrPort) {
	src, dst := netip.AddrPortFrom(info.SrcAddr(), info.FilterSrcPort), netip.AddrPortFrom(info.DstAddr(), info.FilterDstPort)
	if dir == Inbound {
		return dst, src
	}
	return src, dst
}

func within(addr netip.Addr, networks []netip.Prefix) bool {
	return slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(addr) })
}

func (m *model) check(dir Direction, info *packet.Info, peer *pki.Peer, now mono.Time) Verdict {
	local, remote := ends(dir, info)
	direct := slices.Contains(peer.Addrs, remote.Addr()) && within(remote.Addr(), m.own.Networks())
	if !direct && (!within(remote.Addr(), peer.UnsafeNetworks) || within(remote.Addr(), m.own.Networks())) {
		return BadRemoteAddr
	}
	mine := slices.ContainsFunc(m.own.Networks(), func(n netip.Prefix) bool { return n.Addr() == local.Addr() })
	if !mine && !within(local.Addr(), m.own.UnsafeNetworks()) {
		return BadLocalAddr
	}

	tuple := fmt.Sprint(local, remote, info.Proto, info.EchoID, info.LaterFragment)
	name := peer.Name + tuple
	flow, known := m.flows[name]
	known = known && now <= flow.expires
	inbound := info
	if dir == Outbound {
		inbound = reversed(info)
	}
	midway := known && info.Proto == packet.TCP && !info.LaterFragment && flow.first.TCPFlags != packet.SYN && !flow.shared
	if midway && flow.rival != "" && flow.rival != peer.Fingerprint && !m.allows(Inbound, inbound, peer) && m.allows(Outbound, reversed(inbound), peer) {
		flow = modelFlow{dir: Inbound, first: *inbound, expires: now.Add(m.cfg.Conntrack.TCPTimeout)}
		flow.first.TCPFlags = packet.SYN
		m.flows[name] = flow
	}
	admitted := known && m.allows(flow.dir, &flow.first, peer)
	if admitted && info.Query && dir != flow.dir && !m.allows(dir, info, peer) {
		return NoRule
	}
	// Whoever opened a flow stays its opener, until the other side sends what can only begin one.
	sure := !info.LaterFragment && (info.Proto != packet.TCP || flow.first.TCPFlags == packet.SYN || flow.shared)
	barred := known && !admitted && sure && m.allows(flow.dir.opposite(), reversed(&flow.first), peer) &&
		(dir == flow.dir || !info.Query && info.TCPFlags != packet.SYN)
	if barred && dir == flow.dir {
		return NoRule
	}
	if !admitted && !barred {
		delete(m.flows, name)
		flow = modelFlow{dir: dir, first: *info}
		if !m.allows(dir, info, peer) {
			flow = modelFlow{dir: dir.opposite(), first: *reversed(info), shared: true}
			if direct || info.Query || now > m.forwarded[flow.dir.String()+tuple] || !m.allows(flow.dir, &flow.first, peer) {
				return NoRule
			}
		}
	}
	timeout, ok := map[uint8]time.Duration{packet.TCP: m.cfg.Conntrack.TCPTimeout, packet.UDP: m.cfg.Conntrack.UDPTimeout}[info.Proto]
	if !ok {
		timeout = m.cfg.Conntrack.DefaultTimeout
	}
	flow.expires, flow.rival = now.Add(timeout), ""
	if m.allows(Inbound, inbound, peer) {
		flow.rival = peer.Fingerprint
	}
	m.flows[name] = flow
	if !direct && !barred {
		m.forwarded[flow.dir.String()+tuple] = flow.expires
	}
	return Allow
}

func (m *model) allows(dir Direction, info *packet.Info, peer *pki.Peer) bool {
	local, remote := ends(dir, info)
	icmp := info.Proto == packet.ICMP || info.Proto == packet.ICMPv6
	return slices.ContainsFunc([][]config.Rule{m.cfg.Inbound, m.cfg.Outbound}[dir], func(r config.Rule) bool {
		proto := r.Proto == config.ProtoAny || uint8(r.Proto) == info.Proto || r.Proto == config.ProtoICMP && icmp
		port := r.Ports.Any() && !r.Fragment ||
			!icmp && r.Fragment && info.LaterFragment ||
			!icmp && !r.Fragment && !info.LaterFragment && r.Ports.First <= info.FilterDstPort && info.FilterDstPort <= r.Ports.Last
		trusted := slices.ContainsFunc(m.cas, func(ca cert.Certificate) bool { return ca.Name() == peer.CAName })
		issuer := r.CAName+r.CASha == "" || trusted && r.CAName == peer.CAName || r.CASha == peer.CASha
		lacksGroup := slices.ContainsFunc(r.Groups, func(g string) bool { return !slices.Contains(peer.Groups, g) })
		who := r.Host == "" && r.Groups == nil && !r.CIDR.IsValid() ||
			r.Host == peer.Name || r.Groups != nil && !lacksGroup || r.CIDR.Contains(remote.Addr())
		where := r.AnyLocal || r.LocalCIDR.Contains(local.Addr()) || !r.LocalCIDR.IsValid() &&
			(m.cfg.DefaultLocalCIDRAny || len(m.own.UnsafeNetworks()) == 0 || within(local.Addr(), m.own.Networks()))
		return proto && port && issuer && who && where
	})
}

func oneOf[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func drawRule(t *rapid.T) config.Rule {
	var none netip.Prefix
	prefix := netip.MustParsePrefix
	r := config.Rule{
		Proto:     oneOf(t, "proto", config.ProtoAny, config.ProtoAny, config.ProtoTCP, config.ProtoUDP, config.ProtoICMP),
		Host:      oneOf(t, "host", "", "", "web", "twin"),
		Groups:    oneOf(t, "groups", nil, nil, []string{"prod"}, []string{"prod", "web"}),
		CIDR:      oneOf(t, "cidr", none, none, prefix("192.168.0.0/24"), prefix("::/0")),
		LocalCIDR: oneOf(t, "local_cidr", none, none, none, prefix("172.16.0.0/24"), prefix("0.0.0.0/0")),
		CAName:    oneOf(t, "ca_name", "", "", "", "main", "other"),
		CASha:     oneOf(t, "ca_sha", "", "", "", web.caSha),
	}
	r.AnyLocal = !r.LocalCIDR.IsValid() && rapid.Bool().Draw(t, "any local")
	if r.Proto != config.ProtoICMP {
		r.Ports = oneOf(t, "ports", config.PortRange{}, config.PortRange{First: 1, Last: 1}, config.PortRange{First: 1, Last: 2})
		r.Fragment = r.Ports.Any() && oneOf(t, "fragment", false, false, true)
	}
	return r
}

// The timeouts end half-way between the clock's steps, where slack cannot show.
func drawSettings(t *rapid.T) config.Firewall {
	rules := rapid.SliceOfN(rapid.Custom(drawRule), 0, 5)
	return config.Firewall{
		Inbound: rules.Draw(t, "inbound"), Outbound: rules.Draw(t, "outbound"),
		DefaultLocalCIDRAny: rapid.Bool().Draw(t, "default_local_cidr_any"),
		Conntrack: config.Conntrack{
			TCPTimeout: 150 * time.Second, DefaultTimeout: 90 * time.Second,
			UDPTimeout: oneOf(t, "udp_timeout", 30*time.Second, 210*time.Second),
		},
	}
}

func drawInbound(t *rapid.T) string {
	hosts := oneOf(t, "hosts", [][2]string{
		{"10.0.0.2", "10.0.0.1"},
		{"192.168.0.1", "10.0.0.1"},
		{"[fd00::2]", "[fd00::1]"},
		{"192.168.1.1", "172.16.0.1"},
		{"10.0.0.3", "172.16.1.1"},
		{"10.7.0.2", "10.0.0.1"},
	}...)
	port := rapid.IntRange(0, 3)
	return fmt.Sprintf("%s %s:%d %s:%d %s", oneOf(t, "kind", "tcp", "syn", "udp", "ping", "pong", "132"),
		hosts[0], port.Draw(t, "src"), hosts[1], port.Draw(t, "dst"), oneOf(t, "part", "", "", "first", "later"))
}

func againstModel(tb testing.TB) func(*rapid.T) {
	demoted := webHost
	demoted.Groups, demoted.UnsafeNetworks = []string{"prod"}, []string{"192.168.0.0/24"}
	peers := []*pki.Peer{
		ca.Peer(webHost), ca.Peer(webHost), otherCA.Peer(demoted),
		ca.Peer(pkitest.Host{Name: "twin", Networks: []string{"10.0.0.3/24"}, UnsafeNetworks: []string{"192.168.0.0/16"}}),
	}
	return func(t *rapid.T) {
		m := &model{cfg: drawSettings(t), own: gatewayHost, cas: bothCAs, flows: map[string]modelFlow{}, forwarded: map[string]mono.Time{}}
		f, err := New(m.cfg, m.own, m.cas)
		if err != nil {
			t.Fatal(err)
		}
		// A few flows, revisited often, reach the states that matter.
		flows, now := rapid.SliceOfN(rapid.Custom(drawInbound), 1, 4).Draw(t, "flows"), mono.Start
		send := func(t *rapid.T) {
			for range 4 {
				info, dir := build(tb, oneOf(t, "flow", flows...)), oneOf(t, "dir", Inbound, Outbound)
				if dir == Outbound {
					info = reversed(info)
				}
				peer := peers[rapid.IntRange(0, len(peers)-1).Draw(t, "peer")]
				if got, want := f.Check(dir, info, PeerOf(peer), now), m.check(dir, info, peer, now); got != want {
					t.Fatalf("got %v, want %v", got, want)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":      send,
			"send":  send,
			"wait":  func(*rapid.T) { now = now.Add(time.Minute) },
			"sweep": func(*rapid.T) { f.Sweep(now) },
			"reload": func(t *rapid.T) {
				m.cfg, m.own = drawSettings(t), []cert.Certificate{gatewayHost, plainHost}[rapid.IntRange(0, 1).Draw(t, "own")]
				m.cas = bothCAs[:oneOf(t, "CAs", 2, 2, 1)]
				before := f.Stats().RulesVersion
				if err := f.Reload(m.cfg, m.own, m.cas); err != nil {
					t.Fatal(err)
				}
				if f.Stats().RulesVersion != before {
					clear(m.forwarded)
				}
			},
		})
	}
}

func TestAgreesWithModel(t *testing.T) { rapid.Check(t, againstModel(t)) }

func FuzzAgreesWithModel(f *testing.F) {
	f.Fuzz(func(t *testing.T, input []byte) { rapid.MakeFuzz(againstModel(t))(t, input) })
}
