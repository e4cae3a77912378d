package certcmd

import (
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
)

// listedCerts holds the certificates that a blocklist names, by public key.
type listedCerts map[string][]cert.Certificate

func (l listedCerts) add(certs []cert.Certificate) {
	for _, c := range certs {
		key := string(c.PublicKey())
		l[key] = append(l[key], c)
	}
}

// bars reports whether c would give its key's holder all that a listed certificate did, and so undo the entry.
// One that grants less does not: listing the old certificate is how a group is taken from a host that stays.
func (l listedCerts) bars(c cert.Certificate) bool {
	return slices.ContainsFunc(l[string(c.PublicKey())], func(listed cert.Certificate) bool {
		hasNetworks := func(have, want []netip.Prefix) bool {
			if c.Version() == cert.Version1 { // its version 2 partner carries the IPv6
				want = slices.DeleteFunc(slices.Clone(want), isIPv6)
			}
			return hasAll(have, want)
		}
		return c.Name() == listed.Name() && hasAll(c.Groups(), listed.Groups()) &&
			hasNetworks(c.Networks(), listed.Networks()) && hasNetworks(c.UnsafeNetworks(), listed.UnsafeNetworks())
	})
}

func hasAll[T comparable](have, want []T) bool {
	return !slices.ContainsFunc(want, func(item T) bool { return !slices.Contains(have, item) })
}

func isIPv6(p netip.Prefix) bool { return p.Addr().Is6() }
