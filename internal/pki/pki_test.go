package pki_test

import (
	"bytes"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

var (
	now  = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	both = []cert.Version{cert.Version2, cert.Version1}
)

func host(name string, versions ...cert.Version) pkitest.Host {
	return pkitest.Host{Name: name, Networks: []string{"10.0.0.1/24", "fd00::1/64"}, Groups: []string{"g"}, Versions: versions}
}

func TestLoadFromFilesAndInline(t *testing.T) {
	c := pkitest.Config(pkitest.NewCA("ca").Issue(host("a", both...)))
	onDisk := c
	for _, field := range []*string{&onDisk.CA, &onDisk.Cert, &onDisk.Key} {
		path := filepath.Join(t.TempDir(), "pem")
		if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(*field, "\n", "\r\n")+"# a note\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		*field = path
	}
	onDisk.InitiatingVersion = 2
	inline, err := pki.Load(c, now)
	if err != nil {
		t.Fatal(err)
	}
	files, err := pki.Load(onDisk, now)
	if err != nil {
		t.Fatal(err)
	}
	if inline.InitiatingVersion() != 1 || files.InitiatingVersion() != 2 || !bytes.Equal(inline.PrivateKey(), files.PrivateKey()) {
		t.Errorf("initiating versions %d and %d", inline.InitiatingVersion(), files.InitiatingVersion())
	}
	if got := fmt.Sprintf("%+v", files); got != `"a" [10.0.0.1/24 fd00::1/64]` {
		t.Errorf("printed as %s", got)
	}
	if other := netip.MustParseAddr("fd00::2"); !files.IsOwn(files.Addrs()[1]) || files.IsOwn(other) || !files.InOverlay(other) {
		t.Error("the v2 certificate's IPv6 network is missing")
	}
}

func TestLoadErrors(t *testing.T) {
	ca := pkitest.NewCA("ca")
	other := ca.Issue(pkitest.Host{Name: "b", Networks: []string{"10.0.0.2/24"}})
	old := ca.Issue(pkitest.Host{Name: "old", Networks: []string{"10.0.0.2/24"}, NotAfter: now.Add(-time.Hour)})
	for want, spoil := range map[string]func(*pki.Material){
		"pki.key: not the key of":         func(m *pki.Material) { m.Key = other.Key },
		`pki.cert: "old" expired at 2029`: func(m *pki.Material) { *m = old },
		"pki.cert: holds more than one":   func(m *pki.Material) { m.Certs = append(m.Certs, m.Certs[0]) },
		`pki.cert: "ca" is a CA`:          func(m *pki.Material) { m.Certs = m.CAs },
		"pki.ca: a: certificate is not":   func(m *pki.Material) { m.CAs = m.Certs },
		"listing a CA keeps none":         func(m *pki.Material) { m.Blocklist = []string{m.Certs[0].Issuer()} },
		"holds no v1 certificate":         func(m *pki.Material) { m.InitiatingVersion = 1 },
	} {
		m := ca.Issue(host("a"))
		spoil(&m)
		if _, err := pki.Load(pkitest.Config(m), now); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error = %v, want %q", err, want)
		}
	}
	c := pkitest.Config(other)
	if _, err := pki.Load(c, pkitest.NotBefore.Add(-time.Hour)); err == nil || !strings.Contains(err.Error(), "check the clock") {
		t.Errorf("early clock: error = %v", err)
	}
	c.Key = base64.StdEncoding.EncodeToString(other.Key)
	if _, err := pki.Load(c, now); err == nil || strings.Contains(err.Error(), c.Key) {
		t.Errorf("a key without its PEM lines: error = %v", err)
	}
}

// verify takes a certificate through both steps, as a handshake does.
func verify(us *pki.Identity, version cert.Version, raw, staticKey []byte) (*pki.Peer, error) {
	claimed, err := us.Claimed(version, raw, staticKey)
	if err != nil {
		return nil, err
	}
	return us.VerifyCert(claimed, now)
}

func TestVerify(t *testing.T) {
	for _, curve := range []cert.Curve{cert.Curve_CURVE25519, cert.Curve_P256} {
		ca := pkitest.NewCAWith("ca", curve, cert.Version2)
		us, them := ca.Identity(host("us")), ca.Identity(host("them", both...))
		stranger := pkitest.NewCAWith("other", curve, cert.Version2).Identity(host("stranger"))
		for _, c := range them.Credentials() {
			v := c.Cert.Version()
			p, err := verify(us, v, c.Handshake, them.PublicKey())
			if err != nil {
				t.Fatal(err)
			}
			if p.Name != "them" || p.CAName != "ca" || p.Fingerprint != c.Fingerprint || len(p.Addrs) != int(v) {
				t.Errorf("peer = %+v", p)
			}
			whole, _ := c.Cert.Marshal()
			for _, raw := range [][]byte{c.Handshake, whole} {
				if _, err := verify(us, v, raw, stranger.PublicKey()); err == nil {
					t.Errorf("v%d: accepted a certificate from the holder of another key", v)
				}
			}
		}
		if _, err := verify(us, 2, stranger.Initiating().Handshake, stranger.PublicKey()); !errors.Is(err, pki.ErrUnknownCA) {
			t.Errorf("stranger: error = %v", err)
		}
		if _, err := us.VerifyCert(ca.Cert, now); err == nil {
			t.Error("accepted a CA as a host")
		}
	}
}

func TestRecheck(t *testing.T) {
	ca := pkitest.NewCA("ca")
	h := host("them")
	h.NotAfter = now.Add(time.Hour)
	peer, m, later := ca.Peer(h), ca.Issue(host("us")), now.Add(2*time.Hour)
	check := func(at time.Time, want error) {
		t.Helper()
		if err := pkitest.Identity(m).Recheck(peer, at); !errors.Is(err, want) {
			t.Errorf("error = %v, want %v", err, want)
		}
	}
	check(now, nil)
	check(later, pki.ErrExpired)
	m.CAs = []cert.Certificate{pkitest.NewCA("next").Cert}
	check(now, pki.ErrUnknownCA)
	m.Blocklist = []string{peer.Fingerprint}
	check(later, pki.ErrBlocklisted)
}

// Anyone can rewrite an ECDSA signature (r, s) as (r, n-s), which changes the fingerprint.
func TestBlocklistCoversTheTwinSignature(t *testing.T) {
	ca := pkitest.NewCAWith("ca", cert.Curve_P256, cert.Version2)
	them, m := ca.Identity(host("them")), ca.Issue(host("us"))
	original := them.Initiating().Cert
	var sig struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(original.Signature(), &sig); err != nil {
		t.Fatal(err)
	}
	sig.S.Sub(elliptic.P256().Params().N, sig.S)
	twinSig, _ := asn1.Marshal(sig)
	var fields []asn1.RawValue
	if _, err := asn1.Unmarshal(them.Initiating().Handshake, &fields); err != nil {
		t.Fatal(err)
	}
	last := &fields[len(fields)-1]
	last.Bytes, last.FullBytes = twinSig, nil
	twin, _ := asn1.Marshal(fields)

	peer, err := verify(pkitest.Identity(m), 2, twin, them.PublicKey())
	if err != nil || peer.Fingerprint == them.Initiating().Fingerprint {
		t.Fatalf("the twin should be valid, with its own fingerprint: %v", err)
	}
	m.Blocklist = []string{them.Initiating().Fingerprint}
	us := pkitest.Identity(m)
	if _, err := verify(us, 2, twin, them.PublicKey()); !errors.Is(err, pki.ErrBlocklisted) {
		t.Errorf("Verify: %v", err)
	}
	if err := us.Recheck(peer, now); !errors.Is(err, pki.ErrBlocklisted) {
		t.Errorf("Recheck: %v", err)
	}
}

func TestCheckReload(t *testing.T) {
	ca := pkitest.NewCA("ca")
	at := func(network string, versions ...cert.Version) pkitest.Host {
		return pkitest.Host{Name: "a", Networks: []string{network}, Versions: versions}
	}
	running := ca.Identity(at("10.0.0.1/24", cert.Version1))
	if err := running.CheckReload(pkitest.NewCA("next").Identity(at("10.0.0.1/24", both...))); err != nil {
		t.Errorf("a new CA, key and version: %v", err)
	}
	if running.CheckReload(ca.Identity(at("10.0.0.1/16"))) == nil {
		t.Error("allowed another network")
	}
	if running.CheckReload(pkitest.NewCAWith("p", cert.Curve_P256, 2).Identity(at("10.0.0.1/24"))) == nil {
		t.Error("allowed another curve")
	}
}

func TestMintingRepeats(t *testing.T) {
	mint := func() [32]byte {
		return sha256.Sum256([]byte(pkitest.PEM(pkitest.NewCA("ca").Issue(host("a", both...)).Certs...)))
	}
	if first, second := mint(), mint(); first != second {
		t.Error("two runs gave different certificates")
	}
}

func FuzzVerify(f *testing.F) {
	ca := pkitest.NewCA("ca")
	us, them := ca.Identity(host("us")), ca.Identity(host("them", both...))
	for _, c := range them.Credentials() {
		f.Add(uint8(c.Cert.Version()), c.Handshake, them.PublicKey())
	}
	f.Fuzz(func(t *testing.T, version uint8, raw, key []byte) {
		p, err := verify(us, cert.Version(version), raw, key)
		if err == nil && (p.Name != "them" || !bytes.Equal(key, them.PublicKey())) {
			t.Errorf("accepted %+v", p)
		}
	})
}

func FuzzLoad(f *testing.F) {
	c := pkitest.Config(pkitest.NewCA("ca").Issue(host("us", both...)))
	f.Add(c.CA, c.Cert, c.Key)
	f.Fuzz(func(t *testing.T, ca, certs, key string) {
		if !config.IsInlinePEM(ca) || !config.IsInlinePEM(certs) || !config.IsInlinePEM(key) {
			return // it would be taken for a path
		}
		id, err := pki.Load(config.PKI{CA: ca, Cert: certs, Key: key}, now)
		if secret := strings.Split(c.Key, "\n")[1]; err != nil && strings.Contains(err.Error(), secret) {
			t.Errorf("the error quotes the key: %v", err)
		}
		if err == nil && len(id.Addrs()) == 0 {
			t.Error("loaded an identity with no address")
		}
	})
}
