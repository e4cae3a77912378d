// Package pkitest mints authorities and identities for tests and simulations. It panics on misuse.
//
// Keys come from the CA's name and the order of calls, so a Curve25519 run repeats byte for byte.
// That also makes them worthless as secrets.
package pkitest

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// Certificates are valid from NotBefore to NotAfter unless a Host says otherwise.
// Both the real clock and that of testing/synctest lie between them.
var (
	NotBefore = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC)
	NotAfter  = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
)

// CA is a certificate authority. It is safe for concurrent use.
type CA struct {
	Cert cert.Certificate
	Key  []byte

	mu     sync.Mutex
	random *rand.ChaCha8
}

// NewCA makes a Curve25519 authority. Its own certificate is v1, which every Nebula reads, and it signs both versions.
func NewCA(name string) *CA { return NewCAWith(name, cert.Curve_CURVE25519, cert.Version1) }

// NewCAWith makes an authority of a given curve and version.
func NewCAWith(name string, curve cert.Curve, version cert.Version) *CA {
	random := rand.NewChaCha8(sha256.Sum256([]byte(name)))
	key := must(pki.NewCAKey(curve, random))
	tbs := cert.TBSCertificate{
		Version: version, Name: name, IsCA: true, NotBefore: NotBefore, NotAfter: NotAfter, PublicKey: key.Public, Curve: curve,
	}
	return &CA{Cert: must(tbs.Sign(nil, curve, key.Private)), Key: key.Private, random: random}
}

// Host describes a host to issue certificates for.
type Host struct {
	Name           string
	Networks       []string // such as "10.0.0.1/24"
	UnsafeNetworks []string
	Groups         []string
	Versions       []cert.Version // v2 alone if empty; a v1 certificate gets the IPv4 networks only
	NotAfter       time.Time      // the package's NotAfter if zero
}

// Issue makes a key and certificates. Change the result's CAs, Blocklist or InitiatingVersion as
// needed, then pass it to Identity or Config.
func (ca *CA) Issue(h Host) pki.Material {
	ca.mu.Lock()
	defer ca.mu.Unlock()
	curve := ca.Cert.Curve()
	key := must(pki.NewHostKey(curve, ca.random))
	m := pki.Material{CAs: []cert.Certificate{ca.Cert}, Key: key.Private, Curve: curve}
	if len(h.Versions) == 0 {
		h.Versions = []cert.Version{cert.Version2}
	}
	for _, v := range h.Versions {
		tbs := cert.TBSCertificate{
			Version: v, Name: h.Name, Groups: h.Groups, PublicKey: key.Public, Curve: curve,
			Networks: prefixes(h.Networks, v), UnsafeNetworks: prefixes(h.UnsafeNetworks, v),
			NotBefore: NotBefore, NotAfter: cmp.Or(h.NotAfter, NotAfter),
		}
		m.Certs = append(m.Certs, must(tbs.Sign(ca.Cert, curve, ca.Key)))
	}
	return m
}

// Identity issues an identity that trusts this CA alone.
func (ca *CA) Identity(h Host) *pki.Identity { return Identity(ca.Issue(h)) }

// Peer issues a certificate and returns it as another host sees it after a handshake.
func (ca *CA) Peer(h Host) *pki.Peer {
	id := ca.Identity(h)
	return must(id.VerifyCert(id.Initiating().Cert, NotBefore))
}

// Identity builds the identity as at NotBefore, so that it works for expired certificates too.
func Identity(m pki.Material) *pki.Identity { return must(pki.New(m, NotBefore)) }

// Config returns m as a pki section with inline PEM.
func Config(m pki.Material) config.PKI {
	c := config.Default().PKI
	c.CA, c.Cert, c.Key = PEM(m.CAs...), PEM(m.Certs...), string(cert.MarshalPrivateKeyToPEM(m.Curve, m.Key))
	c.Blocklist, c.InitiatingVersion = m.Blocklist, int(m.InitiatingVersion)
	return c
}

// PEM returns certificates as a file holds them.
func PEM(certs ...cert.Certificate) string {
	var text []byte
	for _, c := range certs {
		text = append(text, must(c.MarshalPEM())...)
	}
	return string(text)
}

func prefixes(texts []string, v cert.Version) []netip.Prefix {
	var out []netip.Prefix
	for _, text := range texts {
		if p := netip.MustParsePrefix(text); v != cert.Version1 || p.Addr().Is4() {
			out = append(out, p)
		}
	}
	return out
}

func must[T any](v T, err error) T {
	if err != nil {
		panic("pkitest: " + err.Error())
	}
	return v
}
