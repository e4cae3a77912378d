package daemon

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/knownbug"
	"laneway/internal/pki"
)

func TestWhichRenewalsAHostsOwnBlocklistRefuses(t *testing.T) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet, lifetime := policytest.New(), time.Minute
	issue := func(groups ...string) *pki.Peer {
		lifetime += time.Minute
		c, err := fleet.CA.Sign(cert.TBSCertificate{
			Version: cert.Version2, Name: "laptop", Groups: groups, PublicKey: make([]byte, 32), Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.2/24")},
		}, time.Now(), lifetime)
		check(err)
		return &pki.Peer{Cert: c, Fingerprint: pki.Fingerprint(c)}
	}
	listed := issue("admin")
	guard := func(fleetBlocks ...string) *renewalGuard {
		p, err := policy.Sign(policy.Policy{CAs: pki.EncodeCerts(fleet.CA.Cert), Blocklist: fleetBlocks}, 1, fleet.Key)
		check(err)
		state, err := agent.NewState(config.Fleet{Policy: p.PEM()}, nil)
		check(err)
		return newRenewalGuard([]string{listed.Fingerprint}, state, new(lastCerts))
	}
	for name, c := range map[string]struct {
		guard *renewalGuard
		next  *pki.Peer
		want  error
	}{
		"renewed":               {guard(), issue("admin"), pki.ErrBlocklisted},
		"promoted":              {guard(), issue("admin", "more"), pki.ErrBlocklisted},
		"demoted":               {guard(), issue(), nil},
		"restored by the fleet": {guard(listed.Fingerprint), issue("admin"), nil},
	} {
		c.guard.blocked(listed.Cert)
		for range 2 {
			if err := c.guard.admit(c.next); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	var symptom error
	if guard().admit(issue("admin")) == nil {
		symptom = errors.New("the renewal of a certificate that the host has not seen is admitted")
	}
	knownbug.Always(t, "renewal-escapes-own-blocklist", symptom)
}
