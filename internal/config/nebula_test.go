package config_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/lab/binaries"
	"laneway/internal/pki/pkitest"
)

// Each of these files passes -test on at least one release of Nebula, and admits no more than it seems to, so it must load here.
var acceptedBySomeNebula = []string{
	"listen: {port: '4242', batch: many, read_buffer: -1}",
	"listen: 4242",
	"listen: {port: 1}\nlisten: {port: 2}",
	"listen.port: nonsense",
	"\ufefflisten:\r\n  port: 4242\r\n",
	"listen: {port: 1}\n---\nlisten: {port: 2}",
	"routines: 0\ntun: {mtu: 1300.0, dev: 7, tx_queue: lots}",
	"punchy: on\npunch_back: maybe",
	"punchy: {delay: 1, respond_delay: soon}",
	"static_host_map: []",
	"static_host_map: none",
	"static_host_map: {10.9.9.9: '192.0.2.1:4242'}",
	"static_map: {cadence: 30, network: ipv4}",
	"lighthouse: {hosts: 10.0.0.9, interval: 60s, advertise_addrs: nonsense}",
	"lighthouse: {hosts: {a: b}, serve_dns: true, dns: {port: domain}}",
	"lighthouse: {remote_allow_list: {10.0.0.0/8: off}, local_allow_list: {interfaces: {tun0: no}}}",
	"lighthouse: {remote_allow_list: {}, local_allow_list: {}, remote_allow_ranges: {}}",
	"preferred_ranges: 192.0.2.0/24\nlocal_range: 192.0.2.0/24",
	"preferred_ranges: [nonsense]",
	"relay: {relays: [lighthouse], use_relays: sometimes}",
	"logging: {level: WARNING, format: JSON}",
	"stats: {type: none, interval: never}",
	"sshd: {enabled: true}",
	"firewall: []",
	"firewall: {inbound_action: deny, conntrack: {tcp_timeout: 720, max_connections: 100000}}",
	"firewall: {inbound: [{proto: icmp, host: any}]}",
	"firewall: {inbound: [{proto: tcp, port: 1-70000, host: any}]}",
	"firewall: {inbound: [{proto: tcp, port: 0-65535, group: [a], comment: x}]}",
	"firewall: {inbound: [{proto: tcp, code: 22, groups: a}]}",
	"firewall: {inbound: [{proto: tcp, port: 22, host: }]}",
	"firewall: {inbound: [{proto: tcp, port: 22, host: [a, b]}]}",
	"firewall: {inbound: [{proto: tcp, port: 22, host: a, ca_name: [a, b]}]}",
	"firewall: {inbound: [{proto: tcp, port: 22, host: '', cidr: 10.0.0.1/24}]}",
	"x: &r {proto: tcp, host: any}\nfirewall: {inbound: [{<<: *r, port: 22}]}",
}

func TestWhatNebulaAcceptsLoads(t *testing.T) {
	c := pkitest.Config(pkitest.NewCA("ca").Issue(pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}, Versions: []cert.Version{1}}))
	dir := t.TempDir()
	write := func(name, text string) {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("ca.crt", c.CA)
	write("a.crt", c.Cert)
	write("a.key", c.Key)
	write("pki.yml", "pki: {ca: ca.crt, cert: a.crt, key: a.key}")

	accepts := func(version string) bool {
		binary, err := binaries.Binary(version)
		if err != nil {
			t.Fatal(err)
		}
		cmd := exec.CommandContext(t.Context(), binary, "-test", "-config", dir)
		cmd.Dir = dir
		return cmd.Run() == nil
	}
	for _, text := range acceptedBySomeNebula {
		write("case.yml", text)
		if !slices.ContainsFunc(binaries.Versions(), accepts) {
			t.Errorf("no Nebula accepts %q", text)
		}
		if _, err := config.Load(dir); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}
