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

func TestDirectionsHaveTheLighthousesGrantsIfThoseFit(t *testing.T) {
	fleet, addr := policytest.New(), netip.MustParseAddr("10.0.0.2")
	for groups, want := range map[int]int{1: 1, 500: 0} {
		p, g := fleet.Policy(1, 0), policy.Grant{Name: "north"}
		for i := range groups {
			g.Groups = append(g.Groups, fmt.Sprint("group", i))
		}
		p.Authorities = []config.HostPort{{Host: "192.0.2.1", Port: 4243}}
		p.Grants, p.Rules.Lighthouses = policy.Grants{addr: {g}, addr.Next(): {g}}, []policy.Lighthouse{{Addr: addr}}
		p.SignDirections(fleet.Key)
		if d, err := policy.OpenDirections(p.Directions, p.Key); err != nil || len(d.Authorities) != 1 || len(d.Grants) != want {
			t.Errorf("with %d groups they are %+v, %v", groups, d, err)
		}
	}
}
