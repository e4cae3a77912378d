package policy_test

import (
	"bytes"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
)

func FuzzOpenDirections(f *testing.F) {
	fleet := policytest.New()
	signed := fleet.Policy(1, 0)
	p := signed.Policy
	p.Authorities = []config.HostPort{{Host: "fleet.example.org", Port: 4280}}
	p.SignDirections(fleet.Key)
	f.Add(p.Directions)
	f.Add(p.Directions[:len(p.Directions)-1])
	f.Add(signed.Key[:])
	f.Add(signed.Query(netip.Addr{}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if signed.Key.Accepts(b) != (bytes.Equal(b, p.Directions) || bytes.HasPrefix(b, signed.Append(signed.Key[:]))) {
			t.Errorf("%q is misjudged as a query", b)
		}
		if d, err := policy.OpenDirections(b, signed.Key); bytes.Equal(b, p.Directions) != (err == nil && d.Authorities[0] == p.Authorities[0]) {
			t.Errorf("%q opens as %+v, %v", b, d, err)
		}
	})
}
