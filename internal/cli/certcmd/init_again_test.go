package certcmd

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestASecondInitWaitsForAFirstThatMadeTheDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	line := "--dir farm --lighthouse 192.0.2.1"
	for i := range 60 {
		line += fmt.Sprint(" h", i)
	}
	first := make(chan error, 1)
	go func() { _, err := ours(plainInit)(line); first <- err }()
	for _, err := os.Stat("farm/h1.crt"); err != nil && len(first) == 0; _, err = os.Stat("farm/h1.crt") {
		time.Sleep(100 * time.Microsecond)
	}
	out := ours(plainInit).must(t, "--dir farm --lighthouse 192.0.2.1 h59 late")
	if err := <-first; err != nil || !strings.Contains(out, "late.yml: 10.76.0.61\n") {
		t.Errorf("the first run: %v; the second: %s", err, out)
	}
}

func TestInitFinishesAHostThatAKilledRunLeftHalfMade(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	run.must(t, "--lighthouse 192.0.2.1 a b")
	want := directory(t)["b.crt"]
	_ = os.Remove("b.crt")
	if out := run.must(t, "--lighthouse 192.0.2.1 c"); !strings.Contains(out, "10.76.0.3") || directory(t)["b.crt"] != "" {
		t.Errorf("b's address is given again, or b was not named and has a .crt: %s", out)
	}
	if run.must(t, "--lighthouse 192.0.2.1 a b"); directory(t)["b.crt"] != want {
		t.Error("b.crt is not the certificate in b.yml")
	}
}

func TestInitRefusesTheNamesOfTheFleetsFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"trust", "blocklist"} {
		ours(plainInit).refuses(t, "--lighthouse 192.0.2.1 a "+name, "cannot be a host's name")
	}
}

func TestInitKnowsItsHostsThroughAChangeOfCA(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	run.must(t, "--lighthouse 192.0.2.1 --network 10.7.0.0/24 north lost")
	ourCert.must(t, "ca --name next --out-crt next.pem --out-key next.key")
	ourCert.must(t, "renew --ca-crt next.pem --ca-key next.key --old-ca ca.crt north.crt")
	run.must(t, "--lighthouse 192.0.2.1 midway")
	_, _ = os.Rename("next.pem", "ca.crt"), os.Rename("next.key", "ca.key")
	ourCert.must(t, "sign --name signed --networks 10.7.0.9/24")
	out := run.must(t, "--lighthouse 192.0.2.1 north lost signed after")
	if !strings.Contains(out, "after.yml: 10.7.0.10\n") || !strings.Contains(out, "signed.crt: 10.7.0.9 (enrolled before)") {
		t.Error(out)
	}
}
