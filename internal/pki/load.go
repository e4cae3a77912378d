package pki

import (
	"errors"
	"fmt"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
)

// Load is Read, and then New.
func Load(c config.PKI, now time.Time) (*Identity, error) {
	m, err := Read(c)
	if err != nil {
		return nil, err
	}
	return New(m, now)
}

// Read reads the certificates and key that c names. Its errors begin with the key at fault.
func Read(c config.PKI) (Material, error) {
	m := Material{Blocklist: c.Blocklist, InitiatingVersion: cert.Version(c.InitiatingVersion)}
	var err error
	if m.CAs, err = m.loadCerts("pki.ca", c.CA); err != nil {
		return m, fmt.Errorf("pki.ca: %w", err)
	}
	if m.Certs, err = m.loadCerts("pki.cert", c.Cert); err != nil {
		return m, fmt.Errorf("pki.cert: %w", err)
	}
	if m.Key, m.Curve, err = loadKey(c.Key); err != nil {
		return m, fmt.Errorf("pki.key: %w", err)
	}
	return m, nil
}

// ReadCerts reads one value of pki.ca or pki.cert.
func ReadCerts(value string) ([]cert.Certificate, error) { return new(Material).loadCerts("", value) }

func (m *Material) loadCerts(key, value string) ([]cert.Certificate, error) {
	data, origin, err := readPEM(value)
	if err != nil {
		return nil, err
	}
	certs, skipped, err := UsableCerts(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", origin, err)
	}
	for _, why := range skipped {
		m.Skipped = append(m.Skipped, fmt.Errorf("%s: %s: %w", key, origin, why))
	}
	return certs, nil
}

func loadKey(value string) ([]byte, cert.Curve, error) {
	data, origin, err := readPEM(value)
	if err != nil {
		return nil, 0, err
	}
	keys, err := Keys(data)
	if len(keys) == 0 { // with one, the rest can do no harm, since New checks it against the certificate
		return nil, 0, fmt.Errorf("%s: not a host's private key: %w", origin, err)
	}
	key, _, curve, err := cert.UnmarshalPrivateKeyFromPEM(keys[0])
	if err != nil {
		return nil, 0, fmt.Errorf("%s: not a host's private key: %w", origin, err)
	}
	return key, curve, nil
}

// readPEM returns the text that a config value stands for, and what errors should call it.
func readPEM(value string) (data []byte, origin string, err error) {
	if config.IsInlinePEM(value) {
		return []byte(value), "inline PEM", nil
	}
	data, err = config.ReadFile(value)
	if err != nil && config.LooksSecret(value) { // the error would quote it as a path
		err = errors.New("neither a file nor PEM: inline text needs its -----BEGIN and -----END lines")
	}
	return data, value, err
}
