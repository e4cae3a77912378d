package config

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"laneway/internal/qos"
)

// The least that loads without a warning. It goes last, so that line numbers count from a test's own text.
const (
	minimalPKI      = "pki: {ca: ca.crt, cert: host.crt, key: host.key}\n"
	minimalFirewall = "firewall: {outbound: [{proto: any, port: any, host: any}]}\n"
)

var (
	ip   = netip.MustParseAddr
	cidr = netip.MustParsePrefix
	sha  = strings.Repeat("ab", 32)

	compare = cmp.Options{
		cmpopts.EquateComparable(netip.Addr{}, netip.Prefix{}, netip.AddrPort{}), cmpopts.EquateEmpty(),
		cmp.Exporter(func(t reflect.Type) bool { return t.PkgPath() == "laneway/internal/config" }),
	}
)

func parse(text string) (*File, error) {
	text += "\n"
	if !strings.HasPrefix(text, "pki:") {
		text += minimalPKI
	}
	if !strings.HasPrefix(text, "firewall:") {
		text += minimalFirewall
	}
	return Parse("c.yml", []byte(text))
}

func mustParse(t *testing.T, text string) *File {
	t.Helper()
	f, err := parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func wantWarning(t *testing.T, warnings []Problem, want string) {
	t.Helper()
	if got := fmt.Sprint(warnings); (want == "") != (len(warnings) == 0) || !strings.Contains(got, want) {
		t.Errorf("warnings = %s, want %q", got, want)
	}
}

func TestEveryKeyReachesItsField(t *testing.T) {
	f, err := Load("testdata/full.yml")
	if err != nil {
		t.Fatal(err)
	}
	wantWarning(t, f.Warnings, "")
	list := func(prefix string, allow bool) AllowList {
		l, _ := NewAllowList(map[netip.Prefix]bool{cidr(prefix): allow})
		return l
	}
	want := &Config{
		PKI:         PKI{"ca.crt", "host.crt", "host.key", []string{sha}, false, 2},
		StaticHosts: []StaticHost{{ip("10.0.0.1"), []HostPort{{"192.0.2.1", 4242}, {"2001:db8::1", 4243}}}, {ip("10.0.0.2"), []HostPort{{"lh.example.com", 1}}}},
		StaticMap:   StaticMap{time.Minute, time.Second, "ip"},
		Lighthouse: Lighthouse{
			Hosts: []netip.Addr{ip("10.0.0.1")}, Interval: time.Minute, DNS: HostPort{"127.0.0.1", 5353}, DNSSuffix: "farm.internal",
			RemoteAllow:       RemoteAllowList{list("172.16.0.0/12", false), []AllowRange{{cidr("10.0.0.0/28"), list("192.0.2.0/24", true)}}},
			LocalAllow:        LocalAllowList{list("192.0.2.0/24", true), []string{"^eth.*$"}, true},
			AdvertiseAddrs:    []HostPort{{"198.51.100.1", 0}},
			CalculatedRemotes: []CalculatedRemote{{cidr("10.0.0.0/24"), cidr("192.0.2.0/24"), 4242}},
		},
		Listen: Listen{
			"::", 4242, 1000, 2000, RecvErrorPrivate, RecvErrorNever, 0x10, false, false,
			false,
			DSCP{Fixed: 34},
			[]RateCap{{[]netip.Prefix{cidr("198.51.100.0/24")}, 200e6}},
		},
		Routines: 4, Cipher: CipherChaChaPoly, PreferredRanges: []netip.Prefix{cidr("192.0.2.0/24")},
		Punchy: Punchy{true, true, 2 * time.Second, 3 * time.Second, true},
		Relay:  Relay{Relays: []netip.Addr{ip("10.0.0.2")}, TCPListen: ":443", TCPRemotes: map[netip.Addr][]HostPort{ip("10.0.0.2"): {{"relay.example.org", 443}}}},
		Tun: Tun{
			Dev: "lw0", MTU: 1440, TxQueue: 5000, DropMulticast: true, TunnelGSO: true,
			Routes: []Route{{cidr("10.0.0.0/25"), 8800}},
			UnsafeRoutes: []UnsafeRoute{
				{cidr("172.16.0.0/24"), []Gateway{{ip("10.0.0.9"), 1}}, 0, 0, true},
				{cidr("0.0.0.0/0"), []Gateway{{ip("10.0.0.8"), 3}, {ip("10.0.0.9"), 1}}, 1200, 100, false},
			},
			UseSystemRouteTable: true, SystemRouteTableBufferSize: 4096,
		},
		Userspace: Userspace{
			Enabled: true, SOCKS5: netip.MustParseAddrPort("127.0.0.1:1080"), HTTPProxy: netip.MustParseAddrPort("0.0.0.0:3128"), Password: hidden,
			Forward: []PortMap{{netip.MustParseAddrPort("127.0.0.1:8445"), HostPort{"files-a", 445}, false}},
			Expose:  []PortMap{{netip.MustParseAddrPort("[::]:53"), HostPort{"127.0.0.1", 5353}, true}},
		},
		Handshakes: Handshakes{50 * time.Millisecond, 20},
		Timers:     Timers{2 * time.Second, 3 * time.Second, 4 * time.Second},
		Tunnels:    Tunnels{true, time.Hour},
		Firewall: Firewall{
			Inbound:       []Rule{{Proto: ProtoTCP, Ports: PortRange{200, 901}, Groups: []string{"a", "b"}, LocalCIDR: cidr("172.16.0.0/24"), CAName: "ca"}},
			Outbound:      []Rule{{}},
			InboundAction: ActionReject, OutboundAction: ActionReject, DefaultLocalCIDRAny: true,
			Conntrack: Conntrack{time.Minute, 2 * time.Minute, 3 * time.Minute},
		},
		Logging: Logging{slog.LevelDebug, true, true, "15:04"},
		Stats:   Stats{StatsPrometheus, 10 * time.Second, "127.0.0.1:2003", "udp", "p", "127.0.0.1:9242", "/metrics", "n", "s", true, true, []string{"files-*"}},
		Lanes:   Lanes{16, true, OpenAlways, PortRange{50000, 50127}, true, true, true, true, Links{[]string{"wg0"}, []string{"eth1", "wwan*"}, []string{"eth0.7"}}, NAT{200, 0}},
		Traffic: Traffic{Classes: []ClassRule{{Rule{Proto: ProtoTCP, Ports: PortRange{2049, 2049}, Groups: []string{"render"}}, qos.Bulk}}},
		Control: Control{"/run/x.sock"},
		LocalAPI: LocalAPI{
			Control: LocalSocket{Path: "/run/c.sock", Group: "ops"},
			Info:    LocalSocket{Enabled: true, Path: "/run/i.sock", Group: "33", Mode: 0o666},
		},
		State: State{"/srv/state"},
		Fleet: Fleet{Policy: "pinned", Authorities: []HostPort{{"fleet.example.org", 4280}}, AdmitUnconfirmed: true},
	}
	if diff := cmp.Diff(want, f.Config, compare); diff != "" {
		t.Error(diff)
	}
	for _, s := range settings(f.Config) {
		if !f.Sets(s.key) {
			t.Errorf("testdata/full.yml does not set %s", s.key)
		}
	}
}

func TestConfigAsPeopleWriteIt(t *testing.T) {
	const pki = "pki:\n  ca: ca.crt\n  cert: host.crt\n  key: host.key\n"
	same := func(*Config) {}
	for _, tc := range []struct {
		text    string
		change  func(*Config)
		warning string
	}{
		{"\ufefflisten:\r\n  port: '4242'\r\n", func(c *Config) { c.Listen.Port = 4242 }, ""},
		{"punchy: {punch: on, respond: 'YES'}", func(c *Config) { c.Punchy.Punch, c.Punchy.Respond = true, true }, ""},
		{"listen: {dscp: EF}", func(c *Config) { c.Listen.DSCP.Fixed = 46 }, ""},
		{"listen: {dscp: 0x0a}", func(c *Config) { c.Listen.DSCP.Fixed = 10 }, ""},
		{"listen: {dscp: inherit}", func(c *Config) { c.Listen.DSCP.Inherit = true }, ""},
		{"listen: {rate_caps: {range: [192.0.2.1/24, '::/0'], rate: 1.5gbps}}", func(c *Config) {
			c.Listen.RateCaps = []RateCap{{[]netip.Prefix{cidr("192.0.2.0/24"), cidr("::/0")}, 1.5e9}}
		}, ""},
		{"lanes: {count: 8}", func(c *Config) { c.Lanes.CountSet = true }, ""},
		{"punchy: true\npunch_back: y", func(c *Config) { c.Punchy.Punch, c.Punchy.Respond = true, true }, ""},
		{"punchy: {respond: false}\npunch_back: true", same, ""},
		{"tun: {routines: 2}\nlisten: {routines: 3}", func(c *Config) { c.Routines = 3 }, ""},
		{"local_range: 192.0.2.7/24", func(c *Config) { c.PreferredRanges = []netip.Prefix{cidr("192.0.2.0/24")} }, ""},
		{"listen: {udp_offloads: false, gso: true}", func(c *Config) { c.Listen.GSO, c.Listen.GRO = false, false }, ""},
		{"tun: {use_offloads: no}", func(c *Config) { c.Tun.TSO, c.Tun.USO = false, false }, ""},
		{"listen:\n  host: '[::]'", func(c *Config) { c.Listen.Host = "::" }, ""},
		{"listen: {send_recv_error: false}", func(c *Config) { c.Listen.SendRecvError = RecvErrorNever }, ""},
		{"tun:\n  routes:\n  dev: ''\nstatic_host_map:\nlighthouse:\n  hosts:", same, ""},
		{"relay: {am_relay: true, relays: [10.0.0.2]}", func(c *Config) { c.Relay = Relay{AmRelay: true} }, ""},
		{"x-base: &b {port: 1, read_buffer: 2}\nlisten: {port: 7, <<: *b}", func(c *Config) { c.Listen.Port, c.Listen.ReadBuffer = 7, 2 }, ""},
		{"tun: {windows_bypass_wdf: true, pin_threads: false}\nsshd: {enabled: false, listen: x}", same, ""},

		{pki + "  blocklist: " + sha + ", " + sha, func(c *Config) { c.PKI.Blocklist = []string{sha, sha} }, "c.yml:5: pki.blocklist: read as a list"},
		{pki + "  blocklist: [" + strings.ToUpper(sha) + "]", func(c *Config) { c.PKI.Blocklist = []string{sha} }, "lower case"},
		{pki + "  blocklist:\r\n  - ' SHA256:" + strings.Repeat("AB:", 31) + "AB '\r\n", func(c *Config) { c.PKI.Blocklist = []string{sha} }, "lower case"},
		{pki + "  blacklist: [" + sha + "]", func(c *Config) { c.PKI.Blocklist = []string{sha} }, "rename it"},
		{"lighthouse: {interval: 60s}", func(c *Config) { c.Lighthouse.Interval = time.Minute }, "read as 1m0s"},
		{"lighthouse: {hosts: 10.0.0.1}", same, "no entry in static_host_map, so it cannot be reached; ignored"},
		{"listen.port: 4242", func(c *Config) { c.Listen.Port = 4242 }, "key with a dot"},
		{"listen: {port: 1}\nlisten.port: 2", func(c *Config) { c.Listen.Port = 1 }, "key with a dot"},
		{"listen: {port: 1}\nlisten: {port: 2}", func(c *Config) { c.Listen.Port = 2 }, "c.yml:2: listen: repeated, so the value on line 1"},
		{"listen: {port: 010}", func(c *Config) { c.Listen.Port = 8 }, "octal"},
		{"handshakes: {try_interval: 100}", same, "a duration with a unit"},
		{"tun: {mtu: 1.5}", same, `got "1.5"; ignored`},
		{"tun: {disabled: true, routes: [{route: x}]}", func(c *Config) { c.Tun.Disabled = true }, "mtu is missing; ignored"},
		{"listen: 4242", same, "expected a section"},
		{"lighthouse:\n  am_lighthose: true", same, "c.yml:2: lighthouse.am_lighthose: unknown key; ignored. Did you mean lighthouse.am_lighthouse?"},
		{"unsafe_routes: []", same, "Did you mean tun.unsafe_routes?"},
		{"Listen: {port: 1}", same, "Did you mean listen?"},
		{"sshd: {enabled: true}", same, "laneway status"},
	} {
		t.Run(tc.text, func(t *testing.T) {
			want := mustParse(t, "").Config
			tc.change(want)
			f := mustParse(t, tc.text)
			if diff := cmp.Diff(want, f.Config, compare); diff != "" {
				t.Error(diff)
			}
			wantWarning(t, f.Warnings, tc.warning)
		})
	}
}

func TestErrorsNameThePlaceAndCause(t *testing.T) {
	const caps, classes = "listen:\n  rate_caps:\n  - ", "traffic:\n  classes:\n  - "
	for text, want := range map[string]string{
		"listen: {dscp: 184}": "listen.dscp: expected inherit, a name such as ef",

		caps + "{range: '::/0', rate: 200}":                "c.yml:3: listen.rate_caps[0].rate: expected a rate in bits",
		caps + "{range: '::/0', rate: 20 MB/s}":            "expected a rate in bits",
		caps + "{range: '::/0', rate: 0 Mbit}":             "from 100 kbit/s",
		caps + "{range: '::/0', rate: 1Mbit, group: a}":    "c.yml:3: listen.rate_caps[0].group: unknown key",
		caps + "{range: '::/0', rate: 1Mbit, rate: 2Mbit}": "given twice in one cap",
		caps + "{rate: 1 Mbit}":                            "range is missing",
		caps + "{range: ['::/0', '::1/0'], rate: 1Mbit}":   "::/0 has a cap already",

		classes + "{group: a}":                        "c.yml:3: traffic.classes[0]: class is missing",
		classes + "{group: a, class: fast}":           "expected one of bulk, interactive, normal, urgent",
		classes + "{grup: a, class: bulk}":            "c.yml:3: traffic.classes[0].grup: unknown key",
		classes + "{group: , class: bulk}":            "group: is empty, which would match everything",
		classes + "{groups: [], class: bulk}":         "groups: is empty",
		classes + "{host: [a, b], class: bulk}":       "traffic.classes[0].host: expected",
		classes + "{port: 70000, class: bulk}":        "traffic.classes[0].port",
		classes + "{port: 1, port: 2, class: urgent}": "given twice in one rule",

		"\ncipher: rot13":               `c.yml:2: cipher: expected one of aes, chachapoly, got "rot13"`,
		"lanes:\n  count: 65":           `c.yml:2: lanes.count: expected a whole number from 0 to 64, got "65"`,
		"lanes: {ports: 9-1}":           "lanes.ports: expected a rising range",
		"listen:\n\tport: 1":            "c.yml:2: invalid YAML: found character that cannot start any token (indent with spaces",
		"```yaml\nlisten: {}\n```":      "line 1 has a Markdown fence",
		"pki:\n  ca:\u00a0a\n  cert: b": "line 2 has a no-break space",
		"listen: {port: {{ port }}}":    "unfilled {{ template }}",
		"pki: {ca: a, cert: b}":         "c.yml: pki.key: is missing",
		"pki: {ca: a, cert: b, k: c}":   "is missing: give a path or inline PEM\nwarning: c.yml:1: pki.k: unknown key",

		"pki: {ca: a, cert: b, key: 'pkcs11:id=1'}":                               "pki.key: PKCS#11 keys are not supported",
		"lighthouse: {am_lighthouse: true}":                                       "needs a fixed listen.port",
		"lighthouse: {hosts: [10.0.0.1]}":                                         "lighthouse.hosts: 10.0.0.1 has no entry in static_host_map",
		"static_host_map: {10.0.0.1: [192.0.2.1]}":                                "static_host_map.10.0.0.1[0]: expected an address and port",
		"lighthouse: {remote_allow_list: {10.0.0.0/8: true, 10.1.0.0/16: false}}": `add an entry for "0.0.0.0/0"`,
		"lighthouse: {local_allow_list: {interfaces: {a: true, b: false}}}":       "all true or all false",
		"lighthouse: {local_allow_list: {interfaces: {'(': true}}}":               "a regular expression",
		"tun: {unsafe_routes: [{route: 1.0.0.0/8}]}":                              "tun.unsafe_routes[0]: via is missing",
		"tun: {routes: [{route: 1.0.0.0/8, mtu: 499}]}":                           "tun.routes[0].mtu: expected a whole number from 500",
		"stats: {type: graphite, host: 'a:1'}":                                    "graphite needs stats.interval",
		"cipher: x\nlogging: {level: loud}":                                       "\nc.yml:2: logging.level",
	} {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error = %v, want %q", text, err, want)
		}
	}
}

func TestHostileFilesAreRefused(t *testing.T) {
	bomb := "a0: &a0 [x, x, x, x, x, x, x, x, x]\n"
	for i := 1; i < 12; i++ {
		bomb += fmt.Sprintf("a%d: &a%d [%s]\n", i, i, strings.Repeat(fmt.Sprintf("*a%d, ", i-1), 9))
	}
	for text, want := range map[string]string{
		bomb: "too many values",
		"a: &a " + strings.Repeat("x", 1<<16) + "\nb: [" + strings.Repeat("*a, ", 200) + "]": "too many values",
		"a: &a [*a]":     "alias contains itself",
		"a: &a {<<: *a}": "alias contains itself",
	} {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: error = %v, want %q", text, err, want)
		}
	}
	if _, err := Load("/dev/zero"); err == nil || !strings.Contains(err.Error(), "larger than 10 MiB") {
		t.Errorf("endless file: error = %v", err)
	}
	var unknown strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&unknown, "k%d: 1\n", i)
	}
	if n := len(mustParse(t, unknown.String()).Warnings); n != maxProblems+1 {
		t.Errorf("%d warnings, want %d", n, maxProblems+1)
	}
}

func TestNoKeyIsEverPrinted(t *testing.T) {
	const body = "c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0c2U="
	const pem = `"-----BEGIN NEBULA X25519 PRIVATE KEY-----\n` + body + `\n-----END NEBULA X25519 PRIVATE KEY-----"`
	for _, text := range []string{
		"pki: {ca: a, cert: b, key: " + pem + "}",
		"pki: {ca: a, cert: b, key: " + body + "}",
		"pki: {ca: a, cert: b, key: c, " + body + "}",
		"pki: {ca: a, cert: b, key: 'pkcs11:pin-value=c2VjcmV0'}",
		"pki: {ca: a, cert: b, key: c, blocklist: " + pem + "}",
		"sshd: {enabled: true, host_key: c2VjcmV0}",
		"password: c2VjcmV0",
		"cipher: " + pem,
	} {
		f, err := parse(text)
		shown := fmt.Sprint(err)
		if err == nil {
			shown = f.Redacted() + fmt.Sprint(f.Warnings)
		}
		if strings.Contains(shown, "c2VjcmV0") {
			t.Errorf("%s shows:\n%s", text, shown)
		}
	}
}

func TestRedactedLoadsAsTheSameConfig(t *testing.T) {
	f, err := Load("testdata/full.yml")
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse("dump", []byte(f.Redacted()))
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(f.Config, again.Config, compare); diff != "" {
		t.Error(diff)
	}
}

func FuzzParse(f *testing.F) {
	for _, path := range []string{"testdata/full.yml", "../../examples/config.yml"} {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data, []byte("x-a: &a {port: 0}\nlisten: {<<: [*a]}\npki.blocklist: a b\npunchy: yes"))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		file, err := load(&report{}, "dir", []source{{"a.yml", first}, {"b.yml", second}})
		if err != nil {
			return
		}
		if changes := Diff(file.Config, Reloaded(file.Config, Default())); len(changes.NeedRestart) > 0 {
			t.Errorf("a reload changed %v", changes.NeedRestart)
		}
		if dump := file.Redacted(); strings.Contains(dump, "PRIVATE KEY") {
			t.Errorf("the dump shows a key:\n%s", dump)
		}
		file.Config.Lighthouse.LocalAllow.AllowInterface("eth0")
		_, _ = file.CheckOverlay([]netip.Prefix{cidr("10.0.0.1/24")})
	})
}
