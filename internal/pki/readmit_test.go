package pki_test

import (
	"errors"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

func TestReadmittedPeerIsJudgedByRecheck(t *testing.T) {
	ca, next := pkitest.NewCAWith("ca", cert.Curve_P256, cert.Version2), pkitest.NewCAWith("next", cert.Curve_P256, cert.Version2)
	them := ca.Peer(host("them"))
	twin, err := cert.CalculateAlternateFingerprint(them.Cert)
	if err != nil {
		t.Fatal(err)
	}
	peer, err := next.Identity(host("us")).Readmit(them.Cert)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		trusts  *pkitest.CA
		blocked []string
		want    error
	}{
		{next, nil, pki.ErrUnknownCA},
		{next, []string{them.Fingerprint}, pki.ErrBlocklisted},
		{next, []string{twin}, pki.ErrBlocklisted},
		{ca, nil, nil},
	} {
		m := c.trusts.Issue(host("us"))
		m.Blocklist = c.blocked
		if err := pkitest.Identity(m).Recheck(peer, now); !errors.Is(err, c.want) {
			t.Errorf("with %q blocked: got %v, want %v", c.blocked, err, c.want)
		}
	}
}
