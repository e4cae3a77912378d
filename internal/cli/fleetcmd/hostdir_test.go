package fleetcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
	"laneway/internal/pki"
)

func TestJoinChangesOnlyThePolicyInItsFile(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token("--uses", "9")
	for _, text := range []string{"fleet:\n  shared_rules: false # mine\n", "\ufeff# mine\r\nfleet: {shared_rules: no}\r\n", `{"fleet": {"shared_rules": false}} # mine`} {
		h := r.newHost()
		write(t, h.file(memberFile), text)
		if h.join(token).join(token); h.own.Fleet.SharedRules || !strings.Contains(read(t, h.file(memberFile)), "# mine") {
			t.Errorf("%q has become:\n%s", text, read(t, h.file(memberFile)))
		}
	}
}

func TestJoinKeepsOnlyTheCredentialsOfAnExport(t *testing.T) {
	t.Parallel()
	for _, file := range []string{memberFile, "zz.yml"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			r.init("--groups", "admin", "old")
			h := r.fromInit("old")
			r.run("groups", "old", "render")
			r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]"))
			write(t, h.file(file), r.run("export", "old"))
			r.run("policy", r.rules("[{proto: tcp, port: 22, host: any}]", "[]"))
			token := r.token()
			if _, cfg, _ := h.join(token).join(token).InForce(); !h.admits(h.cert()) || len(cfg.Firewall.Inbound) != 1 || len(h.own.PKI.Blocklist) > 0 {
				t.Errorf("the host has the groups %q, and this file:\n%s", h.cert().Groups(), read(t, h.file(file)))
			}
			r.run("revoke", "old")
			check(t, os.Remove(h.file(configFile)))
			h.join(r.token("--name", "old"))
		})
	}
}

func TestAfterAJoinAnExportHidesNoCAFile(t *testing.T) {
	t.Parallel()
	r, partner := newRig(t).serve(), read(t, newRig(t).file("ca.crt"))
	retired, hosts := read(t, r.file("ca.crt")), map[string]*host{}
	for i, name := range []string{"own", "lost", "none"} {
		h := r.newHost()
		r.sign("--name", name, "--networks", fmt.Sprintf("10.42.0.%d/16", i+2), "--out-crt", r.file(name+".crt"), "--out-key", h.file("host.key"))
		write(t, h.file(configFile), fmt.Sprintf("pki: {cert: %s, key: %s}", r.file(name+".crt"), h.file("host.key")))
		write(t, h.file("ca.yml"), "pki: {ca: "+write(t, h.file("ca.crt"), retired+partner)+"}")
		hosts[name] = h
	}
	r.rotate()
	for name, h := range hosts {
		h.takeExport(name, "--config", h.dir)
	}
	check(t, os.Remove(hosts["lost"].file("ca.crt")))
	check(t, os.Remove(hosts["none"].file("ca.yml")))
	for name, h := range hosts {
		if _, _, id := h.join(r.token()).InForce(); !h.admits(h.cert()) || len(id.CAs()) != 2 {
			t.Errorf("%s trusts %v", name, id.CAs())
		}
	}
	h := hosts["own"]
	write(t, h.file("ca.crt"), retired)
	check(t, h.load())
	if _, _, id := h.InForce(); !h.admits(h.cert()) || len(id.CAs()) != 1 {
		t.Errorf("with only a retired CA in its file, the host trusts %d", len(id.CAs()))
	}
	for _, name := range []string{"lost", "none"} {
		h := hosts[name]
		write(t, h.file("ca.yml"), "pki: {ca: "+write(t, h.file("ca.crt"), retired)+"}")
		check(t, h.load())
		if _, _, id := h.InForce(); !h.admits(h.cert()) || len(id.CAs()) != 1 {
			t.Errorf("with a CA file that was installed after the join, %s trusts %d", name, len(id.CAs()))
		}
	}
}

func TestAfterAJoinAnExportHidesNoCertificateFile(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	h := r.newHost()
	r.sign("--name", "old", "--networks", "10.42.0.2/16", "--out-crt", r.file("old.crt"), "--out-key", h.file("host.key"))
	own := write(t, h.file("host.crt"), read(t, r.file("old.crt")))
	write(t, h.file(configFile), fmt.Sprintf("pki: {ca: %s, cert: %s, key: %s}", r.file("ca.crt"), own, h.file("host.key")))
	hidden := func() error {
		if h.takeExport("old"); h.join(r.token()).own.PKI.Cert != own {
			return fmt.Errorf("%s is not read", own)
		}
		return nil
	}
	check(t, hidden())
	r.run("groups", "old", "render")
	h.takeExport("old")
	wantGroup := func(want string) {
		t.Helper()
		if check(t, h.load()); !slices.Equal(h.cert().Groups(), []string{want}) {
			t.Errorf("the host has the groups %q, want %s:\n%s", h.cert().Groups(), want, read(t, h.file(memberFile)))
		}
	}
	token := r.token()
	h.join(token).join(token)
	wantGroup("render")
	check(t, errors.Join(os.Remove(own), os.Remove(h.file("host.key"))))
	r.sign("--name", "new", "--networks", "10.42.0.3/16", "--groups", "gpu", "--out-crt", own, "--out-key", h.file("host.key"))
	wantGroup("gpu")
	h.join(r.token())
	wantGroup("gpu")
}

func TestJoinSpendsNoTokenOnFilesThatWouldNotWork(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token()
	for text, want := range map[string]string{
		"pki: {cert: " + r.file("north.crt") + "}": "renewed.yml:1: pki.cert",
		"fleet: {policy: another}":                 "renewed.yml:1: fleet.policy",
		"lighthouse: {am_lighthouse: true}":        "renewed.yml:1: lighthouse.am_lighthouse",
	} {
		h := r.newHost()
		write(t, h.file("renewed.yml"), text)
		if wantError(t, h.tryJoin(token), want); len(entriesOf(t, h.dir)) != 1 {
			t.Errorf("the directory has %v", entriesOf(t, h.dir))
		}
	}
	h := r.newHost()
	write(t, h.file("image.yml"), "cipher: chachapoly")
	wantError(t, h.tryJoin(token), "image.yml:1: cipher")
	write(t, h.file("image.yml"), "pki: {ca: "+r.file("ca.crt")+"}")
	h.join(token)
}

func TestAHostStartsOnTheLargestPolicy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var list strings.Builder
	for i := range 50_000 {
		fmt.Fprintf(&list, "    - f%063x\n", i)
	}
	own := read(t, write(t, r.file("blocklist.yml"), "pki:\n  blocklist:\n"+list.String()))
	h := r.serve().fromInit("north")
	write(t, h.file("blocklist.yml"), own)
	h.join(r.token())
}

func TestAdoptionStopsUntilTheFleetHasTheHostsBlocklist(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("stolen", "picky")
	r.sign("--name", "past", "--networks", "10.42.0.9/16", "--duration", "1h", "--out-crt", r.file("past.crt"), "--out-key", r.file("past.key"))
	r.ahead.Store(int64(12 * time.Hour))
	stolen, past := certIn(t, read(t, r.file("stolen.crt"))), certIn(t, read(t, r.file("past.crt")))
	list := fmt.Sprintf("pki: {blocklist: [%q, %q]}", pki.Fingerprint(stolen), pki.Fingerprint(past))
	north, picky, token := r.fromInit("north"), r.fromInit("picky"), r.token("--uses", "2")
	write(t, north.file("own.yml"), list)
	write(t, picky.file("own.yml"), list)

	wantError(t, north.tryJoin(token), "own.yml:1: pki.blocklist: .* lacks "+pki.Fingerprint(stolen)+"$")
	if picky.join(token, "--own-blocklist").join(token); r.row("north").Joined || r.policy().Blocks(stolen) || picky.admits(stolen) {
		t.Errorf("north is %+v, and the fleet blocks %q", r.row("north"), r.policy().Blocklist)
	}
	write(t, r.file("blocklist.yml"), list)
	r.run("status")
	if north.join(token); r.add("new").admits(stolen) {
		t.Error("a new host admits the stolen one")
	}
}

const shownUnit = `ExecStart={ path=/usr/bin/laneway ; argv[]=/usr/bin/laneway -config ${LANEWAY_CONFIG} ; ignore_errors=no }
Environment=A=b LANEWAY_CONFIG=/etc/laneway
EnvironmentFiles=/etc/default/laneway (ignore_errors=yes)
`

func unitConfigWith(shown, file string) string {
	return unitConfig(shown, func(string) ([]byte, error) { return []byte(file), nil })
}

func TestTheUnitsPathIsReadAsSystemdDoes(t *testing.T) {
	for file, want := range map[string]string{
		"#LANEWAY_CONFIG=/a\nOLD_LANEWAY_CONFIG=/b":              "/etc/laneway",
		"LANEWAY_CONFIG=/a\r\n LANEWAY_CONFIG = '/my net/' \r\n": "/my net",
	} {
		if got := unitConfigWith(shownUnit, file); got != want {
			t.Errorf("%q gives %q", file, got)
		}
	}
	if got := unitConfigWith(strings.Replace(shownUnit, " ${LANEWAY_CONFIG}", "=/opt/net", 1), "LANEWAY_CONFIG=/a"); got != "/opt/net" {
		t.Errorf("an edited unit gives %q", got)
	}
}

func FuzzUnitConfig(f *testing.F) {
	f.Add(shownUnit, "LANEWAY_CONFIG=etc")
	f.Fuzz(func(t *testing.T, shown, file string) {
		if path := unitConfigWith(shown, file); path != "" && !filepath.IsAbs(path) {
			t.Errorf("got %q", path)
		}
	})
}

func FuzzJoinedFiles(f *testing.F) {
	f.Add("fleet: {authorities: [a:1]} # mine")
	f.Add("x-a: &a {shared_rules: false}\nfleet: *a")
	f.Add("# Policy 1 of the fleet, from 'laneway fleet export'.\npki: {ca: a, blocklist: []}\nlisten: {port: 1}")
	f.Add("{x-fleet-export: sha256, pki: &a {<<: {ca: a}}, relay: *a}")
	f.Fuzz(func(t *testing.T, text string) {
		d := &hostDir{path: "etc", files: config.Draft{Dir: "etc", Files: map[string][]byte{"etc/" + memberFile: []byte(text)}}}
		before, err := d.files.LoadPart()
		if err != nil {
			return
		}
		d.cfg = before.Config
		if _, after, err := d.joined(standInPolicy, []byte(standInConfig)); err == nil && after.Config.Fleet.SharedRules != d.cfg.Fleet.SharedRules {
			t.Error("fleet.shared_rules has changed")
		}
	})
}

func TestJoinLeavesAnExportsBlocklistToANebulaThatStillRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("old")
	h, lost, other := r.fromInit("old"), pki.Fingerprint(r.add("lost").cert()), r.add("other").cert()
	r.run("revoke", "lost")
	h.takeExport("old")
	token := r.token()
	text := read(t, h.join(token).join(token).file(memberFile))
	wantText(t, text, `blocklist:\s+- "?`+lost)
	write(t, h.file(memberFile), strings.Replace(text, lost, pki.Fingerprint(other), 1))
	if h.join(token).admits(other) {
		t.Error("an entry that the operator has put there is ignored")
	}
}

func TestJoinKnowsAnExportThatHasLostItsComments(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("old")
	r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]"))
	h := r.fromInit("old")
	_, bare, _ := strings.Cut(r.run("export", "old"), "\n\n")
	write(t, h.file(memberFile), bare)
	if rules := h.join(r.token()).own.Firewall.Inbound; len(rules) != 1 {
		t.Errorf("the host's own rules are %+v", rules)
	}
}

// An export that is merged by a tool, or that comes after the join, is not join's to edit.
func TestAMemberTakesNoRuleFromAnExportAndKeepsItsOwnSettings(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("old")
	r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: any}]"))
	h, banned, exported := r.fromInit("old"), r.add("banned").cert(), r.run("export", "old")
	merged := strings.NewReplacer(
		"blocklist: []", "blocklist: ["+pki.Fingerprint(banned)+"]", "  inbound:\n", "  inbound:\n    - {proto: tcp, port: 80, host: any}\n",
	).Replace(exported)
	write(t, h.file("merged.yml"), merged)
	h.join(r.token(), "--own-blocklist")
	write(t, h.file("pushed.yml"), exported)
	check(t, h.load())
	if rules := h.own.Firewall.Inbound; len(rules) != 2 || rules[0].Ports.First != 80 || h.admits(banned) || read(t, h.file("merged.yml")) != merged {
		t.Errorf("the host's own rules are %+v, from:\n%s", rules, read(t, h.file("merged.yml")))
	}
}

func TestAnExportIsKnownInAnyStyle(t *testing.T) {
	t.Parallel()
	r := newRig(t, "--cert-version", "1")
	write(t, r.file("other-cas.pem"), read(t, newRig(t).file("ca.crt")))
	r.serve().init("old")
	r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, groups: ['no', '010']}]"))
	var values map[string]any
	check(t, yaml.Unmarshal([]byte(r.run("export", "old")), &values))
	values["fleet"] = map[string]bool{"shared_rules": false}
	sorted, err := json.Marshal(values)
	if check(t, err); !isWholeExport(sorted) {
		t.Errorf("this is taken for the operator's: %s", sorted)
	}
}

func TestJoinLeavesAnExportsCAsToANebulaThatStillRuns(t *testing.T) {
	t.Parallel()
	r, partner := newRig(t), read(t, newRig(t).file("ca.crt"))
	write(t, r.file("other-cas.pem"), partner)
	h := r.serve().add("back") // whose own config.yml has that CA too
	r.run("status")
	r.put("other-cas.pem", "# none now\n")
	h.takeExport("back")
	token := r.token()
	var nebulas struct{ PKI struct{ CA string } }
	check(t, yaml.Unmarshal([]byte(read(t, h.join(token).join(token).file(memberFile))), &nebulas))
	if nebulas.PKI.CA != read(t, r.file("ca.crt")) || !strings.Contains(h.own.PKI.CA, partner) {
		t.Errorf("Nebula would read %q, and Laneway reads %q", nebulas.PKI.CA, h.own.PKI.CA)
	}
}
