package e2e

import (
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"laneway/internal/handover"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// upgradeTo hands over to this tree's binary, or to a release's.
func (n node) upgradeTo(build string) {
	n.t.Helper()
	check(n.t, os.Remove(n.Binary()))
	check(n.t, os.Symlink(built(n.t, build), n.Binary()))
	n.upgrade()
}

func built(t testing.TB, build string) string {
	t.Helper()
	if build == ours {
		return software(t, ours).Binary
	}
	binary, err := binaries.Released(build)
	check(t, err)
	return binary
}

// resolver returns a function that asks a lighthouse once for a host's address.
func (n node) resolver() func(node) (*dns.Msg, error) {
	n.t.Helper()
	var conn net.Conn
	check(n.t, n.Host.Do(func() (err error) { conn, err = net.Dial("udp", "127.0.0.1:53"); return err }))
	n.t.Cleanup(func() { _ = conn.Close() })
	return func(h node) (*dns.Msg, error) {
		reply, _, err := new(dns.Client).ExchangeWithConn(new(dns.Msg).SetQuestion(h.Host.Name+".", dns.TypeA), &dns.Conn{Conn: conn})
		return reply, err
	}
}

// resolves requires a lighthouse to know the names of some hosts.
func (n node) resolves(hosts ...node) {
	n.t.Helper()
	resolve := n.resolver()
	for _, h := range hosts {
		var reply *dns.Msg
		eventually(n.t, patience, func() (err error) { // the listener closes for a moment
			reply, err = resolve(h)
			return err
		})
		if len(reply.Answer) != 1 || dns.Field(reply.Answer[0], 1) != h.Host.Overlay.String() {
			n.t.Errorf("%s resolves to %v", h.Host.Name, reply.Answer)
		}
	}
}

func (n node) routesByTunnel(addr string) bool {
	return strings.Contains(n.run("ip route get "+addr), " dev "+lab.TUN)
}

func unsafeRoutes(via node, prefixes ...string) lab.Settings {
	var routes []map[string]string
	for _, prefix := range prefixes {
		routes = append(routes, map[string]string{"route": prefix, "via": via.Host.Overlay.String()})
	}
	return lab.Settings{"tun.unsafe_routes": routes}
}

func TestHandoverFromAReleaseAndBack(t *testing.T) {
	const release = binaries.LastRelease
	t.Parallel()
	s, o := newSite(t, lab.Options{}), replaceableBuild(t, release)
	o.Settings = lab.Settings{"lighthouse.serve_dns": true, "firewall.inbound": []map[string]string{
		{"port": "any", "proto": "icmp", "host": "any"}, {"port": "any", "proto": "udp", "host": "any"},
	}}
	hub := s.addLighthouse(ours, o)
	a := s.add("a", ours, configured(lab.Settings{"lanes.open": "always"}))
	b := s.add("b", binaries.Latest, lab.DaemonOptions{})
	a.reach(hub, patience)
	b.reach(hub, patience)
	a.awaitLanes(hub)

	serverSpeaks := hub.connectTo(a)
	nonces, toA, toB := hub.watchNonces(), hub.peer(a).LocalIndex, hub.peer(b).LocalIndex
	running := loads{startLoad(t, hub.v4(), a.v4(), modestTCP, modestUDP), startLoad(t, hub.v4(), b.v4(), modestTCP, modestUDP)}

	hub.run("ip route add 172.16.9.0/24 dev lo")
	check(t, hub.Configure(unsafeRoutes(a, "172.16.9.0/24")))
	for _, build := range []string{ours, release, ours} {
		time.Sleep(300 * time.Millisecond)
		hub.upgradeTo(build)
		hub.resolves(a, b)
		serverSpeaks()
		if !hub.routesByTunnel("172.16.9.1") || hub.peer(a).LocalIndex != toA || hub.peer(b).LocalIndex != toB {
			t.Errorf("under %s, a tunnel was replaced or the new route is missing:\n%s", build, hub.run("ip route"))
		}
	}
	a.awaitLanes(hub)
	for _, load := range running.finish() {
		load.onceInOrder().losesAtMost(0.01).stallsAtMost(hiccup)
	}
	nonces()
	a.Kill()
	check(t, a.Start())
	a.reach(hub, patience)
}

func TestUpgradeKeepsNamesAndInstallsOnlyNewRoutes(t *testing.T) {
	t.Parallel()
	s, o := newSite(t, lab.Options{}), replaceable(t)
	o.Settings = lab.Settings{"lighthouse.serve_dns": true}
	hub := s.addLighthouse(ours, o)
	stays, leaves := s.add("stays", ours, lab.DaemonOptions{}), s.add("leaves", ours, lab.DaemonOptions{})
	stays.reach(hub, patience)
	leaves.reach(hub, patience)
	check(t, leaves.Stop())

	check(t, hub.Configure(unsafeRoutes(stays, "172.16.8.0/24")))
	_, err := hub.API().Reload(t.Context())
	check(t, err)
	hub.run("ip route replace 172.16.8.0/24 dev lo")
	hub.run("ip route add 172.16.9.0/24 dev lo")
	check(t, hub.Configure(unsafeRoutes(stays, "172.16.8.0/24", "172.16.9.0/24")))
	dnsSocket := func() string { return regexp.MustCompile(`ino:\d+`).FindString(hub.run("ss -Hulne sport = :53")) }
	before := dnsSocket()
	hub.upgrade()
	hub.resolves(stays, leaves)
	if hub.routesByTunnel("172.16.8.1") || !hub.routesByTunnel("172.16.9.1") {
		t.Errorf("want the operator's route kept, and the new one installed:\n%s", hub.run("ip route"))
	}

	hub.interruptAt("new", handover.StepRestored)
	if _, err := hub.Upgrade(t.Context()); err == nil {
		t.Error("an upgrade whose successor was killed has succeeded")
	}
	hub.resolves(stays, leaves)
	if after := dnsSocket(); after == "" || after != before {
		t.Errorf("the DNS socket was %q and is %q, so queries were refused in between", before, after)
	}
}
