package policy_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
)

func TestADemotionCoversALighthousesCertificateUntilALaterGrant(t *testing.T) {
	fleet, addr := policytest.New(), netip.MustParseAddr("10.0.0.2")
	subject := cert.TBSCertificate{
		Version: cert.Version2, Name: "north", Groups: []string{"admin"},
		Networks: []netip.Prefix{netip.PrefixFrom(addr, 16)}, PublicKey: make([]byte, 32),
	}
	spare, err := fleet.CA.Sign(subject, time.Now(), 0)
	if err != nil {
		t.Fatal(err)
	}
	grant := func(after int64, groups ...string) policy.Grants {
		return policy.Grants{addr: {{Name: "north", Groups: groups, At: spare.NotBefore().Unix() + after}}}
	}
	p := fleet.Policy(1, 0)
	p.Lineage, p.Grants, p.Rules.Lighthouses = []string{spare.Issuer()}, grant(2), []policy.Lighthouse{{Addr: addr}}
	for name, c := range map[string]struct {
		directed policy.Grants
		expelled bool
	}{
		"no other grant":          {nil, true},
		"an earlier one":          {grant(1, "admin"), true},
		"one of the same time":    {grant(2, "admin"), true},
		"a later one of another":  {grant(3, "dns"), true},
		"a later one of the same": {grant(3, "admin"), false},
	} {
		if got := p.ExpelsDespite(spare, c.directed); got != c.expelled {
			t.Errorf("with %s, it is expelled: %t", name, got)
		}
	}
}

func TestALighthousesDirectionsHaveItsGrantWhateverTheSize(t *testing.T) {
	fleet, addr := policytest.New(), netip.MustParseAddr("10.0.0.2")
	for lighthouses, count := range map[int]int{1: 2, 40: 2, 2: 500} {
		var groups []string
		for i := range count {
			groups = append(groups, fmt.Sprint("group", i))
		}
		sign := func(groups []string) cert.Certificate {
			c, err := fleet.CA.Sign(cert.TBSCertificate{
				Version: cert.Version2, Name: "north", Groups: groups, Networks: []netip.Prefix{netip.PrefixFrom(addr, 16)}, PublicKey: make([]byte, 32),
			}, time.Now(), 0)
			if err != nil {
				t.Fatal(err)
			}
			return c
		}
		promoted, wider := sign(groups), sign(append(groups, "admin"))
		old, p, at := fleet.Policy(1, 0), fleet.Policy(2, 0), wider.NotBefore().Unix()
		old.Lineage, old.Grants = []string{promoted.Issuer()}, policy.Grants{addr: {{Name: "north", At: at}}}
		p.Authorities, p.Grants = []config.HostPort{{Host: "192.0.2.1", Port: 4243}}, policy.Grants{}
		for next := addr; len(p.Grants) < lighthouses; next = next.Next() {
			p.Grants[next] = []policy.Grant{{Name: "north", Groups: groups, At: at + 1}}
			p.Rules.Lighthouses = append(p.Rules.Lighthouses, policy.Lighthouse{Addr: next})
		}
		p.Grants[addr.Prev()] = p.Grants[addr] // of a host that is no lighthouse
		p.SignDirections(fleet.Key)
		d, err := policy.OpenDirections(p.DirectionsAt(addr), p.Key)
		if err != nil || len(d.Authorities) != 1 || len(d.Grants) != 1 {
			t.Fatalf("for %d lighthouses with %d groups they are %+v, %v", lighthouses, count, d, err)
		}
		if !old.Expels(promoted) || old.ExpelsDespite(promoted, d.Grants) || !old.ExpelsDespite(wider, d.Grants) || len(p.Grants[addr][0].Groups) != count {
			t.Errorf("for %d lighthouses with %d groups, %+v is not their grant", lighthouses, count, d.Grants)
		}
	}
}
