package certcmd

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// directory returns the text of each file in the working directory.
func directory(t *testing.T) map[string]string {
	t.Helper()
	files := map[string]string{}
	names, _ := filepath.Glob("*.*")
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		files[name] = string(text)
	}
	return files
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func loadHost(t *testing.T, name string) (*config.Config, *pki.Identity) {
	t.Helper()
	f, err := config.Load(name + ".yml")
	if err != nil || len(f.Warnings) > 0 {
		t.Fatal(err, f)
	}
	id, err := pki.Load(f.Config.PKI, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return f.Config, id
}

func (run tool) refuses(t *testing.T, line, want string) {
	t.Helper()
	before := directory(t)
	if _, err := run(line); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%s: error = %v, want %q", line, err, want)
	}
	if !maps.Equal(before, directory(t)) {
		t.Errorf("%s changed a file", line)
	}
}

func TestInitTakesGroupsAndLighthousesAndCanRunTwice(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	const two = "--lighthouse 192.0.2.1,192.0.2.2:4243 "
	script := func() {
		for _, line := range []string{"north south", "--groups render,eu r1 r2"} {
			if out := run.must(t, two+line); strings.Contains(out, "warning") {
				t.Error(out)
			}
		}
	}
	script()
	first := directory(t)
	if script(); !maps.Equal(first, directory(t)) {
		t.Error("the second run changed a file")
	}
	south, _ := loadHost(t, "south")
	r2, id := loadHost(t, "r2")
	got := fmt.Sprint(south.Lighthouse.AmLighthouse, south.Listen.Port, r2.StaticHosts, r2.Lighthouse.Hosts, id.Newest().Groups())
	if want := "true 4243 [{10.76.0.1 [192.0.2.1:4242]} {10.76.0.2 [192.0.2.2:4243]}] [10.76.0.1 10.76.0.2] [render eu]"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	run.refuses(t, two+"--groups admin r3 r1", "already has the groups")
	run.refuses(t, two+"--lighthouse 192.0.2.3 west", "would be r1, which is no lighthouse")
	if out := run.must(t, two+"--lighthouse west=192.0.2.3 west r1"); !strings.Contains(out, "r1.yml is not what these flags would write") {
		t.Error(out)
	}
	if west, _ := loadHost(t, "west"); !west.Lighthouse.AmLighthouse {
		t.Error("west is no lighthouse")
	}
}

func TestInitsAtOnceGiveOutEachAddressOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 first")
	var runs sync.WaitGroup
	for i := range 8 {
		runs.Go(func() { _, _ = ours(plainInit)(fmt.Sprint("--lighthouse 192.0.2.1 h", i)) })
	}
	runs.Wait()
	taken := map[string]bool{}
	for i := range 8 {
		_, id := loadHost(t, fmt.Sprint("h", i))
		taken[id.Networks()[0].String()] = true
	}
	if len(taken) != 8 {
		t.Errorf("8 hosts have the addresses %v", taken)
	}
}

func TestSignWarnsOfAnAddressInUse(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm")
	write(t, "web.crt", "not Nebula's")
	for _, c := range [][2]string{
		{"--name a --networks 10.0.0.1/24,fd00::1/64 --version 1,2", ""},
		{"--name b --networks 10.0.0.2/24", ""},
		{"--name b --networks 10.0.0.2/24 --out-crt b2.crt --out-key b2.key", ""},
		{"--name c --networks 10.0.0.3/24,fd00::1/48", `warning: fd00::1 is already the address of "a", in "a.crt"`},
	} {
		if out := run.must(t, "sign "+c[0]); (out == "") != (c[1] == "") || !strings.HasPrefix(out, c[1]) {
			t.Errorf("%s printed %q", c[0], out)
		}
	}
}

func TestRenewKeepsAllButTheDates(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm --duration 100h")
	run.must(t, "sign --name a --networks 10.0.0.1/24,fd00::1/64 --unsafe-networks 172.16.0.0/24 --groups x,y --version 1,2 --duration 1h")
	run.must(t, "sign --name gone --networks 10.0.0.2/24 --duration 1h")
	old, gone := loadIdentity(t, "a"), loadIdentity(t, "gone").Initiating().Fingerprint
	write(t, "blocklist.yml", "pki:\r\n  blocklist: ["+strings.ToUpper(gone)+"]\r\n")
	if err := os.Chmod("a.crt", 0o640); err != nil {
		t.Fatal(err)
	}

	run.must(t, "renew --blocklist blocklist.yml --duration 10h a.crt ca.crt gone.crt")
	describe := func(c *pki.Credential) string {
		return fmt.Sprint(c.Cert.Version(), c.Cert.Name(), c.Cert.Networks(), c.Cert.UnsafeNetworks(), c.Cert.Groups(), string(c.Cert.PublicKey()))
	}
	replaced := run.must(t, "print --path replaced.pem")
	if !slices.EqualFunc(old.Credentials(), loadIdentity(t, "a").Credentials(), func(was, is *pki.Credential) bool {
		return describe(was) == describe(is) && time.Until(is.Cert.NotAfter()) > 9*time.Hour && strings.Contains(replaced, was.Fingerprint)
	}) {
		t.Errorf("renewed as %s", run.must(t, "print --path a.crt"))
	}
	if info, _ := os.Stat("a.crt"); info.Mode().Perm() != 0o640 || loadIdentity(t, "gone").Initiating().Fingerprint != gone {
		t.Errorf("a.crt has mode %v, or the revoked host was renewed", info.Mode())
	}

	run.must(t, "ca --name next --out-crt next.crt --out-key next.key")
	const next = "renew --ca-crt next.crt --ca-key next.key "
	run.refuses(t, next+"a.crt", "not signed by this authority")
	run.refuses(t, next+"--old-ca ca.crt a.crt a.key", "a.key: holds no PEM certificate")
	run.must(t, next+"--old-ca ca.crt a.crt")
	run.must(t, "verify --ca next.crt --crt a.crt")
	if left := time.Until(loadIdentity(t, "a").Newest().NotAfter()); left.Round(time.Minute) != 10*time.Hour {
		t.Errorf("a certificate of 10 hours now has %v", left)
	}
}

func TestRenewInsideAConfiguration(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 --duration 2m a")
	run.refuses(t, "renew a.crt a.yml", "already ends with its CA")
	run.must(t, "ca --name next --out-crt next.crt --out-key next.key")
	const renew = "renew --ca-crt next.crt --ca-key next.key --old-ca ca.crt --duration 1h a.crt a.yml"
	run.refuses(t, renew, "pki.ca lacks this authority")

	files := directory(t)
	text := strings.Replace(files["a.yml"], "  cert: |", "    "+strings.ReplaceAll(strings.TrimSpace(files["next.crt"]), "\n", "\n    ")+"\n  cert: |", 1)
	write(t, "a.yml", "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
	run.must(t, renew)
	_, id := loadHost(t, "a")
	if time.Until(id.Newest().NotAfter()) < 59*time.Minute || !strings.Contains(run.must(t, "print --path a.crt"), id.Initiating().Fingerprint) {
		t.Errorf("a.yml is not renewed as a.crt is: %v", id.Newest())
	}
}
