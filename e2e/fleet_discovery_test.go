package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/lab"
)

var (
	onlyV1     = lab.CertOptions{Versions: []cert.Version{cert.Version1}}
	onlyV2     = lab.CertOptions{Versions: []cert.Version{cert.Version2}, IPv6: true}
	v1AndV2    = lab.CertOptions{Versions: []cert.Version{cert.Version1, cert.Version2}, IPv6: true}
	oursOrLast = []string{ours, "1.11.1"}
)

// forVersions runs a parallel subtest for each version.
func forVersions(t *testing.T, versions []string, test func(t *testing.T, version string)) {
	t.Parallel()
	for _, version := range versions {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}

// The certificate on the tunnel to a lighthouse decides the form of the messages.
func TestDiscoveryInBothMessageForms(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(version, lab.DaemonOptions{Cert: v1AndV2})
		oldNebula, oldOurs := s.add("old-nebula", "1.9.5", lab.DaemonOptions{}), s.add("old-ours", ours, lab.DaemonOptions{})
		newNebula, newOurs := s.add("new-nebula", "1.11.1", lab.DaemonOptions{Cert: onlyV2}), s.add("new-ours", ours, lab.DaemonOptions{Cert: onlyV2})
		newOther := s.add("new-other", ours, lab.DaemonOptions{Cert: onlyV2})
		converse(t, oldOurs.v4(), oldNebula.v4())
		converse(t, oldOurs.v4(), newOurs.v4())
		converse(t, newOther.v4(), oldOurs.v4())
		converse(t, newOurs.v6(), newNebula.v6())
		converse(t, newNebula.v6(), newOther.v6())
	})
}

func TestDiscoveryAsksEveryLighthouse(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{}).Kill()
	for _, version := range []string{ours, "1.6.1"} {
		s.addLighthouse(version, lab.DaemonOptions{})
	}
	asker := s.add("asker", ours, lab.DaemonOptions{})
	for i, only := range s.lighthouses[1:] {
		converse(t, asker.v4(), s.add(fmt.Sprint("sought", i), ours, lab.DaemonOptions{Lighthouses: []*lab.Host{only}}).v4())
	}
}

func TestDiscoveryOutlivesEveryLighthouseAndRefillsOne(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		first, second := s.addLighthouse(version, lab.DaemonOptions{}), s.addLighthouse(ours, lab.DaemonOptions{})
		// Short timers, so that the tunnels to the lighthouses are given up during the load.
		brisk := configured(lab.Settings{"lighthouse.interval": 1, "timers.connection_alive_interval": 1, "timers.pending_deletion_interval": 2})
		a, b, old := s.add("a", ours, brisk), s.add("b", ours, brisk), s.add("old", "1.9.5", brisk)
		a.reach(b, patience)
		a.reach(old, patience)
		busy := loadBothWays(a, b)
		a.awaitLanes(b)
		tunnels := [2]uint32{a.peer(b).LocalIndex, a.peer(old).LocalIndex}

		first.Kill()
		second.Kill()
		eventually(t, patience, func() error {
			if peers := a.status().Peers; len(peers) != 2 {
				return fmt.Errorf("a still has %d peers", len(peers))
			}
			return nil
		})
		converse(t, a.v4(), old.v4())
		for _, l := range busy.finish() {
			l.onceInOrder().stallsAtMost(time.Second).losesAtMost(0.001)
		}
		if tunnels != [2]uint32{a.peer(b).LocalIndex, a.peer(old).LocalIndex} {
			t.Error("a tunnel was replaced")
		}

		check(t, first.Start())
		newcomer := s.add("newcomer", ours, lab.DaemonOptions{})
		for _, n := range []node{a, b, old} {
			newcomer.reach(n, patience)
		}
	})
}

// The host sought is frozen, so the asker's status goes on listing what it tries.
func TestDiscoveryHonoursAllowListsAndAdvertisedAddresses(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(version, configured(lab.Settings{"lighthouse.remote_allow_list": map[string]bool{"192.0.2.4/32": false}}))
		h := s.host("sought", lab.NoNAT)
		for i := 1; i <= 5; i++ {
			runIn(t, h.Machine, "ip addr add 192.0.2.%d/32 dev eth0", i)
		}
		layCable(t, h.Machine, s.lighthouses[0].Machine)
		sought := s.start(h, ours, configured(lab.Settings{
			"lighthouse.advertise_addrs":  []string{"203.0.113.1:0", "203.0.113.2:999"},
			"lighthouse.local_allow_list": map[string]any{"192.0.2.2/32": false, "::/0": false, "interfaces": map[string]bool{"cab.*": false}},
		}))
		asker := s.add("asker", ours, configured(lab.Settings{
			"lighthouse.remote_allow_list":   map[string]bool{"192.0.2.3/32": false},
			"lighthouse.remote_allow_ranges": map[string]any{h.Overlay.String() + "/32": map[string]bool{"192.0.2.5/32": false}},
		}))
		s.add("witness", ours, lab.DaemonOptions{}).reach(sought, patience)
		check(t, sought.Pause())

		want := []string{h.Endpoint().String(), "192.0.2.1:4242", "203.0.113.1:4242", "203.0.113.2:999"}
		eventually(t, patience, func() error {
			answers(t, asker.v4(), h.Overlay, 20*time.Millisecond)
			var tried []string
			for _, pending := range asker.status().Pending {
				for _, remote := range pending.Remotes {
					tried = append(tried, remote.String())
				}
			}
			if slices.Sort(tried); !slices.Equal(tried, want) {
				return fmt.Errorf("the asker tries %v, want %v", tried, want)
			}
			return nil
		})
	})
}

func TestDiscoveryRefusesAHandshakeFromABarredAddress(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	barred := s.host("barred", lab.NoNAT)
	picky := s.add("picky", ours, configured(lab.Settings{"lighthouse.remote_allow_list": map[string]bool{barred.Underlay().String() + "/32": false}}))
	knowing := lab.DaemonOptions{Peers: []*lab.Host{picky.Host}}
	s.add("welcome", ours, knowing).reach(picky, patience)
	if answers(t, s.start(barred, ours, knowing).v4(), picky.Host.Overlay, time.Second) {
		t.Error("the barred host got a tunnel")
	}
}

func TestDiscoveryCalculatesAnAddress(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	guess := map[string]any{lab.OverlayNet.String(): []map[string]any{{"mask": "10.0.0.0/16", "port": lab.Port}}}
	a := s.add("a", ours, configured(lab.Settings{"lighthouse.calculated_remotes": guess}))
	converse(t, a.v4(), s.add("b", "1.9.5", lab.DaemonOptions{}).v4())
}

// withHostsFile returns a file, and a program that runs our daemon with it for /etc/hosts, in a mount namespace of its own.
func (s *site) withHostsFile(h *lab.Host) (hosts, wrapper string) {
	hosts = filepath.Join(s.Dir, "hosts")
	return hosts, s.withMounts(h, fmt.Sprintf("mount --bind %q /etc/hosts", hosts))
}

// withMounts returns a program that runs a shell command and then our daemon, in a mount namespace of their own.
func (s *site) withMounts(h *lab.Host, mounts string) string {
	script, wrapper := filepath.Join(s.Dir, "script"), filepath.Join(s.Dir, "with-mounts")
	check(s.t, os.WriteFile(script, fmt.Appendf(nil, `#!/bin/sh
exec unshare --mount sh -c '%s && exec "$@"' sh %q "$@"
`, mounts, software(s.t, ours).Binary), 0o600))
	// A child makes the copy that runs, since another test's fork may hold ours open for writing.
	runIn(s.t, h.Machine, "install -m 700 %s %s", script, wrapper)
	return wrapper
}

func TestDiscoveryFollowsANameInTheStaticMap(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	old := s.add("named", "1.11.1", lab.DaemonOptions{})

	hosts, wrapper := s.withHostsFile(old.Host)
	publish := func() { check(t, os.WriteFile(hosts, fmt.Appendln(nil, old.Host.Underlay(), "named.test"), 0o600)) }
	publish()
	a := s.add("a", ours, lab.DaemonOptions{Binary: wrapper, Settings: lab.Settings{
		"static_host_map":    map[string]string{old.Host.Overlay.String(): "named.test:4242"},
		"static_map.cadence": "200ms",
	}})
	converse(t, a.v4(), old.v4())

	check(t, old.Stop())
	check(t, old.Host.ChangeAddress())
	check(t, old.Start())
	publish()
	converse(t, a.v4(), old.v4())
}

// The link appears after the tunnel, so the host must both ask the lighthouse
// again and try what it learns, which Nebula does by counting packets.
func TestDiscoveryMovesToAPreferredRange(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{Path: lab.Path{Delay: 2 * time.Millisecond}})
		s.addLighthouse(ours, lab.DaemonOptions{})
		preferred := netip.PrefixFrom(cableEnds[0], 24).Masked()
		a := s.add("a", ours, configured(lab.Settings{"preferred_ranges": []string{preferred.String()}, "timers.requery_wait_duration": "1s"}))
		b := s.add("b", version, configured(lab.Settings{"lighthouse.interval": 1}))
		a.reach(b, patience)
		busy := loadBothWays(a, b)
		if version == ours {
			a.awaitLanes(b)
		}

		layCable(t, a.Host.Machine, b.Host.Machine)
		eventually(t, 2*patience, func() error {
			peer := a.peer(b)
			for _, lane := range append(peer.Lanes, peer.Base) {
				if lane.Remote.Addr() != cableEnds[1] {
					return fmt.Errorf("lane %d goes to %s", lane.Number, lane.Remote)
				}
			}
			return nil
		})
		if version == ours {
			a.awaitLanes(b)
		}
		busy.finish()
		busy[0].stallsAtMost(time.Second)
		busy[1].stallsAtMost(time.Second).onceInOrder()
		if version == ours {
			busy[0].onceInOrder()
		}
	})
}

func TestDiscoveryByDNSOnALighthouse(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		lighthouse := s.addLighthouse(version, lab.DaemonOptions{Cert: v1AndV2, Settings: lab.Settings{"lighthouse.serve_dns": true}})
		old, dual := s.add("Old", "1.6.1", lab.DaemonOptions{}), s.add("dual", ours, lab.DaemonOptions{Cert: onlyV2})
		old.reach(lighthouse, patience)
		dual.reach(lighthouse, patience)
		unknown := "NXDOMAIN"
		if version == ours {
			lighthouse.status() // a tunnel carries packets an instant before its name is recorded, and this waits for that
			// So soon after the start, a host may have yet to report.
			unknown = "SERVFAIL"
		}

		var conn net.Conn
		check(t, old.Host.Do(func() (err error) {
			conn, err = net.Dial("udp", netip.AddrPortFrom(lighthouse.Host.Overlay, 53).String())
			return err
		}))
		defer conn.Close()
		for _, c := range []struct {
			name string
			kind uint16
			want string
		}{
			{"oLD.", dns.TypeA, old.Host.Overlay.String()},
			{"dual.", dns.TypeA, dual.Host.Overlay.String()},
			{"dual.", dns.TypeAAAA, dual.Host.Overlay6.String()},
			{"old.", dns.TypeAAAA, "NOERROR"},
			{"nobody.", dns.TypeA, unknown},
		} {
			reply, _, err := new(dns.Client).ExchangeWithConn(new(dns.Msg).SetQuestion(c.name, c.kind), &dns.Conn{Conn: conn})
			check(t, err)
			got := dns.RcodeToString[reply.Rcode]
			if len(reply.Answer) > 0 {
				got = dns.Field(reply.Answer[0], 1)
			}
			if got != c.want {
				t.Errorf("%s %s is %s, want %s", c.name, dns.TypeToString[c.kind], got, c.want)
			}
		}
	})
}
