package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/pki"
	"laneway/internal/route"
)

// TestFirewallDifferential puts Nebula, then Laneway, between two Nebula peers
// that filter nothing, and gives both the same generated rules and packets.
// What comes out of every TUN device, rejects included, must equal byte for byte
// what the firewall package predicts. So the two daemons equal each other, and
// a failure shows which of the three is the odd one out. Nebula's predictions are
// adjusted for the three differences that journal/details/nebula-differences.md lists, in nebulaVerdict and refuse.
func TestFirewallDifferential(t *testing.T) {
	nebula := fwMust(binaries.Binary(binaries.Latest))(t)
	t.Run("nebula", func(t *testing.T) {
		t.Parallel()
		newFwBench(t, nebula, nebula).run(func(d *lab.Daemon) {
			installed := func() int { return strings.Count(d.Log(), "New firewall has been installed") }
			before := installed()
			if err := d.Reload(); err != nil || !fwWait(func() bool { return installed() > before }) {
				t.Fatalf("no reload: %v", err)
			}
		})
	})
	t.Run("laneway", func(t *testing.T) {
		t.Parallel()
		newFwBench(t, software(t, ours).Binary, nebula).run(func(d *lab.Daemon) {
			fwMust(api.NewClient(d.Socket()).Reload(t.Context()))(t)
		})
	})
}

const (
	fwSeed     = 1
	fwRuleSets = 60
	fwBatch    = 60 // packets in flight, few enough for any socket buffer

	// fwUnlikeNebula is how many of this seed's packets meet a documented difference. compare alone would excuse more.
	fwUnlikeNebula = 250

	fwSubject = 2 // its index among the hosts; the peers come first
)

// fwBench is the daemon under test with its peers, and its twin in this process.
type fwBench struct {
	t       *testing.T
	gen     *fwGenerator
	subject *lab.Daemon
	taps    []*tunTap

	nebula bool // the subject is one
	own    cert.Certificate
	cas    []cert.Certificate
	twin   *firewall.Firewall
	plain  *firewall.Firewall // the twin with no adjustment for Nebula
	routes *route.Table
	peers  []*firewall.Peer

	admitted map[fwEntry]uint64 // the version of the rules under which plain first let each flow pass

	// owed counts, for each device and packet, predictions less arrivals.
	owed     map[fwOutput]int
	outcomes map[string]int
	refused  int // by the twin, since the start
}

type fwOutput struct {
	host  int
	bytes string
}

func newFwBench(t *testing.T, binary, peerBinary string) *fwBench {
	l := lab.ForTest(t, lab.Options{Hosts: 3, Paths: 1, MTU: 9000})
	web, db, me := l.Hosts[0], l.Hosts[1], l.Hosts[fwSubject]
	cas := []*lab.CA{fwMust(lab.NewCA("first", cert.Curve_CURVE25519))(t), fwMust(lab.NewCA("second", cert.Curve_CURVE25519))(t)}
	b := &fwBench{t: t, nebula: binary == peerBinary, gen: &fwGenerator{Rand: rand.New(rand.NewPCG(fwSeed, 0))}, owed: map[fwOutput]int{}, outcomes: map[string]int{}}

	start := func(h *lab.Host, binary string, c lab.CertOptions, routes map[netip.Prefix]*lab.Host) *lab.Daemon {
		var unsafe []map[string]string
		for network, via := range routes {
			unsafe = append(unsafe, map[string]string{"route": network.String(), "via": via.Overlay.String()})
		}
		c.IPv6 = true
		muteKernel(t, h)
		settings := lab.Settings{
			"tun.unsafe_routes": unsafe, "tun.drop_multicast": true, "tun.drop_local_broadcast": true,
			"firewall.default_local_cidr_any": true, "listen.read_buffer": 4 << 20,
		}
		if h == me {
			settings["tun.uso"] = false // a tap sees joined datagrams before the kernel parts them
			settings["stats"] = map[string]string{
				"type": "prometheus", "listen": fwStatsAddr(h).String(), "path": "/metrics", "interval": "10ms", "namespace": "nebula",
			}
		}
		d := fwMust(h.Prepare(lab.DaemonOptions{Binary: binary, Cert: c, Settings: settings}))(t)
		if err := errors.Join(d.Trust(cas...), d.Start()); err != nil {
			t.Fatal(err)
		}
		b.taps = append(b.taps, openTunTap(t, h))
		return d
	}
	toMe := map[netip.Prefix]*lab.Host{me.LAN(): me, me.LAN6(): me}
	peers := []*lab.Daemon{
		start(web, peerBinary, lab.CertOptions{Name: "web", CA: cas[0], Groups: []string{"prod", "web"}, UnsafeNetworks: []netip.Prefix{web.LAN(), web.LAN6()}}, toMe),
		start(db, peerBinary, lab.CertOptions{Name: "db", CA: cas[1], Groups: []string{"prod", "db"}}, toMe),
	}
	// db's certificate does not list the network that is routed to it.
	b.subject = start(me, binary, lab.CertOptions{CA: cas[0], UnsafeNetworks: []netip.Prefix{me.LAN(), me.LAN6()}},
		map[netip.Prefix]*lab.Host{web.LAN(): web, web.LAN6(): web, db.LAN(): db})

	cfg := b.config()
	id := fwMust(pki.Load(cfg.PKI, time.Now()))(t)
	b.own = fwMust(pki.ParseCerts(b.subject.Identity.CertPEM))(t)[0]
	b.cas = id.CAs()
	b.twin = fwMust(firewall.New(cfg.Firewall, b.own, b.cas))(t)
	b.plain = fwMust(firewall.New(cfg.Firewall, b.own, b.cas))(t)
	likeLaneway := b.twin
	if b.nebula {
		likeLaneway = b.plain
	}
	likeLaneway.UseSockets(func(_, _ netip.AddrPort, _ bool) (bool, bool) { return false, false }, new(firewall.Served)) // no packet here has a socket
	b.admitted = map[fwEntry]uint64{}
	b.routes = route.New(id.Networks(), cfg.Tun, nil)
	for _, d := range peers {
		peer := fwMust(id.VerifyCert(fwMust(pki.ParseCerts(d.Identity.CertPEM))(t)[0], time.Now()))(t)
		b.peers, b.gen.caShas = append(b.peers, firewall.PeerOf(peer)), append(b.gen.caShas, peer.CASha)
	}

	in := func(network netip.Prefix) netip.Addr { return network.Masked().Addr().Next().Next() }
	b.gen.pairs = []fwPair{
		{0, me.Overlay, web.Overlay},
		{0, me.Overlay6, web.Overlay6},
		{1, me.Overlay, db.Overlay},
		{1, me.Overlay6, db.Overlay6},
		{0, me.Overlay, in(web.LAN())},
		{0, me.Overlay6, in(web.LAN6())},
		{0, in(me.LAN()), in(web.LAN())},
		{1, in(me.LAN()), db.Overlay},
		{0, in(me.LAN6()), web.Overlay6},
	}
	b.connect()
	b.gen.strays = []fwPair{
		{0, db.Overlay, web.Overlay},
		{0, db.Overlay6, web.Overlay6},  // not our source
		{1, me.Overlay, in(db.LAN())},   // not the peer's destination
		{0, me.Overlay6, in(db.LAN6())}, // no route
		{0, me.Overlay6, netip.AddrFrom16(web.Overlay.As16())},
		{0, me.Overlay, me.Overlay},
		{0, me.Overlay, netip.MustParseAddr("224.0.0.251")},
		{0, me.Overlay, netip.MustParseAddr("100.64.255.255")},
	}
	return b
}

func (b *fwBench) config() *config.Config {
	return fwMust(config.Load(b.subject.ConfigPath()))(b.t).Config
}

// connect brings the tunnels up one at a time, so no two handshakes cross.
func (b *fwBench) connect() {
	for _, p := range b.gen.pairs {
		hello := packettest.UDP(netip.AddrPortFrom(p.local, 9), netip.AddrPortFrom(p.remote, 9), nil)
		b.sendOutbound(p.peer, hello)
		b.settle("the first rules")
	}
}

func (b *fwBench) run(reload func(*lab.Daemon)) {
	flows := make([]fwFlow, fwBatch)
	for set := range fwRuleSets {
		settings := b.gen.settings(set)
		if err := b.subject.Configure(settings); err != nil {
			b.t.Fatal(err)
		}
		reload(b.subject)
		for _, f := range []*firewall.Firewall{b.twin, b.plain} {
			check(b.t, f.Reload(b.config().Firewall, b.own, b.cas))
		}
		// Half the flows stay, to be judged again under the new rules.
		for i := range flows {
			if set == 0 || b.gen.IntN(2) == 0 {
				flows[i] = b.gen.flow(b.gen.pairs)
			}
		}
		// A batch goes one way, so no verdict depends on the order within it.
		for batch := range 3 {
			if (set+batch)%2 == 0 {
				for _, f := range flows {
					b.sendInbound(f.peer, b.gen.packet(f, true))
				}
			} else {
				for _, f := range slices.Concat(flows, []fwFlow{b.gen.flow(b.gen.strays), b.gen.flow(b.gen.strays)}) {
					b.sendOutbound(f.peer, b.gen.packet(f, false))
				}
			}
			b.settle(fmt.Sprintf("rule set %d, batch %d: %v", set, batch, settings))
		}
	}
	// Any earlier batch's stray packet has shown up in the one after it.
	time.Sleep(200 * time.Millisecond)
	b.settle("the last rules")

	b.t.Log(b.outcomes)
	if n := b.outcomes["unlike Nebula"]; b.nebula && n != fwUnlikeNebula {
		b.t.Errorf("%d verdicts are unlike Nebula's, want %d", n, fwUnlikeNebula)
	}
	for _, outcome := range []string{
		"malformed", "ignored", "no route", "inbound allow", "inbound no_rule", "inbound reject",
		"outbound allow", "outbound no_rule", "outbound bad_local_addr", "outbound bad_remote_addr", "outbound reject",
	} {
		if b.outcomes[outcome] < 10 {
			b.t.Errorf("the generator hardly reached %q", outcome)
		}
	}
}

func (b *fwBench) sendInbound(peer int, p []byte) {
	b.taps[peer].send(p)
	if info := b.parse(p); info != nil {
		b.judge(firewall.Inbound, peer, p, info)
	}
}

func (b *fwBench) sendOutbound(peer int, p []byte) {
	b.taps[fwSubject].send(p)
	info := b.parse(p)
	if info == nil {
		return
	}
	if _, _, ok := b.routes.Lookup(&info.Flow); ok {
		b.judge(firewall.Outbound, peer, p, info)
	} else if b.routes.Ignores(&info.Flow) {
		b.outcomes["ignored"]++
	} else {
		b.outcomes["no route"]++
		b.refuse(firewall.Outbound, fwSubject, p, info)
	}
}

func (b *fwBench) parse(p []byte) *packet.Info {
	info := new(packet.Info)
	if packet.Parse(p, info) != nil {
		b.outcomes["malformed"]++
		return nil
	}
	return info
}

func (b *fwBench) judge(dir firewall.Direction, peer int, p []byte, info *packet.Info) {
	from, to := peer, fwSubject
	if dir == firewall.Outbound {
		from, to = to, from
	}
	var verdict firewall.Verdict
	if b.nebula {
		verdict = b.nebulaVerdict(dir, *info, b.peers[peer])
		b.compare(verdict, b.plain.Check(dir, info, b.peers[peer], mono.Now()), dir, info)
	} else {
		verdict = b.twin.Check(dir, info, b.peers[peer], mono.Now())
	}
	b.outcomes[fmt.Sprint(dir, " ", verdict)]++
	if verdict == firewall.Allow {
		b.owed[fwOutput{to, string(p)}]++
	} else {
		b.refused++
		b.refuse(dir, from, p, info)
	}
}

// fwEntry names a flow as conntrack does.
type fwEntry struct {
	local, remote netip.AddrPort
	proto         uint8
	echoID        uint16
}

// compare holds our verdict equal to Nebula's, but for a flow that we have admitted before. We may refuse its ping, or after a reload
// its opener, where Nebula takes the other end for the opener. So after a second reload we may admit a reply that Nebula refuses.
func (b *fwBench) compare(nebulas, ours firewall.Verdict, dir firewall.Direction, info *packet.Info) {
	flow := fwEntry{netip.AddrPortFrom(info.SrcAddr(), info.FilterSrcPort), netip.AddrPortFrom(info.DstAddr(), info.FilterDstPort), info.Proto, info.EchoID}
	if dir == firewall.Inbound {
		flow.local, flow.remote = flow.remote, flow.local
	}
	rules := b.plain.Stats().RulesVersion
	since, known := b.admitted[flow]
	if !known && ours == firewall.Allow && !info.LaterFragment {
		b.admitted[flow] = rules
	}
	if nebulas == ours {
		return
	}
	b.outcomes["unlike Nebula"]++
	stricter := nebulas == firewall.Allow && ours == firewall.NoRule && (info.Query || rules > since)
	laxer := nebulas == firewall.NoRule && ours == firewall.Allow && rules > since+1
	if info.LaterFragment || !known || !stricter && !laxer {
		b.t.Errorf("Nebula says %v, and we say %v, of %+v", nebulas, ours, *info)
	}
}

// nebulaVerdict has the twin judge as Nebula does, for which any packet can open a flow, and any can be a reply.
func (b *fwBench) nebulaVerdict(dir firewall.Direction, info packet.Info, peer *firewall.Peer) firewall.Verdict {
	info.TCPFlags, info.Query = packet.SYN, false
	verdict := b.twin.Check(dir, &info, peer, mono.Now())
	if verdict == firewall.NoRule { // Nebula forgets the flow at once, and the twin when it has expired
		b.twin.Check(dir, &info, peer, mono.Now().Add(365*24*time.Hour))
	}
	return verdict
}

func (b *fwBench) refuse(dir firewall.Direction, sender int, p []byte, info *packet.Info) {
	if b.nebula { // which answers a reset too
		info.TCPFlags &^= packet.RST
	}
	if reply := packet.AppendReject(nil, p, info); reply != nil && b.twin.Rejects(dir) {
		b.outcomes[fmt.Sprint(dir, " reject")]++
		b.owed[fwOutput{sender, string(reply)}]++
	}
}

// settle waits for every predicted packet and refusal, and fails on any other.
// A refusal not waited for could be judged after the next batch opened its flow.
func (b *fwBench) settle(when string) {
	b.t.Helper()
	var refused int
	var err error
	if fwWait(func() bool {
		refused, err = fwRefusals(b.t.Context(), b.subject.Host)
		for host, tap := range b.taps {
			for _, p := range tap.drain() {
				b.owed[fwOutput{host, string(p)}]--
			}
		}
		maps.DeleteFunc(b.owed, func(_ fwOutput, n int) bool { return n == 0 })
		return len(b.owed) == 0 && err == nil && refused == b.refused
	}) {
		return
	}
	for out, n := range b.owed {
		var info packet.Info
		_ = packet.Parse([]byte(out.bytes), &info)
		b.t.Errorf("host %d got %+d of protocol %d, %v:%d > %v:%d: %.120x", out.host, -n,
			info.Proto, info.SrcAddr(), info.FilterSrcPort, info.DstAddr(), info.FilterDstPort, out.bytes)
	}
	b.t.Fatalf("%d of %d refusals were counted (error: %v), under %s", refused, b.refused, err, when)
}

func fwWait(done func() bool) bool {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func fwMust[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
