package daemon

import (
	"slices"
	"strings"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/api"
	"laneway/internal/doctor"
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
