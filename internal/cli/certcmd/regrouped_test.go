package certcmd

import (
	"os"
	"strings"
	"testing"
)

func TestAListedCertificateBarsOnlyThoseThatGrantAsMuch(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm")
	run.must(t, "keygen --out-key a.key --out-pub a.pub")
	const sign = "sign --in-pub a.pub --out-crt a.crt --name a --networks 10.0.0.1/24,fd00::1/64 --unsafe-networks 10.1.0.0/16 --groups admin,web "
	run.must(t, sign+"--duration 1h")
	write(t, "blocklist.yml", fingerprintIn(t, "a.crt"))
	for change, barred := range map[string]bool{
		"":                          true,
		"--groups web,admin,db":     true,
		"--version 1,2":             true,
		"--groups web":              false,
		"--groups web,db":           false,
		"--name b":                  false,
		"--networks 10.0.0.2/24":    false,
		"--unsafe-networks=":        false,
		"--version 1,2 --groups db": false,
	} {
		_ = os.Remove("a.crt")
		run.must(t, sign+"--duration 2h "+change)
		if out := run.must(t, "renew --blocklist blocklist.yml --duration 3h a.crt"); strings.Contains(out, "is renewed") == barred {
			t.Errorf("with %q: %s", change, out)
		}
		if out := run.must(t, "print --path . --blocklist blocklist.yml --successors"); strings.Contains(out, fingerprintIn(t, "a.crt")) != barred {
			t.Errorf("with %q, print differs from renew:\n%s", change, out)
		}
	}
}

func TestSignKeepsTheKeyOfACertificate(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	run.must(t, "ca --name farm --curve P256")
	run.must(t, "sign --name a --networks 10.0.0.1/24 --version 1,2 --out-crt old.pem")
	run.must(t, "sign --name a --networks 10.0.0.1/24 --in-pub old.pem")
	loadIdentity(t, "a")
	run.must(t, "sign --name b --networks 10.0.0.2/24")
	write(t, "both.pem", directory(t)["a.crt"]+directory(t)["b.crt"])
	run.refuses(t, "sign --name c --networks 10.0.0.3/24 --in-pub both.pem", "one host")
	run.refuses(t, "sign --name c --networks 10.0.0.3/24 --in-pub ca.crt", "one host")
}
