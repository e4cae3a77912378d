package fleetcmd

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/cli/certcmd"
	"laneway/internal/config"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// takeExport gives a host its exported file, and returns what a Nebula would then run with.
func (h *host) takeExport(args ...string) (*config.Config, pki.Material) {
	t := h.rig.t
	t.Helper()
	write(t, h.file(memberFile), h.rig.run(append([]string{"export"}, args...)...))
	f, err := config.Load(h.dir)
	check(t, err)
	m, err := pki.Read(f.Config.PKI)
	check(t, err)
	return f.Config, m
}

func (h *host) goOffline() {
	h.stop()
	h.await("offline", func() bool { return !h.rig.row(h.cert().Name()).Online })
}

func TestExportedRulesMeanWhatTheSharedOnesDo(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.sign("--name", "gate", "--networks", "10.42.0.2/16", "--unsafe-networks", "172.16.0.0/24", "--groups", "files", "--out-crt", r.file("gate.crt"), "--out-key", r.file("gate.key"))
	r.sign("--name", "plain", "--networks", "10.42.0.3/16", "--groups", "files", "--out-crt", r.file("plain.crt"), "--out-key", r.file("plain.key"))
	rules := read(t, filepath.Join("..", "..", "config", "testdata", "shared_rules.yml"))
	r.run("policy", write(t, r.newHost().file("rules.yml"), rules))
	shared, err := config.ParseSharedRules("rules.yml", []byte(rules))
	check(t, err)
	const overlay, omitted = "10.42.0.0/16", "the whole rule is left out"
	for name, locals := range map[string][]string{
		"gate":  {overlay, overlay, overlay, overlay, "172.16.0.0/24", "0.0.0.0/0", overlay},
		"plain": {"", "", "", "", omitted, "", ""},
	} {
		var want []config.Rule
		for i, rule := range slices.Concat(shared.Firewall.Inbound, shared.Groups["files"].Inbound, shared.Groups["files"].Outbound) {
			rule.LocalCIDR, _ = netip.ParsePrefix(locals[i])
			if rule.AnyLocal = false; locals[i] != omitted {
				want = append(want, rule)
			}
		}
		h := r.newHost()
		write(t, h.file(configFile), fmt.Sprintf("pki: {ca: %s, key: %s}", r.file("ca.crt"), r.file(name+".key")))
		if cfg, _ := h.takeExport(name); !reflect.DeepEqual(slices.Concat(cfg.Firewall.Inbound, cfg.Firewall.Outbound), want) || len(cfg.Firewall.Outbound) != 1 {
			t.Errorf("%s has %+v\nwant %+v", name, cfg.Firewall, want)
		}
	}
}

func TestAHostThatIsRolledBackKeepsItsRoleAndItsOwnSettings(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	south, vault := r.add("south").start(), r.add("vault")
	write(t, vault.file(memberFile), read(t, vault.file(memberFile))+"  shared_rules: false\n")
	write(t, vault.file("a-port.yml"), "listen: {port: 5000}")
	write(t, vault.file("customer.yml"), "pki: {ca: "+newRig(t).file("ca.crt")+"}")
	check(t, vault.load())
	vault.start()
	r.run("policy", r.rules("lighthouses:\n", "lighthouses:\n  south: 192.0.2.2:4243\n  vault: 192.0.2.3:4244\n"))
	r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]"))
	for h, want := range map[*host]string{south: "true 4243 2 true", vault: "true 5000 1 false"} {
		cfg, m := h.takeExport(h.cert().Name())
		if _, _, id := h.InForce(); len(m.CAs) != len(id.CAs()) {
			t.Errorf("%s trusts %v", h.cert().Name(), m.CAs)
		}
		if got := fmt.Sprint(cfg.Lighthouse.AmLighthouse, cfg.Listen.Port, len(cfg.Firewall.Inbound), cfg.Fleet.SharedRules); got != want {
			t.Errorf("%s has %s for am_lighthouse, its port, the count of its rules and shared_rules, want %s", h.cert().Name(), got, want)
		}
	}
}

func TestAnExportLeavesAHostItsOtherCAs(t *testing.T) {
	t.Parallel()
	r, partner := newRig(t).serve(), read(t, newRig(t).file("ca.crt"))
	r.init("old")
	old, first := r.fromInit("old"), certIn(t, read(t, r.file("ca.crt")))
	own := write(t, old.file("extra.yml"), fmt.Sprintf("{pki: {ca: %s}, firewall: {inbound: [{proto: tcp, port: 22, ca_sha: %q}]}}",
		write(t, old.file("both.crt"), pki.EncodeCerts(first)+partner), pki.Fingerprint(first)))
	for _, args := range [][]string{{}, {"old"}, {"old", "--config", own}} {
		if _, m := old.takeExport(args...); len(m.CAs) != 2 {
			t.Errorf("after export %q the host trusts %v", args, m.CAs)
		}
	}
	r.rotate()
	cfg, m := old.takeExport("old")
	if len(m.CAs) != 2 || !pki.Among(m.CAs, certIn(t, partner)) || pki.Among(m.CAs, first) {
		t.Errorf("under a new CA the host trusts %v", m.CAs)
	}
	if !slices.ContainsFunc(cfg.Firewall.Inbound, func(r config.Rule) bool { return r.CASha == m.Certs[0].Issuer() }) {
		t.Errorf("no rule names the new CA: %+v", cfg.Firewall.Inbound)
	}
	r.refuses("would cut off the hosts that have theirs from an export: old\\.", "export")
	r.run("export", "--force")
}

func TestAnExportTakesNoCAFromTheAuthoritysMachine(t *testing.T) {
	t.Parallel()
	r, elsewhere := newRig(t).serve(), newRig(t).file("ca.crt")
	r.init("old")
	copied := r.newHost()
	own := write(t, copied.file(configFile), "pki: {ca: "+elsewhere+"}")
	for _, path := range []string{own, copied.dir} {
		r.refuses("config.yml:1: pki.ca: .*not part of the copy", "export", "old", "--config", path)
	}
	write(t, own, "pki: {ca: partner.crt}")
	write(t, copied.file("partner.crt"), read(t, elsewhere))
	if _, m := r.fromInit("old").takeExport("old", "--config", own); !pki.Among(m.CAs, certIn(t, read(t, elsewhere))) {
		t.Errorf("the host trusts %v", m.CAs)
	}
}

func TestNoHostIsCalledCoveredThatMayRunWithoutTheFleet(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("unreloaded")
	r.fromInit("unreloaded").join(r.token())
	back, off, ready := r.add("back").start(), r.add("off").start(), r.add("ready").start()
	r.add("lost")
	back.takeExport("back")
	ready.takeExport("ready")
	back.goOffline()
	off.goOffline()
	wantText(t, r.run("revoke", "lost"), "in force on 1 of 5 hosts", `will get it.*: off\.$`, `not covered.*if it runs Nebula.*: back, unreloaded\.$`)
	if problems := r.row("back").Problems; len(problems) != 1 || problems[0].Check != "not_covered" {
		t.Errorf("its problems are %+v", problems)
	}
	r.ahead.Store(int64(defaultLifetime - time.Hour))
	wantText(t, fmt.Sprint(r.row("back").Problems), "expires in .* laneway fleet export 10")
}

func TestTheEndOfACAIsNotClaimedForHostsThatNeedAnExport(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.refuses("stopped", "rotate-ca")
	r.refuses("stopped", "rotate-ca", "--force")
	wantText(t, r.run("rotate-ca", "--force"), `(?s)is retired.*go on trusting.*fleet export.*: north\.$`)
}

func TestAFleetGoesOnWithoutALighthouseThatIsRolledBack(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	wantText(t, r.run("export", "north"), "warning: .*--trust-database")
	north.stop()
	r.stop()
	r.serveTrusting(true).add("a")
	r.stop()
	r.serve().run("revoke", "a")
	r.run("export", "north")
}

func TestAnExportedCIDRLeavesOutOnlyWhatOldNebulasTakeForEverybody(t *testing.T) {
	t.Parallel()
	host, err := policytest.New().CA.Sign(cert.TBSCertificate{
		Version: cert.Version1, Name: "old", PublicKey: make([]byte, 32), Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.2/24")},
	}, time.Now(), time.Minute)
	check(t, err)
	x := ruleExporter{host: host}
	for bits := 1; bits <= 32; bits++ {
		shared, parts, size := netip.PrefixFrom(netip.IPv4Unspecified(), bits), []netip.Prefix{}, uint64(0)
		for _, rule := range x.rules([]config.Rule{{CIDR: shared}}) {
			part := netip.MustParsePrefix(rule.CIDR)
			if part.Contains(netip.IPv4Unspecified()) || !shared.Contains(part.Addr()) || slices.ContainsFunc(parts, part.Overlaps) || rule.Host != "" {
				t.Errorf("%s gives %+v", shared, rule)
			}
			parts, size = append(parts, part), size+1<<(32-part.Bits())
		}
		if size != 1<<(32-bits)-1 {
			t.Errorf("%s gives %v", shared, parts)
		}
		if rules := x.rules([]config.Rule{{CIDR: shared, Host: "north"}}); len(rules) == 0 || rules[0].Host != "north" {
			t.Errorf("%s or north gives %+v", shared, rules)
		}
	}
}

func TestAnExportNamesAFileThatWouldOverrideIt(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("desk")
	desk := r.newHost()
	write(t, desk.file("nebula.yml"), read(t, r.file("desk.yml")))
	desk.join(r.token()).start()
	r.run("groups", "desk", "render")
	text := r.run("export", "desk")
	wantText(t, text, `"nebula.yml" would override .*name this one "nebula_fleet.yml"`)
	check(t, os.Remove(desk.file(memberFile)))
	write(t, desk.file("nebula_fleet.yml"), text)
	f, err := config.Load(desk.dir)
	if check(t, err); len(certIn(t, f.Config.PKI.Cert).Groups()) != 1 {
		t.Error("the host has its first certificate")
	}
	if text := r.run("export", r.add("plain").start().cert().Name()); strings.Contains(text, "warning") {
		t.Error(text)
	}
}

func TestAnExportRefusesTheRenewalsOfAPeerOnTheHostsOwnBlocklist(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("old")
	joined, old := r.add("joined"), r.fromInit("old")
	guest, demoted := r.add("guest").start(), r.add("demoted", "--groups", "admin").start()
	list := fmt.Sprintf("pki: {blocklist: [%q, %q]}", pki.Fingerprint(guest.cert()), pki.Fingerprint(demoted.cert()))
	write(t, old.file("blocklist.yml"), list)
	write(t, joined.file("blocklist.yml"), list)
	check(t, joined.load())
	joined.start().await("reporting whom it bars", func() bool {
		return len(query(r, func(tx *store.Tx) (*store.Report, error) { return tx.Report(store.HostID(joined.cert().PublicKey())) }).Own.Barred) == 2
	})
	r.run("groups", "guest", "render")
	r.run("groups", "demoted", "render")
	for h, args := range map[*host][]string{joined: {"joined"}, old: {"old", "--config", old.file("blocklist.yml")}} {
		for _, args := range [][]string{args, args[:1]} {
			cfg, _ := h.takeExport(args...)
			if list := cfg.PKI.Blocklist; !slices.Contains(list, pki.Fingerprint(guest.cert())) || slices.Contains(list, pki.Fingerprint(demoted.cert())) {
				t.Errorf("export %q blocks %q", args, list)
			}
		}
	}
}

func TestASavedExportDoesNotPassForTheHostsOwnFile(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("old")
	r.run("groups", "old", "render")
	write(t, r.file("old-fleet.yml"), r.run("export", "old"))
	r.refuses("would cut off .*: old\\.", "export")
}

func TestAHostThatJoinsAgainIsNotCalledCoveredUntilItReports(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	back := r.add("back").start()
	back.takeExport("back")
	back.goOffline()
	back.join(r.token())
	wantText(t, fmt.Sprint(r.row("back").Problems), "not_covered")
	back.start().goOffline()
	wantText(t, fmt.Sprint(r.row("back").Problems), "offline")
}

func TestAnExportIsForTheKeyThatWasSignedLast(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{".", "archive"} {
		r := newRig(t)
		ca, err := certcmd.Directory{Path: r.dir, Cmd: r.command()}.OpenCA()
		check(t, err)
		for i, path := range []string{folder + "/desk.crt", "hosts/desk.crt"} {
			c, err := ca.Sign(cert.TBSCertificate{
				Version: cert.Version2, Name: "desk", PublicKey: bytes.Repeat([]byte{byte(9 - i)}, 32), Networks: []netip.Prefix{netip.MustParsePrefix("10.42.0.7/16")},
			}, time.Now().Add(time.Duration(i)*time.Minute), time.Duration(60-i)*time.Minute)
			check(t, errors.Join(err, os.MkdirAll(filepath.Dir(r.file(path)), 0o700)))
			write(t, r.file(path), pki.EncodeCerts(c))
		}
		f, err := config.Draft{Files: map[string][]byte{memberFile: []byte(r.serve().run("export", "desk"))}}.LoadPart()
		if check(t, err); certIn(t, f.Config.PKI.Cert).PublicKey()[0] != 8 {
			t.Errorf("the export is for the replaced key, which is in %q", folder)
		}
	}
}

func TestAnExportNeedsTheSettingsOfAHostThatBarsTooManyToReport(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	var list, groups []string
	for i := range 50 {
		groups = append(groups, fmt.Sprintf("g%049d", i))
	}
	for i := range 4 {
		list = append(list, strconv.Quote(pki.Fingerprint(r.add(fmt.Sprint("guest", i), "--groups", strings.Join(groups, ",")).cert())))
	}
	h := r.add("picky")
	own := write(t, h.file("own.yml"), "pki: {blocklist: ["+strings.Join(list, ",")+"]}")
	check(t, h.load())
	h.start().await("refused an export", func() bool {
		_, err := r.try("export", "picky")
		return err != nil && strings.Contains(err.Error(), "--config")
	})
	r.run("export", "picky", "--config", own)
}
