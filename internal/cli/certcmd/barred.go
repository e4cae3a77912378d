package certcmd

import (
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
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
	return slices.ContainsFunc(l[string(c.PublicKey())], func(listed cert.Certificate) bool { return pki.Covers(c, listed) })
}
