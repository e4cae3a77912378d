package e2e

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// fleetReleases are the generations of Nebula found in fleets.
var fleetReleases = []string{"1.6.1", "1.9.5", "1.11.1"}

// site is a lab whose hosts know only their lighthouses, unless a test says more.
type site struct {
	*lab.Lab
	t                   *testing.T
	lighthouses, relays []*lab.Host
}

func newSite(t *testing.T, o lab.Options) *site { return &site{Lab: lab.ForTest(t, o), t: t} }

func (s *site) host(name string, nat lab.NAT) *lab.Host {
	s.t.Helper()
	h, err := s.AddHost(lab.HostOptions{Name: name, NAT: nat})
	check(s.t, err)
	return h
}

// start runs a version on h, with the site's lighthouses and relays unless o has its own.
func (s *site) start(h *lab.Host, version string, o lab.DaemonOptions) node {
	s.t.Helper()
	if o.Binary == "" {
		o.Binary = software(s.t, version).Binary
	}
	if o.Lighthouses == nil {
		o.Lighthouses = s.lighthouses
	}
	o.Relays, o.Peers = s.relays, append([]*lab.Host{}, o.Peers...)
	if version == ours {
		o.Settings = lab.Small().With(o.Settings)
	} else {
		o.Settings = roomy.With(o.Settings) // as in roomyIfNebula
	}
	return startNode(s.t, h, o)
}

// add starts a version on a new public host.
func (s *site) add(name, version string, o lab.DaemonOptions) node {
	s.t.Helper()
	return s.start(s.host(name, lab.NoNAT), version, o)
}

// addLighthouse starts one for the hosts that are started later.
func (s *site) addLighthouse(version string, o lab.DaemonOptions) node {
	s.t.Helper()
	h := s.host(fmt.Sprint("lighthouse", len(s.lighthouses)), lab.NoNAT)
	s.lighthouses, o.Lighthouses = append(s.lighthouses, h), []*lab.Host{h}
	return s.start(h, version, o)
}

// addRelay starts one for the hosts that are started later.
func (s *site) addRelay(version string) node {
	s.t.Helper()
	h := s.host("relay", lab.NoNAT)
	s.relays = append(s.relays, h)
	return s.start(h, version, lab.DaemonOptions{})
}

// addGateway starts a host that forwards to the machine behind it.
func (s *site) addGateway(name, version string, o lab.DaemonOptions) (node, *lab.LANHost) {
	s.t.Helper()
	h := s.host(name, lab.NoNAT)
	behind, err := h.AddLANHost()
	check(s.t, err)
	return s.start(h, version, asGatewayTo(h.LAN(), o)), behind
}

// asGatewayTo adds a network to a certificate, and rules that every release reads as opening it.
func asGatewayTo(network netip.Prefix, o lab.DaemonOptions) lab.DaemonOptions {
	rules := []map[string]string{
		{"port": "any", "proto": "any", "host": "any"},
		{"port": "any", "proto": "any", "host": "any", "local_cidr": network.String()},
	}
	o.Cert.UnsafeNetworks = append(o.Cert.UnsafeNetworks, network)
	o.Settings = o.Settings.With(lab.Settings{"firewall.inbound": rules, "firewall.outbound": rules})
	return o
}

func routeBehind(gateway *lab.Host) lab.Settings {
	return lab.Settings{"tun.unsafe_routes": []map[string]string{{"route": gateway.LAN().String(), "via": gateway.Overlay.String()}}}
}

func configured(s lab.Settings) lab.DaemonOptions { return lab.DaemonOptions{Settings: s} }

// runIn runs a command line, split at spaces, in a machine.
func runIn(t *testing.T, m lab.Machine, format string, args ...any) string {
	t.Helper()
	words := strings.Fields(fmt.Sprintf(format, args...))
	out, err := m.Run(t.Context(), words[0], words[1:]...)
	check(t, err)
	return out
}

// cableEnds are the addresses that layCable gives its two machines.
var cableEnds = [2]netip.Addr{netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("198.51.100.2")}

// layCable joins two machines by a link of their own, beside the fabric.
func layCable(t *testing.T, a, b lab.Machine) {
	t.Helper()
	// ip can name a namespace only by a process in it.
	tenant, err := b.Spawn(exec.Command("sleep", "60"), lab.Limits{})
	check(t, err)
	defer tenant.Kill()
	runIn(t, a, "ip link add cable type veth peer name cable netns %d", tenant.Pid())
	for i, m := range []lab.Machine{a, b} {
		runIn(t, m, "ip link set cable up")
		runIn(t, m, "ip addr add %s/24 dev cable", cableEnds[i])
	}
}

// answers reports whether a ping is answered within limit.
func answers(t testing.TB, from traffic.Endpoint, to netip.Addr, limit time.Duration) bool {
	t.Helper()
	const interval = 20 * time.Millisecond
	p, err := traffic.Ping(t.Context(), from, to, traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(limit / interval), Wait: 10 * interval})
	check(t, err)
	return p.Received > 0
}

// converse requires that a reaches b, and that checked TCP then crosses each way.
func converse(t *testing.T, a, b traffic.Endpoint) {
	t.Helper()
	if !answers(t, a, b.Addr, patience) {
		t.Fatalf("%s got no answer from %s", a.Addr, b.Addr)
	}
	for _, reverse := range []bool{false, true} {
		r, err := traffic.Bulk(t.Context(), a, b, traffic.BulkOptions{Streams: 2, Bytes: 128 << 10, Duration: patience, Reverse: reverse, Congestion: "cubic"})
		check(t, err)
		if err := r.Err(); err != nil || r.Bytes != 2*128<<10 {
			t.Fatalf("%s and %s exchanged %d bytes: %v", a.Addr, b.Addr, r.Bytes, err)
		}
	}
}

// TestFleetRoles runs a fleet with every role in it, in which one host differs
// from the rest. The ordinary hosts can meet only through the relay.
func TestFleetRoles(t *testing.T) {
	t.Parallel()
	for _, release := range fleetReleases {
		for _, cast := range [][2]string{{ours, release}, {release, ours}} {
			for _, role := range []string{"host", "lighthouse", "relay", "gateway"} {
				t.Run(fmt.Sprintf("%s %s among %s", cast[0], role, cast[1]), func(t *testing.T) {
					t.Parallel()
					playing := func(part string) string {
						if part == role {
							return cast[0]
						}
						return cast[1]
					}
					s := newSite(t, lab.Options{})
					s.addLighthouse(playing("lighthouse"), configured(lab.Settings{"tun.disabled": true}))
					relay := s.addRelay(playing("relay"))
					gateway, behind := s.addGateway("gateway", playing("gateway"), lab.DaemonOptions{})
					routed := configured(routeBehind(gateway.Host))
					host := s.start(s.host("host", lab.RandomPorts), playing("host"), routed)
					caller := s.start(s.host("caller", lab.RandomPorts), cast[1], routed)
					callee := s.start(s.host("callee", lab.RandomPorts), cast[1], routed)

					for _, n := range []node{host, caller, callee} {
						n.reach(relay, patience)
					}
					converse(t, host.v4(), behind.At(behind.Addr))
					converse(t, behind.At(behind.Addr), host.v4())
					// With two other hosts, the one under test both asks for a relay and is asked.
					converse(t, host.v4(), callee.v4())
					converse(t, caller.v4(), host.v4())
				})
			}
		}
	}
}
