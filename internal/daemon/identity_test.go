package daemon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/doctor"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki/pkitest"
)

func TestAnotherSitesCADoesNotHideTheEndOfOurs(t *testing.T) {
	other := pkitest.NewCA("other")
	tbs := cert.TBSCertificate{
		Version: cert.Version1, Name: "other", IsCA: true, PublicKey: other.Cert.PublicKey(),
		NotBefore: pkitest.NotBefore, NotAfter: pkitest.NotAfter.AddDate(1, 0, 0),
	}
	lasting, err := tbs.Sign(nil, other.Cert.Curve(), other.Key)
	if err != nil {
		t.Fatal(err)
	}
	for _, daysBeforeCA := range []int{0, 100} {
		end := pkitest.NotAfter.AddDate(0, 0, -daysBeforeCA)
		m := pkitest.NewCA("own").Issue(pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}, NotAfter: end})
		m.CAs = append(m.CAs, lasting)
		s := api.Status{Host: describeIdentity(pkitest.Identity(m), nil)}
		s.Host.Time = end.AddDate(0, 0, -1)
		problems := doctor.Problems(&s)
		told := slices.ContainsFunc(problems, func(f api.Finding) bool { return strings.Contains(f.Fix, "its CA ends too") })
		if told != (daysBeforeCA == 0) {
			t.Errorf("with a certificate that ends %d days before its CA: %+v", daysBeforeCA, problems)
		}
	}
}

func TestAMembersOwnCAIsLeftOutOfWhatHostsCompare(t *testing.T) {
	ca, partner := pkitest.NewCA("own"), pkitest.NewCA("partner")
	plain := ca.Issue(pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}})
	wider, later := plain, cert.TBSCertificate{
		Version: cert.Version2, Name: "later", IsCA: true, PublicKey: partner.Cert.PublicKey(), NotBefore: time.Now().Add(-time.Minute), NotAfter: pkitest.NotAfter,
	}
	laterCA, err := later.Sign(nil, partner.Cert.Curve(), partner.Key)
	if err != nil {
		t.Fatal(err)
	}
	wider.CAs = []cert.Certificate{ca.Cert, laterCA}
	member := &membership{state: &agent.State{Policy: &policy.Signed{Trusted: plain.CAs}}}
	want := describeIdentity(pkitest.Identity(plain), nil)
	for m, same := range map[*membership]bool{member: true, nil: false} {
		got := describeIdentity(pkitest.Identity(wider), m)
		if (got.AuthoritiesDigest == want.AuthoritiesDigest) != same || got.AuthoritiesIssued.Equal(want.AuthoritiesIssued) != same {
			t.Errorf("as a member (%t): %s of %v, where others have %s of %v", same, got.AuthoritiesDigest, got.AuthoritiesIssued, want.AuthoritiesDigest, want.AuthoritiesIssued)
		}
	}
}
