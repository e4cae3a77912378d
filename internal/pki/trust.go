package pki

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/slackhq/nebula/cert"
)

// The reasons for refusing a certificate that callers tell apart, with errors.Is.
var (
	ErrBlocklisted = cert.ErrBlockListed
	ErrExpired     = cert.ErrExpired
	ErrUnknownCA   = cert.ErrCaNotFound
)

// Peer is a certificate that passed VerifyCert, in this process or the one before. It is immutable.
type Peer struct {
	Cert           cert.Certificate
	Name           string // chosen by whoever holds a CA key: escape it before showing it
	Fingerprint    string
	Addrs          []netip.Addr // never empty
	Networks       []netip.Prefix
	UnsafeNetworks []netip.Prefix
	Groups         []string
	CAName, CASha  string // the issuer's name and fingerprint

	cached *cert.CachedCertificate
	twin   string // the fingerprint of a P-256 signature's other form, if cached lacks it

	encoded sync.Once
	pem     []byte
}

// PEM returns the certificate, which the caller must not change. The first call takes some 20 µs.
func (p *Peer) PEM() []byte {
	p.encoded.Do(func() { p.pem = []byte(EncodeCerts(p.Cert)) })
	return p.pem
}

// NewPool gathers authorities, of which at least one must be valid at now.
func NewPool(cas []cert.Certificate, blocklist []string, now time.Time) (*cert.CAPool, error) {
	if len(cas) == 0 {
		return nil, errors.New("holds no certificate")
	}
	pool := cert.NewCAPool()
	for _, ca := range cas {
		// AddCA keeps a CA that it finds expired by the real clock. Expiry is judged by now instead.
		if err := pool.AddCA(ca); err != nil && !errors.Is(err, cert.ErrExpired) {
			return nil, err
		}
	}
	if !slices.ContainsFunc(cas, func(ca cert.Certificate) bool { return !ca.Expired(now) }) {
		return nil, fmt.Errorf("no CA is valid: %w", CheckValidity(cas[0], now))
	}
	block(pool, blocklist)
	return pool, nil
}

func block(pool *cert.CAPool, blocklist []string) {
	for _, entry := range blocklist {
		for _, fingerprint := range FingerprintsIn(entry) {
			pool.BlocklistFingerprint(fingerprint)
		}
	}
}

// FingerprintsIn takes a blocklist's entry of twice the usual length as two. It is either a post-quantum certificate's,
// which no peer of ours has, or two entries that have lost the line break between them.
func FingerprintsIn(entry string) (fingerprints []string) {
	for fingerprint := range slices.Chunk([]byte(entry), hex.EncodedLen(sha256.Size)) {
		fingerprints = append(fingerprints, string(fingerprint))
	}
	return fingerprints
}

// Blocking returns this identity with more on its blocklist. It passes over the fingerprint of a CA, which New refuses.
func (id *Identity) Blocking(fingerprints []string) *Identity {
	next := *id
	all := slices.DeleteFunc(slices.Concat(id.blocklist, fingerprints), func(f string) bool { return id.pool.CAs[f] != nil })
	slices.Sort(all)
	next.blocklist = slices.Compact(all)
	next.trust = summarise(id.pool, next.blocklist)
	return next.WithRevoked(id.revoked, id.expelled)
}

// WithRevoked returns this identity with another Material.Revoked and Material.Expelled.
func (id *Identity) WithRevoked(fingerprints []string, expelled func(cert.Certificate) bool) *Identity {
	next := *id
	next.revoked, next.expelled, next.pool = fingerprints, expelled, cert.NewCAPool()
	next.pool.CAs = id.pool.CAs
	block(next.pool, slices.Concat(id.blocklist, fingerprints))
	return &next
}

// Trust sums up whom a host trusts, so that hosts can be compared.
type Trust struct {
	BlocklistDigest, AuthoritiesDigest string
	BlocklistEntries                   int
}

// Digest returns the first 16 hex digits of the SHA-256 of some fingerprints, each on a line. They must be sorted, and have no repeats.
func Digest(fingerprints []string) string {
	sum := sha256.New()
	for _, f := range fingerprints {
		sum.Write([]byte(f + "\n"))
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// DigestCAs returns the Digest of CAs that are in the order of Identity.CAs.
func DigestCAs(cas []cert.Certificate) string {
	var fingerprints []string
	for _, ca := range cas {
		fingerprints = append(fingerprints, Fingerprint(ca))
	}
	return Digest(fingerprints)
}

func summarise(pool *cert.CAPool, blocklist []string) Trust {
	blocklist = slices.Compact(slices.Sorted(slices.Values(blocklist)))
	return Trust{Digest(blocklist), Digest(slices.Sorted(maps.Keys(pool.CAs))), len(blocklist)}
}

// Trust returns the summary of the blocklist and the authorities.
func (id *Identity) Trust() Trust { return id.trust }

// Blocks reports whether the blocklist has a fingerprint.
func (id *Identity) Blocks(fingerprint string) bool { return id.pool.IsBlocklisted(fingerprint) }

// CAs returns the trusted authorities, expired ones included, in the order of their fingerprints.
func (id *Identity) CAs() []cert.Certificate {
	var cas []cert.Certificate
	for _, fingerprint := range slices.Sorted(maps.Keys(id.pool.CAs)) {
		cas = append(cas, id.pool.CAs[fingerprint].Certificate)
	}
	return cas
}

// CheckOwn says why a peer with this host's CAs and blocklist would refuse this host, or returns nil.
// That is no reason not to start, since a host need not trust its own CA.
func (id *Identity) CheckOwn(now time.Time) error {
	for _, c := range id.creds {
		switch _, err := id.pool.VerifyCertificate(now, c.Cert); {
		case errors.Is(err, ErrUnknownCA):
			return errors.New("its CA is not in pki.ca, so peers with the same CAs will refuse this host")
		case errors.Is(err, ErrBlocklisted):
			return errors.New("is in pki.blocklist, so peers with the same list will refuse this host")
		}
	}
	return nil
}

// Claimed reads the certificate in a peer's handshake, which is not yet to be trusted. version is
// the payload's certificate version, 0 if absent, and staticKey is the peer's Noise static key.
// The result may alias raw and staticKey.
func (id *Identity) Claimed(version cert.Version, raw, staticKey []byte) (cert.Certificate, error) {
	// Recombine refuses a certificate that brings a key of its own, which is what
	// ties the certificate to the key that the handshake proves.
	c, err := cert.Recombine(version, raw, staticKey, id.Curve())
	if err != nil {
		return nil, fmt.Errorf("reading certificate: %w", err)
	}
	if len(c.Networks()) == 0 {
		return nil, fmt.Errorf("certificate %q has no address", c.Name())
	}
	return c, nil
}

// VerifyCert checks that c is a host's certificate that this host trusts at wall time now.
func (id *Identity) VerifyCert(c cert.Certificate, now time.Time) (*Peer, error) {
	peer, err := id.verify(c, now)
	if err == nil && id.admit != nil {
		if err := id.admit(peer); err != nil {
			return nil, err
		}
	}
	return peer, err
}

func (id *Identity) verify(c cert.Certificate, now time.Time) (*Peer, error) {
	if c.IsCA() || len(c.Networks()) == 0 {
		return nil, fmt.Errorf("certificate %q is not a host's", c.Name())
	}
	cached, err := id.pool.VerifyCertificate(now, c)
	if err == nil && id.expels(c) {
		err = ErrBlocklisted
	}
	if err != nil {
		return nil, fmt.Errorf("certificate %q: %w", c.Name(), id.refuse(c, err))
	}
	cached.InvertedGroups = nil // a map for each peer, which only Nebula's own firewall reads
	return id.peerOf(cached), nil
}

// Readmit makes a Peer of a certificate that an earlier process verified, whatever has become of its CA. Recheck says whether it is still acceptable.
func (id *Identity) Readmit(c cert.Certificate) (*Peer, error) {
	if peer, err := id.verify(c, c.NotBefore()); !errors.Is(err, ErrBlocklisted) && !errors.Is(err, ErrUnknownCA) {
		return peer, err
	}
	fingerprint, err := c.Fingerprint()
	if err != nil {
		return nil, err
	}
	peer := id.peerOf(&cert.CachedCertificate{Certificate: c, Fingerprint: fingerprint})
	peer.twin, err = cert.CalculateAlternateFingerprint(c)
	return peer, err
}

func (id *Identity) peerOf(cached *cert.CachedCertificate) *Peer {
	c := cached.Certificate
	peer := &Peer{
		Cert:           c,
		Name:           c.Name(),
		Fingerprint:    cached.Fingerprint,
		Addrs:          AddrsOf(c.Networks()),
		Networks:       c.Networks(),
		UnsafeNetworks: c.UnsafeNetworks(),
		Groups:         c.Groups(),
		CASha:          c.Issuer(),
		cached:         cached,
	}
	if ca := id.pool.CAs[c.Issuer()]; ca != nil {
		peer.CAName = ca.Certificate.Name()
	}
	return peer
}

// Recheck reports whether a peer that this or an earlier Identity verified is still acceptable. It
// checks no signature, so it is cheap. ErrBlocklisted takes precedence, also when the list names the
// twin of a P-256 signature, and must always end the tunnel. Other errors end it only under
// pki.disconnect_invalid.
func (id *Identity) Recheck(p *Peer, now time.Time) error {
	if p.twin != "" && id.pool.IsBlocklisted(p.twin) || id.expels(p.Cert) {
		return id.refuse(p.Cert, ErrBlocklisted)
	}
	return id.refuse(p.Cert, id.pool.VerifyCachedCertificate(now, p.cached))
}

// refuse returns why, which may be nil.
func (id *Identity) refuse(c cert.Certificate, why error) error {
	if id.blocked != nil && errors.Is(why, ErrBlocklisted) {
		id.blocked(c)
	}
	return why
}

func (id *Identity) expels(c cert.Certificate) bool { return id.expelled != nil && id.expelled(c) }
