package e2e

import (
	"errors"
	"testing"

	"laneway/internal/lab"
)

func TestCertificateRenewalReachesIdlePeers(t *testing.T) {
	t.Parallel()
	o, nebula := software(t, ours), software(t, "1.11.1")
	o.Settings, nebula.Settings = briskChecks, briskChecks
	_, n := newFleet(t, lab.Options{}, o, o, nebula)
	a, b, old := n[0], n[1], n[2]
	a.reach(b, patience)
	a.reach(old, patience)
	eventually(t, patience, func() error {
		if a.peer(b).HeardAgo < 2.5 || a.peer(old).HeardAgo < 2.5 {
			return errors.New("the tunnels are not yet idle")
		}
		return nil
	})
	before := a.peer(old).LocalIndex
	check(t, a.Recertify(lab.CertOptions{}))
	a.command(0, "reload")
	eventually(t, patience, func() error {
		if b.peer(a).Certificate.Fingerprint != a.Identity.Fingerprints[0] || a.peer(old).LocalIndex == before {
			return errors.New("an idle peer still has the old certificate")
		}
		return nil
	})
}
