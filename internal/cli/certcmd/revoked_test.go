package certcmd

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
	"laneway/internal/safefile"
)

func fingerprintIn(t *testing.T, path string) string {
	t.Helper()
	certs, err := readCerts(Cert(nil), path)
	if err != nil {
		t.Fatal(err)
	}
	return pki.Fingerprint(certs[len(certs)-1])
}

// backdate makes a certificate for each name, with a start and a length, under a CA that is 100 hours into its 101.
func backdate(t *testing.T, lives map[string][2]time.Duration) {
	t.Helper()
	now := time.Now()
	ca, err := pki.NewSigner(cert.TBSCertificate{Name: "farm", Version: cert.Version2}, now.Add(-100*time.Hour), 101*time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	var out outputs
	write(t, "ca.crt", string(out.pem(ca.Cert)))
	write(t, "ca.key", string(cert.MarshalSigningPrivateKeyToPEM(cert.Curve_CURVE25519, ca.Key)))
	for name, life := range lives {
		tbs, _ := subject{name: name, networks: "10.0.0.1/24"}.template()
		tbs.Version, tbs.PublicKey = cert.Version2, bytes.Repeat([]byte(name[:1]), 32)
		c, err := ca.Sign(tbs, now.Add(life[0]), life[1])
		if err != nil {
			t.Fatal(err)
		}
		write(t, name+".crt", string(out.pem(c)))
	}
}

func TestRenewLeavesOutAKeyWhoseEarlierCertificateIsListed(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm --curve P256")
	run.must(t, "sign --name a --networks 10.0.0.1/24 --duration 1h")
	certs, _ := readCerts(Cert(nil), "a.crt")
	twin, _ := cert.CalculateAlternateFingerprint(certs[0])
	run.must(t, "renew --duration 2h a.crt")
	for entry, want := range map[string]string{
		"    - " + pki.Fingerprint(certs[0]): "is on the blocklist",
		"    - " + twin:                      "is on the blocklist",
		"#   - " + fingerprintIn(t, "a.crt"): "is renewed",
	} {
		write(t, "blocklist.yml", "pki:\n  blocklist:\n"+entry)
		if out := run.must(t, "renew --blocklist blocklist.yml --duration 3h a.crt"); !strings.Contains(out, want) {
			t.Errorf("with %q: %s", entry, out)
		}
	}
	write(t, "blocklist.yml", "pki:\n  blocklist: ["+twin[1:]+"]")
	run.refuses(t, "renew --blocklist blocklist.yml a.crt", "blocklist.yml:2")
}

func TestRenewLeavesOutARevokedCertificateThatWasPrunedOnceExpired(t *testing.T) {
	t.Chdir(t.TempDir())
	backdate(t, map[string][2]time.Duration{"gone": {-time.Hour, time.Minute}, "late": {-time.Hour, time.Minute}})
	write(t, "revoked.txt", fingerprintIn(t, "gone.crt"))
	if out := ourCert.must(t, "renew --blocklist /dev/null gone.crt late.crt"); !strings.Contains(out, "gone was revoked") || !strings.Contains(out, "late is renewed") {
		t.Error(out)
	}
}

func TestACertificateThatEndsWithItsCAHoldsUpNoOther(t *testing.T) {
	t.Chdir(t.TempDir())
	backdate(t, map[string][2]time.Duration{"long": {-99 * time.Hour, 0}, "short": {-time.Minute, 10 * time.Minute}})
	if out := ourCert.must(t, "renew long.crt short.crt"); !strings.Contains(out, `warning: "long" already ends`) || !strings.Contains(out, "short is renewed") {
		t.Error(out)
	}
}

func TestRenewReadsNothingUntilItHasTheDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 --groups admin demoted lost")
	ourCert.must(t, "sign --name demoted --networks 10.76.0.1/16 --in-pub demoted.crt --out-crt next")
	lost := fingerprintIn(t, "lost.crt")
	lock, err := safefile.Lock(".")
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := filepath.Abs("lost.crt") // a second name for the directory
	done := make(chan error)
	write(t, "list", "")
	go func() { _, err := ourCert("renew --duration 1h --blocklist list demoted.crt " + whole); done <- err }()
	time.Sleep(100 * time.Millisecond)
	write(t, "list", lost)
	if err := errors.Join(os.Rename("next", "demoted.crt"), lock.Close(), <-done); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(ourCert.must(t, "print --path demoted.crt"), "admin") || fingerprintIn(t, "lost.crt") != lost {
		t.Error("the renewal undid a change of groups or a revocation")
	}
}

func TestEveryCertificateStaysOnRecord(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 a")
	had := []string{fingerprintIn(t, "a.crt")}
	for _, line := range []string{"renew --duration 1h a.crt", "sign --name a --networks 10.76.0.1/16"} {
		run.must(t, line)
		had = append(had, fingerprintIn(t, "a.crt"))
		_, _ = os.Remove("a.crt"), os.Remove("a.yml")
	}
	out := run.must(t, "print --path .")
	for _, fingerprint := range had {
		if strings.Count(out, fingerprint) != 1 {
			t.Errorf("want %s once in\n%s", fingerprint, out)
		}
	}
}

// An older renew appended in place, so a full disk left any part of a block, and the next run joined its own to that.
func TestATornLedgerLosesNoCertificate(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	ours(plainInit).must(t, "--lighthouse 192.0.2.1 a b")
	files, b := directory(t), fingerprintIn(t, "b.crt")
	for _, name := range []string{"b.crt", "b.yml", issuedFile} {
		_ = os.Remove(name)
	}
	for i := range files["a.crt"] {
		write(t, replacedFile, files["a.crt"][:i]+files["b.crt"]+files["a.crt"][:i])
		if out := run.must(t, "print --path ."); !strings.Contains(out, b) {
			t.Fatalf("torn at %d: %s", i, out)
		}
	}
	write(t, replacedFile, files["b.crt"][:50]+files["b.crt"][51:])
	run.refuses(t, "print --path .", "replaced.pem: PEM block 1, line 1: is damaged")
}

func TestPrintReadsAllOfALongInput(t *testing.T) {
	t.Chdir(t.TempDir())
	ourCert.must(t, "ca --name last")
	cmd, out := Cert(nil), &strings.Builder{}
	cmd.SetArgs([]string{"print", "--path", "-"})
	cmd.SetIn(strings.NewReader(strings.Repeat(strings.Repeat(" ", 1023)+"\n", 5<<10) + directory(t)["ca.crt"]))
	cmd.SetOut(out)
	if err := cmd.Execute(); err != nil || !strings.Contains(out.String(), "last") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestSignTakesNoKeyOrNetworkByChance(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.refuses(t, "ca --name farm --out-crt=", "--out-crt is required")
	run.must(t, "ca --name farm")
	run.must(t, "keygen --out-key a.key --out-pub a.pub")
	run.must(t, "keygen --out-key b.key --out-pub b.pub")
	files := directory(t)
	for text, want := range map[string]string{files["a.pub"] + files["b.pub"]: "holds 2 keys", files["a.pub"][:50] + "\n" + files["b.pub"]: "cut short"} {
		write(t, "both.pub", text)
		run.refuses(t, "sign --name a --networks 10.0.0.1/24 --in-pub both.pub", want)
	}
	run.must(t, "sign --name a --in-pub a.pub --ip 10.0.0.1/24 --unsafe-networks 172.16.0.0/24 --subnets 0.0.0.0/0")
	if got := loadIdentity(t, "a").UnsafeNetworks(); got[0].Bits() != 24 {
		t.Errorf("the old spelling won: %v", got)
	}
}
