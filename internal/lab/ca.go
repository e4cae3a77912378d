package lab

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

// CA signs certificates. Its own is in the first format, which every release reads.
type CA struct {
	PEM  []byte
	cert cert.Certificate
	key  []byte
}

// CertOptions describes a host's certificate.
type CertOptions struct {
	Name     string         // the host's, if empty
	Networks []netip.Prefix // the host's Overlay, if empty
	IPv6     bool           // add the host's Overlay6, which needs version 2
	// Versions lists the formats to issue for the one key: version 1 if empty,
	// or version 2 with IPv6. Version 1 leaves out IPv6 networks.
	Versions       []cert.Version
	Groups         []string
	UnsafeNetworks []netip.Prefix
	NotAfter       time.Time // a week from now, if zero
	CA             *CA       // the lab's, if nil
	KeyOf          *Identity // a fresh key, if nil
}

// Identity is a key and its certificates.
type Identity struct {
	CertPEM, KeyPEM []byte
	Fingerprints    []string // one for each version
	key             pki.KeyPair
}

// NewCA makes an authority with no constraints.
func NewCA(name string, curve cert.Curve) (*CA, error) {
	key, err := pki.NewCAKey(curve, rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now().Truncate(time.Second)
	tbs := cert.TBSCertificate{
		Version: cert.Version1, Name: name, IsCA: true, Curve: curve, PublicKey: key.Public,
		NotBefore: now.AddDate(0, 0, -7), NotAfter: now.AddDate(1, 0, 0),
	}
	ca := &CA{key: key.Private}
	if ca.cert, err = tbs.Sign(nil, curve, key.Private); err != nil {
		return nil, fmt.Errorf("sign CA %s: %w", name, err)
	}
	ca.PEM, err = ca.cert.MarshalPEM()
	return ca, err
}

// MarshalBinary returns the authority with its key, for another machine's lab.
func (ca *CA) MarshalBinary() ([]byte, error) { return slices.Concat(ca.PEM, ca.key), nil }

// UnmarshalBinary undoes MarshalBinary.
func (ca *CA) UnmarshalBinary(b []byte) (err error) {
	b = slices.Clone(b)
	ca.cert, ca.key, err = cert.UnmarshalCertificateFromPEM(b)
	ca.PEM = b[:len(b)-len(ca.key)]
	return err
}

// Save writes the authority into a directory, as "laneway cert ca" would.
func (ca *CA) Save(dir string) error {
	key := cert.MarshalSigningPrivateKeyToPEM(ca.cert.Curve(), ca.key)
	return cmp.Or(os.WriteFile(filepath.Join(dir, "ca.crt"), ca.PEM, 0o600), os.WriteFile(filepath.Join(dir, "ca.key"), key, 0o600))
}

// Issue makes a fresh key and certifies it for o's Name and Networks.
func (ca *CA) Issue(o CertOptions) (Identity, error) {
	curve := ca.cert.Curve()
	key, err := pki.NewHostKey(curve, rand.Reader)
	if err != nil {
		return Identity{}, err
	}
	if o.KeyOf != nil {
		key = o.KeyOf.key
	}
	id := Identity{key: key, KeyPEM: cert.MarshalPrivateKeyToPEM(curve, key.Private)}
	if len(o.Versions) == 0 {
		o.Versions = []cert.Version{cert.Version1}
		if len(only4(o.Networks)) < len(o.Networks) {
			o.Versions[0] = cert.Version2
		}
	}
	for _, version := range o.Versions {
		tbs := cert.TBSCertificate{
			Version: version, Name: o.Name, Networks: o.Networks, UnsafeNetworks: o.UnsafeNetworks, Groups: o.Groups,
			Curve: curve, PublicKey: key.Public, NotBefore: ca.cert.NotBefore(), NotAfter: cmp.Or(o.NotAfter, time.Now().AddDate(0, 0, 7)),
		}
		if version == cert.Version1 {
			tbs.Networks, tbs.UnsafeNetworks = only4(o.Networks), only4(o.UnsafeNetworks)
		}
		c, err := tbs.Sign(ca.cert, curve, ca.key)
		if err != nil {
			return Identity{}, fmt.Errorf("sign the certificate of %s: %w", o.Name, err)
		}
		text, pemErr := c.MarshalPEM()
		fingerprint, err := c.Fingerprint()
		if err = cmp.Or(pemErr, err); err != nil {
			return Identity{}, err
		}
		id.CertPEM, id.Fingerprints = append(id.CertPEM, text...), append(id.Fingerprints, fingerprint)
	}
	return id, nil
}

func only4(prefixes []netip.Prefix) []netip.Prefix {
	var v4 []netip.Prefix
	for _, p := range prefixes {
		if p.Addr().Is4() {
			v4 = append(v4, p)
		}
	}
	return v4
}
