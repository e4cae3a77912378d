package lighthouse

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"pgregory.net/rapid"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/wire"
)

const (
	t0         = mono.Start
	serverYAML = "listen: {port: 4242}\nlighthouse: {am_lighthouse: true}"
	staticYAML = "static_host_map: {10.0.0.1: '192.0.2.1:4242', 10.0.0.2: '192.0.2.2:4242'}\n"
	clientYAML = staticYAML + "lighthouse:\n  hosts: [10.0.0.1, 10.0.0.2]\n"
)

var (
	ca   = pkitest.NewCA("lighthouse")
	ip   = netip.MustParseAddr
	port = netip.MustParseAddrPort
)

// node is host 10.0.0.n, which a version 2 certificate also makes fd00::n.
type node struct {
	*Discovery
	peer *pki.Peer
}

func parseConfig(tb testing.TB, yaml string) *config.Config {
	tb.Helper()
	file, err := config.Parse("test.yml", []byte("pki: {ca: a, cert: b, key: c}\n"+yaml))
	if err != nil {
		tb.Fatal(err)
	}
	return file.Config
}

func describeHost(n int, v cert.Version) pkitest.Host {
	return pkitest.Host{
		Name: "host", Versions: []cert.Version{v},
		Networks: []string{fmt.Sprintf("10.0.0.%d/24", n), fmt.Sprintf("fd00::%d/64", n)},
	}
}

func newNode(tb testing.TB, n int, v cert.Version, yaml string) node {
	return node{New(t0, parseConfig(tb, yaml), ca.Identity(describeHost(n, v)), 4242, new(bound.Counts)), ca.Peer(describeHost(n, v))}
}

// connect brings up a tunnel from client, seen at source, and delivers its update.
func connect(tb testing.TB, client, server node, source string) Output {
	server.TunnelUp(t0, client.peer, server.peer.Cert.Version(), port(source))
	update := client.TunnelUp(t0, server.peer, client.peer.Cert.Version(), netip.AddrPort{})
	return deliver(tb, update, client, server)
}

// deliver hands over the first message in out that is for to.
func deliver(tb testing.TB, out Output, from, to node) Output {
	tb.Helper()
	for _, s := range out.Sends {
		if to.id.IsOwn(s.To) {
			next, err := to.Handle(t0, from.peer, s.Payload)
			if err != nil {
				tb.Fatal(err)
			}
			return next
		}
	}
	tb.Fatalf("nothing for %s in %v", to.peer.Addrs[0], out)
	return Output{}
}

func (n node) hear(from node, m wire.Meta) (Output, error) {
	return n.Handle(t0, from.peer, m.Append(nil))
}

// transcript lists each message as its recipient, type, form, host, addresses and relays.
func transcript(out Output) string {
	var lines []string
	for _, s := range out.Sends {
		var m wire.Meta
		if err := m.Parse(s.Payload); err != nil {
			panic(err)
		}
		lines = append(lines, strings.TrimSuffix(fmt.Sprint(s.To, " ", m), " 0}")+"}") // which leaves out UnknownCallers
	}
	return strings.Join(lines, "; ")
}

func expect[T any](t *testing.T, what string, got T, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Errorf("%s:\n got %v\nwant %s", what, got, want)
	}
}

func TestOldAndNewHostsMeetThroughALighthouse(t *testing.T) {
	server := newNode(t, 1, 2, serverYAML)
	asker := newNode(t, 3, 1, clientYAML)
	sought := newNode(t, 4, 2, clientYAML+"  advertise_addrs: ['198.51.100.4:0']\nrelay: {relays: [10.0.0.9]}\npunchy: {respond: true}")
	sought.Observe(t0, Surroundings{Local: []netip.Addr{ip("10.0.0.4"), ip("2001:db8::4")}})
	expect(t, "old ack", transcript(connect(t, asker, server, "203.0.113.3:1")), "10.0.0.3 {10 0 10.0.0.3 [] []}")
	expect(t, "new ack", transcript(connect(t, sought, server, "203.0.113.4:1")), "10.0.0.4 {10 1 invalid IP [] []}")
	server.Roamed(sought.peer, port("203.0.113.4:2"))

	query := asker.Query(ip("10.0.0.4"))
	expect(t, "queries", transcript(query), "10.0.0.1 {1 0 10.0.0.4 [] []}; 10.0.0.2 {1 0 10.0.0.4 [] []}")
	answers := deliver(t, query, asker, server)
	expect(t, "answers", transcript(answers),
		"10.0.0.3 {2 0 10.0.0.4 [203.0.113.4:2 198.51.100.4:4242 [2001:db8::4]:4242] [10.0.0.9]}; 10.0.0.4 {5 1 10.0.0.3 [203.0.113.3:1] []}")
	expect(t, "learned", deliver(t, answers, server, asker).Learned, "[10.0.0.4]")
	expect(t, "candidates", asker.Candidates(ip("10.0.0.4")), "[198.51.100.4:4242 203.0.113.4:2 [2001:db8::4]:4242]")
	expect(t, "relays", asker.Relays(ip("10.0.0.4")), "[10.0.0.9]")

	deliver(t, answers, server, sought)
	expect(t, "early punches", sought.Tick(t0).Punches, "[]")
	expect(t, "punch delay", sought.Deadline().Sub(t0), "1s")
	expect(t, "punches", sought.Tick(sought.Deadline()).Punches, "[203.0.113.3:1]")
	expect(t, "repeats of an update whose ack never came", len(sought.Tick(sought.Deadline()).Sends), "1")
	deliver(t, connect(t, sought, server, "203.0.113.4:2"), server, sought)
	expect(t, "repeats after an ack", len(sought.Tick(sought.Deadline()).Sends), "0")
	expect(t, "respond delay", sought.Deadline().Sub(t0), "5s")
	expect(t, "responds", sought.Tick(sought.Deadline()).Reach, "[10.0.0.3]")

	expect(t, "the punch follows the recipient's version", transcript(deliver(t, sought.Query(ip("10.0.0.3")), sought, server)),
		"10.0.0.4 {2 1 10.0.0.3 [203.0.113.3:1] []}; 10.0.0.3 {5 0 10.0.0.4 [203.0.113.4:2 198.51.100.4:4242 [2001:db8::4]:4242] [10.0.0.9]}")
	expect(t, "IPv6 in the old form", transcript(asker.Query(ip("fd00::4"))), "")
	expect(t, "a second address", len(deliver(t, newNode(t, 5, 2, clientYAML).Query(ip("fd00::4")), asker, server).Sends), "2")
	server.TunnelDown(t0, sought.peer)
	expect(t, "a host that left", transcript(deliver(t, query, asker, server)), "")
}

func TestOnlyTheRightHostsAreBelieved(t *testing.T) {
	server, client, other := newNode(t, 1, 1, serverYAML), newNode(t, 3, 1, clientYAML), newNode(t, 4, 1, clientYAML)
	connect(t, client, server, "203.0.113.3:1")
	connect(t, other, server, "203.0.113.4:1")
	client.TunnelUp(t0, other.peer, 1, port("203.0.113.4:1"))
	lie := []netip.AddrPort{port("198.51.100.66:1")}

	_, err := server.hear(other, wire.Meta{Type: wire.MetaUpdate, Host: ip("10.0.0.3"), Addrs: lie})
	expect(t, "another's update", err, "lighthouse message: 10.0.0.4 sent an update for 10.0.0.3")
	expect(t, "the record", server.Candidates(ip("10.0.0.3")), "[203.0.113.3:1]")
	for _, kind := range []wire.MetaType{wire.MetaReply, wire.MetaPunch} {
		_, err = client.hear(other, wire.Meta{Type: kind, Host: ip("10.0.0.5"), Addrs: lie})
		expect(t, "directions", err, "lighthouse message: 10.0.0.4 gave directions, but is not in lighthouse.hosts")
	}
	for _, kind := range []wire.MetaType{wire.MetaQuery, wire.MetaUpdate, 4, 99} {
		out, err := client.hear(other, wire.Meta{Type: kind, Host: ip("10.0.0.4"), Addrs: lie})
		expect(t, "a client's answer", fmt.Sprint(transcript(out), err), "<nil>")
	}
	expect(t, "what stuck", fmt.Sprint(client.Candidates(ip("10.0.0.4")), client.Candidates(ip("10.0.0.5"))), "[203.0.113.4:1] []")
}

func TestEachLighthouseReplacesOnlyItsOwnAnswer(t *testing.T) {
	one, two, client := newNode(t, 1, 1, serverYAML), newNode(t, 2, 1, serverYAML), newNode(t, 3, 1, clientYAML)
	for i, from := range []node{one, two, one} {
		_, _ = client.hear(from, wire.Meta{Type: wire.MetaReply, Host: ip("10.0.0.4"), Addrs: []netip.AddrPort{
			netip.AddrPortFrom(ip("203.0.113.4"), uint16(i+1)), port("203.0.113.4:9"),
		}})
	}
	expect(t, "candidates", client.Candidates(ip("10.0.0.4")), "[203.0.113.4:2 203.0.113.4:3 203.0.113.4:9]")
	client.Bar(t0, ip("10.0.0.4"), port("203.0.113.4:9"))
	expect(t, "barred", client.Candidates(ip("10.0.0.4")), "[203.0.113.4:2 203.0.113.4:3]")
	client.Unbar(ip("10.0.0.4"))
	expect(t, "unbarred", len(client.Candidates(ip("10.0.0.4"))), "3")
}

func TestCandidatesAreFilteredAndOrdered(t *testing.T) {
	server := newNode(t, 1, 1, serverYAML)
	client := newNode(t, 3, 1, clientYAML+`
  remote_allow_list: {172.16.0.0/12: false}
  remote_allow_ranges: {10.0.0.4/32: {192.168.9.0/24: false}}
  calculated_remotes:
    10.0.0.0/24: [{mask: 198.18.0.0/24, port: 1}]
    10.0.0.4/30: [{mask: 198.19.0.240/28, port: 2}]
preferred_ranges: [203.0.113.0/24]`)
	m := wire.Meta{Type: wire.MetaPunch, Host: ip("10.0.0.4")}
	for _, a := range strings.Fields("192.168.1.1:1 172.16.0.1:1 [::ffff:172.16.0.2]:1 192.168.9.1:1 10.0.0.7:1 0.0.0.0:1 224.0.0.1:1 192.168.1.2:0 203.0.113.4:1") {
		m.Addrs = append(m.Addrs, port(a))
	}
	_, _ = client.hear(server, m)
	expect(t, "punches", client.Tick(t0.Add(time.Second)).Punches, "[192.168.1.1:1 203.0.113.4:1]")
	expect(t, "candidates", client.Candidates(ip("10.0.0.4")), "[203.0.113.4:1 192.168.1.1:1 198.19.0.244:2]")
	expect(t, "calculated", client.Candidates(ip("10.0.0.9")), "[198.18.0.9:1]")
	expect(t, "static", client.Candidates(ip("10.0.0.1")), "[192.0.2.1:4242]")
	client.Reload(t0, parseConfig(t, clientYAML+"  remote_allow_list: {203.0.113.0/24: false}"), client.id)
	expect(t, "after a reload", client.Candidates(ip("10.0.0.4")), "[192.168.1.1:1]")
}

func TestUpdatesFollowTheIntervalAndChanges(t *testing.T) {
	client := newNode(t, 3, 1, clientYAML)
	expect(t, "first", transcript(client.Tick(t0)), "10.0.0.1 {3 0 10.0.0.3 [] []}; 10.0.0.2 {3 0 10.0.0.3 [] []}")
	expect(t, "interval", client.Deadline().Sub(t0), "10s")
	moved, t1 := Surroundings{Local: []netip.Addr{ip("192.168.0.3")}}, t0.Add(time.Second)
	client.Observe(t1, moved)
	expect(t, "after a move", len(client.Tick(t1).Sends), "2")
	client.Observe(t1, moved)
	expect(t, "after no change", client.Deadline().Sub(t1), "10s")
	for _, yaml := range []string{clientYAML + "  interval: 0", serverYAML, ""} {
		client.Reload(t1, parseConfig(t, yaml), client.id)
		expect(t, "silent", fmt.Sprint(client.Tick(t1).Sends, client.Deadline() == mono.Never), "[] true")
	}
}

func TestNamesKeepTheirLastGoodAnswer(t *testing.T) {
	cfg := "static_host_map: {10.0.0.1: 'beacon.example:4242'}"
	client := newNode(t, 3, 1, cfg)
	found := Surroundings{Names: map[string][]netip.Addr{"beacon.example": {ip("192.0.2.1")}, "unasked": {ip("192.0.2.9")}}}
	expect(t, "learned", client.Observe(t0, found).Learned, "[10.0.0.1]")
	expect(t, "learned again", client.Observe(t0, found).Learned, "[]")
	client.Reload(t0, parseConfig(t, cfg), client.id)
	client.Observe(t0, Surroundings{})
	expect(t, "candidates", client.Candidates(ip("10.0.0.1")), "[192.0.2.1:4242]")
	client.Reload(t0, parseConfig(t, ""), client.id)
	expect(t, "removed", fmt.Sprint(client.Candidates(ip("10.0.0.1")), client.names), "[] map[]")
}

func TestAPeerOutlivesItsTunnelForAMinute(t *testing.T) {
	client, other := newNode(t, 3, 1, ""), newNode(t, 4, 1, "")
	client.TunnelUp(t0, other.peer, 1, port("203.0.113.4:1"))
	client.TunnelDown(t0, other.peer)
	client.Tick(t0.Add(hintLifetime - 1))
	expect(t, "before", client.Candidates(ip("10.0.0.4")), "[203.0.113.4:1]")
	client.Tick(client.Deadline())
	expect(t, "after", client.Candidates(ip("10.0.0.4")), "[]")
}

func TestAFloodOfDirectionsIsBounded(t *testing.T) {
	server, client := newNode(t, 1, 1, serverYAML), newNode(t, 3, 1, clientYAML)
	host := ip("10.1.0.0")
	for range maxLooseHints + 10 {
		host = host.Next()
		_, _ = client.hear(server, wire.Meta{Type: wire.MetaPunch, Host: host})
	}
	if s := client.Stats(); s.Hints != maxLooseHints || client.punches.overflows.Of(bound.Punches) != maxLooseHints+10-maxDelayed {
		t.Errorf("%+v", s)
	}
}

func TestTablesEmptyAfterAnyHistory(t *testing.T) {
	cfg, id := parseConfig(t, clientYAML+"  interval: 0\npunchy: {respond: true}"), ca.Identity(describeHost(9, 2))
	// Two versions of each host, and one that has another's second address.
	peers := []*pki.Peer{ca.Peer(pkitest.Host{Name: "clash", Networks: []string{"10.0.0.7/24", "fd00::3/64"}})}
	for n := 1; n <= 3; n++ {
		peers = append(peers, ca.Peer(describeHost(n, 1)), ca.Peer(describeHost(n, 2)))
	}
	rapid.Check(t, func(t *rapid.T) {
		d, now, remote := New(t0, cfg, id, 4242, new(bound.Counts)), t0, port("203.0.113.1:1")
		peer := func(t *rapid.T) *pki.Peer { return peers[rapid.IntRange(0, len(peers)-1).Draw(t, "peer")] }
		addr := func(t *rapid.T) netip.Addr { return rapid.SampledFrom(peer(t).Addrs).Draw(t, "addr") }
		t.Repeat(map[string]func(*rapid.T){
			"up":   func(t *rapid.T) { d.TunnelUp(now, peer(t), 2, remote) },
			"down": func(t *rapid.T) { d.TunnelDown(now, peer(t)) },
			"bar":  func(t *rapid.T) { d.Bar(now, addr(t), remote) },
			"hear": func(t *rapid.T) {
				m := wire.Meta{Type: wire.MetaType(rapid.IntRange(0, 11).Draw(t, "type")), Form: wire.NewForm, Host: addr(t)}
				_, _ = d.Handle(now, peer(t), m.Append(nil))
			},
			"wait": func(t *rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(0, 90).Draw(t, "seconds")) * time.Second)
				if d.Tick(now); d.Deadline() <= now {
					t.Fatal("Tick left work that is due")
				}
			},
		})
		for _, p := range peers {
			d.TunnelDown(now, p)
		}
		d.Tick(now.Add(hintLifetime))
		if s := d.Stats(); s.Hints != 0 || s.Tunnels != 0 || d.Deadline() != mono.Never {
			t.Fatalf("left over: %+v", s)
		}
	})
}

func BenchmarkQuery(b *testing.B) {
	server, asker := newNode(b, 1, 2, serverYAML), newNode(b, 3, 2, clientYAML)
	connect(b, asker, server, "203.0.113.3:1")
	connect(b, newNode(b, 4, 2, clientYAML+"  advertise_addrs: ['198.51.100.4:0', '[2001:db8::4]:0']"), server, "203.0.113.4:1")
	query := asker.Query(ip("10.0.0.4")).Sends[0].Payload
	b.ReportAllocs()
	for b.Loop() {
		_, _ = server.Handle(t0, asker.peer, query)
	}
}
