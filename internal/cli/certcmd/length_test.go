package certcmd

import (
	"testing"
	"time"
)

func TestANewCAGivesTheLengthThatWasChosen(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ourCert
	backdate(t, map[string][2]time.Duration{"late": {-time.Hour, 0}, "daily": {-23*time.Hour - 30*time.Minute, 24 * time.Hour}})
	run.must(t, "renew daily.crt") // for the hour that the CA has left
	run.must(t, "ca --name next --out-crt next.pem --out-key next.key")
	run.must(t, "renew --ca-crt next.pem --ca-key next.key --old-ca ca.crt late.crt daily.crt")
	for name, want := range map[string]time.Duration{"late": 101 * time.Hour, "daily": 24 * time.Hour} {
		certs, err := readCerts(Cert(nil), name+".crt")
		if err != nil {
			t.Fatal(err)
		}
		if left := time.Until(certs[0].NotAfter()); (left - want).Abs() > 30*time.Minute {
			t.Errorf("%s lasts for %v, want %v", name, left, want)
		}
	}
}
