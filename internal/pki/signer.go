package pki

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
)

// ClockSlack backdates certificates, so that a host whose clock is a little behind accepts a new one at once.
const ClockSlack = 5 * time.Minute

// Signer is a CA whose private key is at hand.
type Signer struct {
	Cert cert.Certificate
	Key  []byte
}

// NewSigner makes a key and a self-signed certificate. t gives the name, version, curve and limits.
func NewSigner(t cert.TBSCertificate, now time.Time, lifetime time.Duration) (*Signer, error) {
	if lifetime <= 0 {
		return nil, errors.New("--duration must be positive")
	}
	key, err := NewCAKey(t.Curve, rand.Reader)
	if err != nil {
		return nil, err
	}
	t.IsCA, t.PublicKey, t.NotBefore, t.NotAfter = true, key.Public, now.Add(-ClockSlack), now.Add(lifetime)
	c, err := t.Sign(nil, t.Curve, key.Private)
	if err != nil {
		return nil, fmt.Errorf("making the CA: %w", err)
	}
	return &Signer{c, key.Private}, nil
}

// Sign issues a host certificate. t gives the subject, version and public key. A lifetime of 0 is as long as the CA allows.
func (s *Signer) Sign(t cert.TBSCertificate, now time.Time, lifetime time.Duration) (cert.Certificate, error) {
	t.Curve, t.NotBefore, t.NotAfter = s.Cert.Curve(), now.Add(-ClockSlack), s.Cert.NotAfter().Add(-time.Second)
	if t.NotBefore.Before(s.Cert.NotBefore()) {
		t.NotBefore = s.Cert.NotBefore()
	}
	if lifetime != 0 {
		t.NotAfter = now.Add(lifetime)
	}
	if err := CheckValidity(s.Cert, now); err != nil {
		return nil, fmt.Errorf("the CA %w", err)
	}
	switch {
	case lifetime < 0:
		return nil, errors.New("--duration must be positive")
	case t.NotAfter.After(s.Cert.NotAfter()):
		return nil, fmt.Errorf("--duration: the CA expires sooner, at %s", s.Cert.NotAfter().UTC().Format(time.RFC3339))
	case t.Version == cert.Version1 && (len(t.Networks) != 1 || slices.ContainsFunc(slices.Concat(t.Networks, t.UnsafeNetworks), IsIPv6)):
		return nil, errors.New("a version 1 certificate takes exactly one address, and IPv4 only")
	}
	c, err := t.Sign(s.Cert, t.Curve, s.Key)
	if err != nil {
		return nil, fmt.Errorf("signing %q: %w", t.Name, err)
	}
	return c, nil
}

// maxName leaves room in a file's name for a suffix.
const maxName = 201

var nameForm = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

// CheckName refuses a name for a new host that would be no use as a file's name or in DNS.
func CheckName(name string) error {
	if len(name) > maxName || !nameForm.MatchString(name) || name == "ca" {
		return fmt.Errorf(`%.*q cannot be a host's name: use letters, digits, "-", "_" and ".", and not "ca"`, 2*maxName, name)
	}
	return nil
}

// Subject returns what a certificate says of its holder, ready to be signed again.
func Subject(c cert.Certificate) cert.TBSCertificate {
	return cert.TBSCertificate{
		Version: c.Version(), Name: c.Name(), Networks: c.Networks(), UnsafeNetworks: c.UnsafeNetworks(), Groups: c.Groups(),
		Curve: c.Curve(), PublicKey: c.PublicKey(),
	}
}

// Fingerprint returns that of a certificate which has been parsed or signed, and so can be marshalled.
func Fingerprint(c cert.Certificate) string {
	fingerprint, _ := c.Fingerprint()
	return fingerprint
}

// ByVersion returns a host's certificates, lowest version first.
func ByVersion(certs []cert.Certificate) []cert.Certificate {
	return slices.SortedFunc(slices.Values(certs), func(a, b cert.Certificate) int { return int(a.Version()) - int(b.Version()) })
}

// EncodeCerts returns as PEM some certificates which have been parsed or signed.
func EncodeCerts(certs ...cert.Certificate) string {
	var text []byte
	for _, c := range certs {
		block, _ := c.MarshalPEM()
		text = append(text, block...)
	}
	return string(text)
}

// Among reports whether a list has a certificate.
func Among(list []cert.Certificate, c cert.Certificate) bool {
	return slices.ContainsFunc(list, func(other cert.Certificate) bool { return Fingerprint(other) == Fingerprint(c) })
}
