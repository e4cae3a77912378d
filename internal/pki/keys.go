package pki

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/slackhq/nebula/cert"
)

// KeyPair is a pair of keys in the raw forms that package cert takes.
type KeyPair struct {
	Public, Private []byte
}

// NewHostKey makes a Diffie-Hellman key. It depends on random alone, so that a seeded simulation replays.
func NewHostKey(curve cert.Curve, random io.Reader) (KeyPair, error) {
	group := ecdh.X25519()
	if curve == cert.Curve_P256 {
		group = ecdh.P256()
	}
	for {
		seed := make([]byte, 32)
		if _, err := io.ReadFull(random, seed); err != nil {
			return KeyPair{}, fmt.Errorf("making a key: %w", err)
		}
		// One P-256 scalar in 2^32 is out of range, and is drawn again.
		if key, err := group.NewPrivateKey(seed); err == nil {
			return KeyPair{Public: key.PublicKey().Bytes(), Private: key.Bytes()}, nil
		}
	}
}

// NewCAKey makes a signing key.
func NewCAKey(curve cert.Curve, random io.Reader) (KeyPair, error) {
	if curve == cert.Curve_P256 {
		return NewHostKey(curve, random) // ECDSA and ECDH keys have the same raw form
	}
	public, private, err := ed25519.GenerateKey(random)
	return KeyPair{Public: public, Private: private}, err
}
