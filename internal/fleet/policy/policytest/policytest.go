// Package policytest signs policies for tests.
package policytest

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// Fleet has keys of its own.
type Fleet struct {
	Key ed25519.PrivateKey
	CA  *pki.Signer
}

// New returns a fleet.
func New() Fleet {
	_, key, _ := ed25519.GenerateKey(rand.Reader) // it never fails
	return Fleet{key, must(pki.NewSigner(cert.TBSCertificate{Name: "test", Version: cert.Version2}, time.Now(), time.Hour))}
}

// Policy returns one whose blocklist has so many entries.
func (f Fleet) Policy(serial uint64, blocked int) *policy.Signed {
	p := policy.Policy{CAs: pki.EncodeCerts(f.CA.Cert)}
	for i := range blocked {
		p.Blocklist = append(p.Blocklist, fmt.Sprintf("%064x", i))
	}
	return must(policy.Sign(p, serial, f.Key))
}

// Resign returns the bytes of a policy with any header and body, and a good signature.
func (f Fleet) Resign(h policy.Header, body []byte) []byte {
	return append(h.Signed(body, f.Key).Append(nil), body...)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
