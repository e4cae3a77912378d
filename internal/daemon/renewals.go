package daemon

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/bound"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// lastCerts has the PEM of the certificate that each peer last showed, by its public key in hex.
type lastCerts = bound.Memo[string, string]

// renewalGuard keeps out a peer that the host's own blocklist names, once the fleet has given it a new fingerprint.
type renewalGuard struct {
	own   policy.Policy // with only a blocklist
	fleet *agent.State
	seen  *lastCerts
}

func newRenewalGuard(own []string, fleet *agent.State, seen *lastCerts) *renewalGuard {
	return &renewalGuard{policy.Policy{Blocklist: slices.Sorted(slices.Values(own))}, fleet, seen}
}

func (g *renewalGuard) note(c cert.Certificate) {
	g.seen.Put(hex.EncodeToString(c.PublicKey()), pki.EncodeCerts(c))
}

// blocked is for pki.Material.
func (g *renewalGuard) blocked(c cert.Certificate) {
	if g.own.Blocks(c) {
		g.note(c)
	}
}

// admit leaves to the fleet an entry that the fleet has too, and lets in a certificate with fewer rights, as that is how a host is demoted.
func (g *renewalGuard) admit(p *pki.Peer) error {
	if text, ok := g.seen.Get(hex.EncodeToString(p.Cert.PublicKey())); ok && len(g.own.Blocklist) > 0 {
		last, err := pki.ParseCerts([]byte(text))
		if err == nil && g.own.Blocks(last[0]) && pki.Covers(p.Cert, last[0]) && !slices.Contains(g.fleet.Revoked(), pki.Fingerprint(last[0])) {
			return fmt.Errorf("certificate %q renews %s, and that %w", p.Name, pki.Fingerprint(last[0]), pki.ErrBlocklisted)
		}
	}
	g.note(p.Cert)
	return nil
}
