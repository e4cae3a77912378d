package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func writeTree(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestDirectoryMergesAsNebulaDoes(t *testing.T) {
	other := strings.Repeat("cd", 32)
	dir := writeTree(t, map[string]string{
		"a/1.yaml": "pki: {blocklist: " + sha + "}\nlisten: {port: 1, read_buffer: 5}\npunchy: {punch: true}\nlanes: {count: 4}\n" +
			"firewall: {inbound: [{proto: icmp, host: first}]}",
		"b.yml": "pki: {ca: a, cert: b, key: c, blocklist: " + other + "}\nlisten: {port: 2, read_buffer: }\npunchy: {punch: false}\nlanes: {count: 0}\n" +
			"firewall: {inbound: [{proto: icmp, host: second}]}",
		"c.yml":     "firewall: {inbound: []}\n---\n",
		"empty.yml": "# nothing\n",
		"notes.txt": "not: [yaml",
	})
	linked := writeTree(t, map[string]string{"tun.yml": "tun: {mtu: 1400}"})
	for name, target := range map[string]string{"linked": linked, "a/loop": dir, ".#b.yml": "nowhere"} {
		if err := os.Symlink(target, filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	f, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	c := f.Config
	if c.Listen.Port != 2 || c.Listen.ReadBuffer != 5 || c.Tun.MTU != 1400 || !c.Punchy.Punch || c.Lanes.Count != 0 {
		t.Errorf("scalars merged wrongly: %+v", c)
	}
	if in := c.Firewall.Inbound; len(in) != 2 || in[0].Host != "second" || !slices.Equal(c.PKI.Blocklist, []string{other, sha}) {
		t.Errorf("lists merged wrongly: %v, %v", in, c.PKI.Blocklist)
	}
	wantWarning(t, f.Warnings, "b.yml:3: punchy.punch: as in Nebula")
	if len(f.Warnings) != 1 {
		t.Errorf("warnings = %v", f.Warnings)
	}
	if got := f.Locate(errors.New("pki.cert: expired")).Error(); !strings.HasSuffix(got, "b.yml:1: pki.cert: expired") {
		t.Errorf("Locate = %s", got)
	}
}

func TestLaterFileTurnsOffECNAndDSCP(t *testing.T) {
	const later = "listen: {ecn: false, dscp: 0}"
	f, err := Load(writeTree(t, map[string]string{"a.yml": "pki: {ca: a, cert: b, key: c}\nlisten: {ecn: true, dscp: 46}", "b.yml": later}))
	if err != nil {
		t.Fatal(err)
	}
	if got, want := f.Config.Listen, mustParse(t, later).Config.Listen; got.ECN != want.ECN || got.DSCP != want.DSCP {
		t.Errorf("listen is %+v", got)
	}
}

func TestDirectoryWithoutYAML(t *testing.T) {
	if _, err := Load(writeTree(t, map[string]string{"config.txt": ""})); err == nil || !strings.Contains(err.Error(), "no .yml or .yaml") {
		t.Errorf("error = %v", err)
	}
}

func TestReload(t *testing.T) {
	running := mustParse(t, "listen: {port: 1}").Config
	loaded := mustParse(t, "listen: {port: 2, so_mark: 3}\nlighthouse: {remote_allow_list: {10.0.0.0/8: no}}").Config
	changes := Diff(running, loaded)
	if !slices.Equal(changes.Applied, []string{"lighthouse.remote_allow_list", "listen.so_mark"}) || !slices.Equal(changes.NeedRestart, []string{"listen.port"}) {
		t.Errorf("changes = %+v", changes)
	}
	if next := Reloaded(running, loaded); next.Listen.Port != 1 || next.Listen.SoMark != 3 || loaded.Listen.Port != 2 {
		t.Errorf("in force: %+v; loaded: %+v", next.Listen, loaded.Listen)
	}
}

func TestManualCoversEveryKey(t *testing.T) {
	data, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := map[string][]string{} // each name in a table's first column, to the row's cells
	for line := range strings.Lines(string(data)) {
		if cells := strings.Split(line, "|"); len(cells) > 3 {
			for i, name := range strings.Split(cells[1], "`") {
				if i%2 == 1 {
					rows[name] = cells
				}
			}
		}
	}
	for _, key := range slices.Concat(known().all, ruleFields) {
		if rows[key] == nil && !known().sections[key] {
			t.Errorf("no row for %s", key)
		}
	}
	for _, s := range settings(&Config{}) {
		if row := rows[s.key]; row != nil && (strings.TrimSpace(row[3]) == "R") == s.restart {
			t.Errorf("the R column is wrong for %s", s.key)
		}
	}
}

func TestExampleLoadsCleanly(t *testing.T) {
	data, err := os.ReadFile("../../examples/config.yml")
	if err != nil {
		t.Fatal(err)
	}
	var uncommented strings.Builder
	for line := range strings.Lines(string(data)) {
		if prose := strings.TrimSpace(line); !strings.HasPrefix(prose, "# ") || strings.HasPrefix(prose, "#  ") {
			line = strings.Replace(line, "#", "", 1)
		}
		uncommented.WriteString(line)
	}
	for _, text := range []string{string(data), uncommented.String()} {
		f, err := Parse("config.yml", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		wantWarning(t, f.Warnings, "")
	}
}

func TestEachFileIsReadOnce(t *testing.T) {
	const base = "pki: {ca: a, cert: b, key: c}\nfirewall: {inbound: [{proto: icmp, host: %s}]}"
	for name, c := range map[string]struct{ files, links map[string]string }{
		"a Kubernetes volume, during an update": {
			map[string]string{"..2026_01/config.yml": fmt.Sprintf(base, "old"), "..2026_02/config.yml": fmt.Sprintf(base, "new")},
			map[string]string{"..data": "..2026_02", "config.yml": "..data/config.yml"},
		},
		"links beside their targets": {
			map[string]string{"v2/config.yml": fmt.Sprintf(base, "new")},
			map[string]string{"current": "v2", "config.yml": "v2/config.yml"},
		},
	} {
		dir := writeTree(t, c.files)
		for link, target := range c.links {
			if err := os.Symlink(target, filepath.Join(dir, link)); err != nil {
				t.Fatal(err)
			}
		}
		f, err := Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		if in := f.Config.Firewall.Inbound; len(in) != 1 || in[0].Host != "new" {
			t.Errorf("%s: the rules are %v", name, in)
		}
	}
}

func TestSalvageReadsWhatAMistakeLeaves(t *testing.T) {
	dir := writeTree(t, map[string]string{"a.yml": "cipher: rot13\ncontrol: {socket: /run/x/a.sock}", "b.yml": "pki: ["})
	if got := Salvage(dir).Control.Socket; got != "/run/x/a.sock" {
		t.Errorf("the socket is %q", got)
	}
	if got := Salvage(filepath.Join(dir, "b.yml")); got.Control.Socket != "" || got.PKI.Cert != "" {
		t.Errorf("a file that is not YAML gave %+v", got)
	}
}
