// Package pki holds a host's certificates and key, and decides which peers' certificates to trust.
package pki

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"
)

// Credential is one of this host's own certificates.
type Credential struct {
	Cert        cert.Certificate
	Fingerprint string
	Handshake   []byte // the certificate as a handshake carries it
}

// Identity is who this host is and whom it trusts. It is immutable and safe for concurrent use, and
// callers must not change the slices it returns. A reload makes a new one.
type Identity struct {
	creds      []*Credential // one per version, lowest first
	initiating *Credential
	key        []byte
	pool       *cert.CAPool
	blocklist  []string
	revoked    []string
	expelled   func(cert.Certificate) bool
	trust      Trust
	skipped    []error
	admit      func(*Peer) error
	blocked    func(cert.Certificate)
}

// Material is what an Identity is made from.
type Material struct {
	CAs               []cert.Certificate
	Certs             []cert.Certificate // one v1, one v2, or one of each
	Key               []byte
	Curve             cert.Curve
	Blocklist         []string
	Revoked           []string     // refused like the blocklist, but left out of Trust, since hosts need not agree on them
	InitiatingVersion cert.Version // 0 means the lowest version held
	Skipped           []error      // for each certificate of a newer kind that was left out
	// Expelled, if set, names more certificates that are refused as if they were on the blocklist.
	Expelled func(cert.Certificate) bool
	// Admit, if set, has the last word on a certificate that a handshake brings. It does not judge live tunnels.
	Admit func(*Peer) error
	// Blocked, if set, is told of each certificate that the blocklist refuses, in a handshake or on a live tunnel.
	Blocked func(cert.Certificate)
}

// New checks that the parts belong together and are usable at now.
func New(m Material, now time.Time) (*Identity, error) {
	pool, err := NewPool(m.CAs, slices.Concat(m.Blocklist, m.Revoked), now)
	if err != nil {
		return nil, fmt.Errorf("pki.ca: %w", err)
	}
	for _, fingerprint := range m.Blocklist {
		if ca := pool.CAs[fingerprint]; ca != nil {
			return nil, fmt.Errorf("pki.blocklist: %s is the CA %q, and listing a CA keeps none of its hosts out: remove it from pki.ca instead",
				fingerprint, ca.Certificate.Name())
		}
	}
	id := &Identity{
		key: m.Key, pool: pool, blocklist: m.Blocklist, revoked: m.Revoked, expelled: m.Expelled,
		trust: summarise(pool, m.Blocklist), skipped: m.Skipped, admit: m.Admit, blocked: m.Blocked,
	}
	for _, c := range m.Certs {
		if err := id.add(c, now); err != nil {
			return nil, fmt.Errorf("pki.cert: %w", err)
		}
		if err := c.VerifyPrivateKey(m.Curve, m.Key); err != nil {
			return nil, fmt.Errorf("pki.key: not the key of certificate %q: %w", c.Name(), err)
		}
	}
	if len(id.creds) == 0 {
		return nil, errors.New("pki.cert: holds no certificate")
	}
	slices.SortFunc(id.creds, func(a, b *Credential) int { return int(a.Cert.Version()) - int(b.Cert.Version()) })
	if low, high := id.creds[0].Cert.Networks()[0], id.Networks()[0]; low != high {
		return nil, fmt.Errorf("pki.cert: the v1 certificate is for %s but the v2 certificate starts with %s", low, high)
	}

	id.initiating = id.creds[0]
	if c := id.Credential(m.InitiatingVersion); c != nil {
		id.initiating = c
	} else if m.InitiatingVersion == cert.Version1 {
		return nil, errors.New("pki.initiating_version: is 1, but pki.cert holds no v1 certificate")
	}
	return id, nil
}

func (id *Identity) add(c cert.Certificate, now time.Time) error {
	switch {
	case c.IsCA():
		return fmt.Errorf("%q is a CA certificate, not a host's", c.Name())
	case len(c.Networks()) == 0:
		return fmt.Errorf("%q has no overlay address", c.Name())
	case id.Credential(c.Version()) != nil:
		return fmt.Errorf("holds more than one v%d certificate", c.Version())
	}
	if err := CheckValidity(c, now); err != nil {
		return err
	}
	fingerprint, err := c.Fingerprint()
	if err != nil {
		return err
	}
	handshake, err := c.MarshalForHandshakes()
	if err != nil {
		return err
	}
	id.creds = append(id.creds, &Credential{Cert: c, Fingerprint: fingerprint, Handshake: handshake})
	return nil
}

// CheckValidity says whether c has expired or is not yet valid, which package cert does not tell apart.
func CheckValidity(c cert.Certificate, now time.Time) error {
	if !c.Expired(now) {
		return nil
	}
	if now.Before(c.NotBefore()) {
		return fmt.Errorf("%q is not valid until %s: check the clock", c.Name(), c.NotBefore().UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("%q expired at %s", c.Name(), c.NotAfter().UTC().Format(time.RFC3339))
}

// Credential returns this host's certificate of one version, or nil if it has none.
func (id *Identity) Credential(v cert.Version) *Credential {
	for _, c := range id.creds {
		if c.Cert.Version() == v {
			return c
		}
	}
	return nil
}

// Holds reports whether a certificate of this or an earlier Identity is still this host's.
func (id *Identity) Holds(c *Credential) bool {
	held := id.Credential(c.Cert.Version())
	return held != nil && held.Fingerprint == c.Fingerprint
}

// Credentials returns this host's one or two certificates, lowest version first.
func (id *Identity) Credentials() []*Credential { return id.creds }

// Skipped warns of each certificate of a newer kind that the files held. Each begins with its key.
func (id *Identity) Skipped() []error { return id.skipped }

// Initiating returns the certificate that starts handshakes by default.
func (id *Identity) Initiating() *Credential { return id.initiating }

// InitiatingVersion is the version of Initiating.
func (id *Identity) InitiatingVersion() cert.Version { return id.initiating.Cert.Version() }

// Newest returns the certificate with the fullest list of networks, since a v1 cannot hold IPv6.
func (id *Identity) Newest() cert.Certificate { return id.creds[len(id.creds)-1].Cert }

// Name is the host's name.
func (id *Identity) Name() string { return id.Newest().Name() }

// Curve is the curve of the static key.
func (id *Identity) Curve() cert.Curve { return id.Newest().Curve() }

// PublicKey is the Noise static public key.
func (id *Identity) PublicKey() []byte { return id.Newest().PublicKey() }

// PrivateKey is the Noise static private key.
func (id *Identity) PrivateKey() []byte { return id.key }

// Networks returns each overlay address with its network's length. There is at least one.
func (id *Identity) Networks() []netip.Prefix { return id.Newest().Networks() }

// UnsafeNetworks returns the networks that this host may route for.
func (id *Identity) UnsafeNetworks() []netip.Prefix { return id.Newest().UnsafeNetworks() }

// Addrs returns the overlay addresses, in the order of Networks.
func (id *Identity) Addrs() []netip.Addr { return AddrsOf(id.Networks()) }

// IsOwn reports whether addr is one of this host's overlay addresses.
func (id *Identity) IsOwn(addr netip.Addr) bool {
	return slices.ContainsFunc(id.Networks(), func(p netip.Prefix) bool { return p.Addr() == addr })
}

// InOverlay reports whether addr lies in one of this host's overlay networks.
func (id *Identity) InOverlay(addr netip.Addr) bool {
	return slices.ContainsFunc(id.Networks(), func(p netip.Prefix) bool { return p.Contains(addr) })
}

// String keeps the private key out of anything that prints an Identity.
func (id *Identity) String() string { return fmt.Sprintf("%q %v", id.Name(), id.Networks()) }

// CheckReload reports why next cannot take over from id in a running daemon, or nil if it can.
// The device's addresses and the handshake's curve are fixed at start. A certificate of the other
// version may come or go as long as those stay.
func (id *Identity) CheckReload(next *Identity) error {
	if id.Curve() != next.Curve() {
		return fmt.Errorf("pki.cert: the curve changed from %s to %s, which needs a restart", id.Curve(), next.Curve())
	}
	if !slices.Equal(id.Networks(), next.Networks()) {
		return fmt.Errorf("pki.cert: the networks changed from %v to %v, which needs a restart", id.Networks(), next.Networks())
	}
	return nil
}

// AddrsOf returns the addresses of the networks of a certificate.
func AddrsOf(networks []netip.Prefix) []netip.Addr {
	addrs := make([]netip.Addr, len(networks))
	for i, n := range networks {
		addrs[i] = n.Addr()
	}
	return addrs
}
