package pki_test

import (
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

func pemOf(t *testing.T, c cert.Certificate) string {
	text, err := c.MarshalPEM()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// onCurve6 gives a v2 certificate the number of a post-quantum curve.
func onCurve6(t *testing.T, text string) string {
	block, _ := pem.Decode([]byte(text))
	var fields []asn1.RawValue
	_, err := asn1.Unmarshal(block.Bytes, &fields)
	if err == nil {
		block.Bytes, err = asn1.Marshal(slices.Insert(fields, 1, asn1.RawValue{FullBytes: []byte{cert.TagCertCurve, 1, 6}}))
	}
	if err != nil {
		t.Fatal(err)
	}
	return string(pem.EncodeToMemory(block))
}

func TestNewerCertificatesAreSkippedWhileOneIsLeft(t *testing.T) {
	ca := pkitest.NewCAWith("main", cert.Curve_CURVE25519, cert.Version2)
	own := ca.Identity(pkitest.Host{Name: "a", Networks: []string{"10.0.0.1/24"}})
	caText, ownText := pemOf(t, ca.Cert), pemOf(t, own.Newest())
	key, now := string(cert.MarshalPrivateKeyToPEM(own.Curve(), own.PrivateKey())), own.Newest().NotBefore()
	for kind, newer := range map[string]string{"curve 6": onCurve6(t, caText), "V3": strings.ReplaceAll(ownText, " V2-", " V3-")} {
		id, err := pki.Load(config.PKI{CA: newer + caText, Cert: ownText + newer, Key: key}, now)
		if err != nil || len(id.Skipped()) != 2 || !strings.Contains(id.Skipped()[0].Error(), kind) {
			t.Fatalf("%s: got %v, %v", kind, id, err)
		}
		if _, err := pki.Load(config.PKI{CA: newer, Cert: ownText, Key: key}, now); err == nil || !strings.Contains(err.Error(), kind) {
			t.Errorf("%s alone: %v", kind, err)
		}
		if _, _, err := pki.UsableCerts([]byte(caText + newer[:100])); !errors.Is(err, pki.ErrCutShort) {
			t.Errorf("%s cut short: %v", kind, err)
		}
	}
}

func TestBlockingAddsToTheList(t *testing.T) {
	ca := pkitest.NewCA("main")
	host := func(name string) pkitest.Host { return pkitest.Host{Name: name, Networks: []string{"10.0.0.1/24"}} }
	before, a, b, c := ca.Identity(host("me")), ca.Peer(host("a")), ca.Peer(host("b")), ca.Peer(host("c"))
	// Two entries with nothing between them look like one of a post-quantum certificate.
	after := before.Blocking([]string{a.Fingerprint}).Blocking([]string{b.Fingerprint + c.Fingerprint, a.CASha})
	for _, p := range []*pki.Peer{a, b, c} {
		if now := p.Cert.NotBefore(); before.Recheck(p, now) != nil || !errors.Is(after.Recheck(p, now), pki.ErrBlocklisted) {
			t.Errorf("%s was %v, and is %v", p.Name, before.Recheck(p, now), after.Recheck(p, now))
		}
	}
	if n := after.Trust().BlocklistEntries; n != 2 {
		t.Errorf("the list has %d entries", n)
	}
}
