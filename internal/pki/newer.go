package pki

import (
	"errors"
	"fmt"
	"strings"

	"github.com/slackhq/nebula/cert"
)

// UsableCerts is ParseCerts for a bundle that later Nebulas read too. It leaves out the certificates of a newer
// version or curve, and says which in skipped. It fails if no other is left.
func UsableCerts(data []byte) (certs []cert.Certificate, skipped []error, err error) {
	var usable []Block
	for _, b := range Blocks(data) {
		if kind := b.newerKind(); kind != "" {
			skipped = append(skipped, fmt.Errorf("%s: skipped, as Laneway does not support %s", b.at, kind))
		} else {
			usable = append(usable, b)
		}
	}
	if len(usable) == 0 && len(skipped) > 0 {
		return nil, nil, fmt.Errorf("holds no usable certificate: %w", errors.Join(skipped...))
	}
	certs, err = certsOf(usable)
	return certs, skipped, err
}

// newerKind names the version or curve of a certificate that package cert cannot verify. For any other block it returns "".
func (b Block) newerKind() string {
	if b.Err == nil && strings.HasPrefix(b.Type, cert.CertificateBanner+" V") && b.Type != cert.CertificateV2Banner {
		return fmt.Sprintf("%.40q", b.Type)
	}
	if c, err := b.Cert(); err == nil && c.Curve() != cert.Curve_CURVE25519 && c.Curve() != cert.Curve_P256 {
		return fmt.Sprintf("curve %d", c.Curve())
	}
	return ""
}
