package agent

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// checkFollows refuses a higher serial that undoes part of the policy in force, as one from a restored database can.
// The host then keeps its own, which the authority asks for once they meet.
func checkFollows(inForce, next *policy.Signed, now time.Time) error {
	if lost := whatIsLost(inForce, next, now); lost != "" {
		return fmt.Errorf("policy %d %s, so the authority may have lost policy %d: let this host reach it", next.Serial, lost, inForce.Serial)
	}
	return nil
}

func whatIsLost(inForce, next *policy.Signed, now time.Time) string {
	if next.Rules.Changed.Before(inForce.Rules.Changed) {
		return "has older shared rules"
	}
	for _, ca := range inForce.Lineage {
		if !slices.Contains(next.Lineage, ca) {
			return "lacks one of the fleet's CAs"
		}
		if trusts(next, ca) && !trusts(inForce, ca) {
			return "trusts a retired CA"
		}
	}
	for i, fingerprint := range inForce.Blocklist {
		if _, listed := slices.BinarySearch(next.Blocklist, fingerprint); !listed && inForce.Lapse(i).After(now.Add(pki.ClockSlack)) {
			return "lacks a revocation"
		}
	}
	for ca, at := range inForce.Dropped {
		if next.Dropped[ca].IsZero() && !next.Added[ca].After(at) {
			return "lacks the end of another CA"
		}
	}
	if lacksExpulsion(inForce, next) {
		return "lacks a revoked machine"
	}
	return ""
}

// lacksExpulsion spares those that have made room for others, and those that are older than all of the fleet's CAs.
// It also spares one whose key is still revoked: an authority that has gone back to 0.2.0 keeps no more than that, and none of its later policies would do.
func lacksExpulsion(inForce, next *policy.Signed) bool {
	kept, revoked := map[string]bool{}, map[string]bool{}
	for _, e := range next.Expelled {
		kept[e.Key] = true
	}
	for prefix := range next.RevokedKeys() {
		revoked[hex.EncodeToString(prefix)] = true
	}
	return len(kept) < policy.MaxExpulsions && slices.ContainsFunc(inForce.Expelled, func(e policy.Expulsion) bool {
		prefix := e.Key[:min(len(e.Key), hex.EncodedLen(policy.KeyPrefixLen))]
		return !kept[e.Key] && !revoked[prefix] && slices.ContainsFunc(next.Trusted, func(ca cert.Certificate) bool {
			return ca.NotBefore().Unix() <= e.At && slices.Contains(next.Lineage, pki.Fingerprint(ca))
		})
	})
}

func trusts(p *policy.Signed, fingerprint string) bool {
	return slices.ContainsFunc(p.Trusted, func(ca cert.Certificate) bool { return pki.Fingerprint(ca) == fingerprint })
}
