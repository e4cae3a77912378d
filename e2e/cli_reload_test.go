package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestReloadNewCertificatesAtBothEndsUnderLoad(t *testing.T) {
	t.Parallel()
	for _, version := range []string{ours, "1.11.1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			l, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, version))
			a, b := n[0], n[1]
			a.reach(b, patience)
			busy := loadBothWays(a, b)
			next, err := lab.NewCA("next", cert.Curve_CURVE25519)
			check(t, err)
			for _, n := range []node{a, b} {
				check(t, errors.Join(n.Trust(l.CA, next), n.Reload()))
			}
			if version == ours {
				a.awaitLanes(b)
			}
			time.Sleep(time.Second) // nothing shows when a Nebula daemon has reloaded

			check(t, errors.Join(a.Recertify(lab.CertOptions{CA: next}), b.Recertify(lab.CertOptions{CA: next})))
			check(t, errors.Join(a.Reload(), b.Reload()))
			eventually(t, 2*patience, func() error {
				if a.peer(b).Certificate.Fingerprint != b.Identity.Fingerprints[0] ||
					version == ours && b.peer(a).Certificate.Fingerprint != a.Identity.Fingerprints[0] {
					return errors.New("the tunnel still has an old certificate")
				}
				return nil
			})
			if version == ours {
				a.awaitLanes(b)
			}
			time.Sleep(time.Second) // to load the new tunnel too

			busy.finish()
			busy[0].stallsAtMost(time.Second).losesAtMost(0.001)
			busy[1].stallsAtMost(time.Second).losesAtMost(0.001).onceInOrder()
			if version == ours {
				busy[0].onceInOrder()
			}
		})
	}
}

func TestReloadOfABrokenFileChangesNothing(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	busy := loadBothWays(a, b)
	a.awaitLanes(b)
	before, tunnel := a.status().Host, a.peer(b).LocalIndex

	// Each attempt also holds good changes, which would stop the load if they got through.
	check(t, a.Configure(lab.Settings{"firewall.inbound": nil, "firewall.outbound": nil, "tun.mtu": 1000}))
	check(t, os.WriteFile(a.File("host.key"), b.Identity.KeyPEM, 0o600))
	wantOutput(t, a.command(1, "reload"), `nothing has changed: .*pki\.`)
	check(t, a.Recertify(lab.CertOptions{Networks: []netip.Prefix{netip.MustParsePrefix("100.64.9.9/16")}}))
	wantOutput(t, a.command(1, "reload"), `nothing has changed: .*pki\.cert`)
	check(t, a.Recertify(lab.CertOptions{}))
	check(t, a.Configure(lab.Settings{"firewall.inbound": []map[string]string{{"port": "http", "proto": "tcp", "host": "any"}}}))
	wantOutput(t, a.command(1, "reload"), `nothing has changed: .*firewall\.inbound`)
	check(t, os.WriteFile(a.ConfigPath(), []byte("pki: [unclosed"), 0o600))
	refusal := a.status().Host.ReloadError
	check(t, a.Reload())
	eventually(t, patience, func() error {
		if a.status().Host.ReloadError == refusal {
			return errors.New("SIGHUP has not been refused")
		}
		return nil
	})
	wantOutput(t, a.command(0, "status"), "^warn +The last reload was refused")

	for _, l := range busy.finish() {
		l.onceInOrder().stallsAtMost(time.Second).losesAtMost(0.001)
	}
	after := a.status().Host
	if after.MTU != before.MTU || after.RulesHash != before.RulesHash ||
		after.Certificate.Fingerprint != before.Certificate.Fingerprint || a.peer(b).LocalIndex != tunnel {
		t.Errorf("the host went from %+v to %+v, or the tunnel was replaced", before, after)
	}

	check(t, a.Configure(lab.Settings{"firewall.inbound": nil, "pki.blocklist": b.Identity.Fingerprints}))
	a.command(0, "reload")
	if a.hasProblem("config") || len(a.status().Peers) > 0 {
		t.Error("the repaired file did not clear the problem and end the blocklisted tunnel")
	}
}

func TestReloadAppliesWhatItReports(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	wantOutput(t, a.command(0, "reload"), "nothing new")

	check(t, a.Recertify(lab.CertOptions{}))
	check(t, a.Configure(lab.Settings{
		"firewall.inbound":  nil,
		"listen.port":       4243,
		"logging.format":    "json",
		"tun.mtu":           1200,
		"tun.unsafe_routes": []map[string]string{{"route": "10.99.0.0/16", "via": b.Host.Overlay.String()}},
		"stats":             map[string]string{"type": "prometheus", "listen": a.Host.Underlay().String() + ":9100", "path": "/metrics", "interval": "1ms", "namespace": "nebula"},
	}))
	report := commandJSON[api.Reload](a, "reload")
	for _, key := range []string{"firewall.inbound", "logging.format", "pki.cert", "pki.key", "stats.type", "tun.mtu", "tun.unsafe_routes"} {
		if !slices.Contains(report.Applied, key) {
			t.Errorf("%s is not among %v", key, report.Applied)
		}
	}
	if !slices.Equal(report.NeedRestart, []string{"listen.port"}) || len(report.Warnings) > 0 {
		t.Errorf("got %+v", report)
	}
	wantOutput(t, a.command(0, "status"), "MTU 1200.*:4242", "listen.port wait for a restart")
	wantOutput(t, a.Log(), `^\{.*"Reloaded"`)
	routes, err := a.Host.Run(t.Context(), "ip", "route")
	check(t, err)
	wantOutput(t, routes, "^10.99.0.0/16 dev "+lab.TUN)

	const probes = 5
	ping, err := traffic.Ping(t.Context(), b.v4(), a.Host.Overlay, traffic.PingOptions{Count: probes})
	check(t, err)
	if ping.Received > 0 {
		t.Error("the new firewall let a ping in")
	}

	conn, err := b.Host.Dial(t.Context(), netip.AddrPortFrom(a.Host.Underlay(), 9100))
	check(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /metrics HTTP/1.0\r\n\r\n")
	page, err := io.ReadAll(conn)
	check(t, err)
	wantOutput(t, string(page), "^nebula_hostmap_main_hosts 1$", fmt.Sprintf("^nebula_firewall_incoming_dropped_no_rule %d$", probes))
	for reason := range a.status().Drops {
		wantOutput(t, string(page), fmt.Sprintf(`^laneway_drops_total\{reason=%q\} `, reason))
	}
}

func TestWhatTheKernelTurnsDownStaysAProblemUntilAReloadFixesIt(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Settings = lab.Settings{"stats.type": "prometheus", "stats.path": "/metrics", "stats.listen": "192.0.2.99:9100"}
	_, nodes := newFleet(t, lab.Options{}, o)
	a := nodes[0]
	eventually(t, patience, func() error {
		if !a.hasProblem("config") {
			return errors.New("the start's failure to listen is not a problem")
		}
		return nil
	})
	a.command(0, "reload")
	wantOutput(t, a.command(0, "status"), "^warn .* not in force: stats.listen")

	_, err := a.Host.Run(t.Context(), "ip", "address", "add", "192.0.2.99/32", "dev", "lo")
	check(t, err)
	a.command(0, "reload")
	wantOutput(t, a.command(0, "status"), "No problems")
}
