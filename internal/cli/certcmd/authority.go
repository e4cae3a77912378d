package certcmd

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

const defaultCALifetime = 365 * 24 * time.Hour

// clockSlack backdates certificates, so that a host whose clock is a little behind accepts a new one at once.
const clockSlack = 5 * time.Minute

// authority is a CA whose private key is at hand.
type authority struct {
	cert cert.Certificate
	key  []byte
}

// newAuthority makes a key and a self-signed certificate. t gives the name, version, curve and limits.
func newAuthority(t cert.TBSCertificate, now time.Time, lifetime time.Duration) (*authority, error) {
	if lifetime <= 0 {
		return nil, errors.New("--duration must be positive")
	}
	key, err := pki.NewCAKey(t.Curve, rand.Reader)
	if err != nil {
		return nil, err
	}
	t.IsCA, t.PublicKey, t.NotBefore, t.NotAfter = true, key.Public, now.Add(-clockSlack), now.Add(lifetime)
	c, err := t.Sign(nil, t.Curve, key.Private)
	if err != nil {
		return nil, fmt.Errorf("making the CA: %w", err)
	}
	return &authority{c, key.Private}, nil
}

// openAuthority reads a CA's key, and picks its certificate from a file that may hold several.
func openAuthority(cmd *cobra.Command, certPath, keyPath string) (*authority, error) {
	certs, err := readCerts(cmd, certPath)
	if err != nil {
		return nil, err
	}
	data, err := readKey(cmd, keyPath)
	if err != nil {
		return nil, err
	}
	key, _, curve, err := cert.UnmarshalSigningPrivateKeyFromPEM(data)
	if errors.Is(err, cert.ErrPrivateKeyEncrypted) {
		var passphrase []byte
		if passphrase, err = readPassphrase(cmd, "Passphrase for "+keyPath+": "); err != nil {
			return nil, err
		}
		curve, key, _, err = cert.DecryptAndUnmarshalSigningPrivateKey(passphrase, data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: reading the CA's key: %w", keyPath, err)
	}
	for _, c := range certs {
		if c.IsCA() && c.VerifyPrivateKey(curve, key) == nil {
			return &authority{c, key}, nil
		}
	}
	return nil, fmt.Errorf("%s is not the key of a CA in %s", keyPath, certPath)
}

// sign issues a host certificate. t gives the subject, version and public key. A lifetime of 0 is as long as the CA allows.
func (a *authority) sign(t cert.TBSCertificate, now time.Time, lifetime time.Duration) (cert.Certificate, error) {
	t.Curve, t.NotBefore, t.NotAfter = a.cert.Curve(), now.Add(-clockSlack), a.cert.NotAfter().Add(-time.Second)
	if t.NotBefore.Before(a.cert.NotBefore()) {
		t.NotBefore = a.cert.NotBefore()
	}
	if lifetime != 0 {
		t.NotAfter = now.Add(lifetime)
	}
	if err := pki.CheckValidity(a.cert, now); err != nil {
		return nil, fmt.Errorf("the CA %w", err)
	}
	switch {
	case lifetime < 0:
		return nil, errors.New("--duration must be positive")
	case t.NotAfter.After(a.cert.NotAfter()):
		return nil, fmt.Errorf("--duration: the CA expires sooner, at %s", a.cert.NotAfter().UTC().Format(time.RFC3339))
	case t.Version == cert.Version1 && (len(t.Networks) != 1 || slices.ContainsFunc(slices.Concat(t.Networks, t.UnsafeNetworks), isIPv6)):
		return nil, errors.New("a version 1 certificate takes exactly one address, and IPv4 only")
	}
	c, err := t.Sign(a.cert, t.Curve, a.key)
	if err != nil {
		return nil, fmt.Errorf("signing %q: %w", t.Name, err)
	}
	return c, nil
}

func isIPv6(p netip.Prefix) bool { return p.Addr().Is6() }
