// Package keyring holds the private keys of a fleet. All derive from one seed, and that from the key of the
// fleet's first CA. So every copy of the CA's directory is the same fleet, and the database holds no usable key.
package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

// ErrNotOurs is the error for sealed bytes that have been altered, or are another fleet's.
var ErrNotOurs = errors.New("it is damaged, or belongs to another fleet")

// Keyring is immutable.
type Keyring struct {
	// Signing signs policies, and the authority's side of TLS.
	Signing ed25519.PrivateKey
	// Exchange is on the hosts' Curve. They prove their keys to it.
	Exchange *ecdh.PrivateKey
	Curve    cert.Curve

	seed   []byte
	sealer cipher.AEAD
}

// New returns the keys of the fleet that has ca. wrapped is what Wrap returned for that CA, or nil if it is the first.
func New(ca *pki.Signer, wrapped []byte) (_ *Keyring, err error) {
	seed := derive(ca.Key, "seed")
	if wrapped != nil {
		if seed, err = newSealer(ca.Key).Open(nil, nil, wrapped, nil); err != nil {
			return nil, fmt.Errorf("the fleet's key: %w", ErrNotOurs)
		}
	}
	k := &Keyring{Signing: ed25519.NewKeyFromSeed(derive(seed, "signing")), Curve: ca.Cert.Curve(), seed: seed, sealer: newSealer(seed)}
	exchange, err := pki.NewHostKey(k.Curve, rand.NewChaCha8([32]byte(derive(seed, "exchange"))))
	if err != nil {
		return nil, err
	}
	k.Exchange, err = protocol.ExchangeKey(k.Curve, exchange.Private)
	return k, err
}

func derive(secret []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "laneway fleet "+purpose, 32) // which fails only for a great length
	return key
}

func newSealer(secret []byte) cipher.AEAD {
	block, _ := aes.NewCipher(derive(secret, "sealing")) // neither fails for a key of 32 bytes
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer
}

// Public returns the key that tokens and hosts pin.
func (k *Keyring) Public() policy.Key { return policy.Key(k.Signing.Public().(ed25519.PublicKey)) }

// Wrap seals the seed for the holder of a later CA's key.
func (k *Keyring) Wrap(ca *pki.Signer) []byte { return newSealer(ca.Key).Seal(nil, nil, k.seed, nil) }

// Seal encrypts data, which Open returns only under the same label.
func (k *Keyring) Seal(label string, data []byte) []byte {
	return k.sealer.Seal(nil, nil, data, []byte(label))
}

// Open undoes Seal.
func (k *Keyring) Open(label string, sealed []byte) ([]byte, error) {
	data, err := k.sealer.Open(nil, nil, sealed, []byte(label))
	if err != nil {
		return nil, ErrNotOurs
	}
	return data, nil
}

// Entry returns a CA as the database holds it.
func (k *Keyring) Entry(ca *pki.Signer, state store.CAState) store.CA {
	fingerprint := pki.Fingerprint(ca.Cert)
	return store.CA{Certificate: pki.EncodeCerts(ca.Cert), Fingerprint: fingerprint, State: state, SealedKey: k.Seal("ca "+fingerprint, ca.Key)}
}

// ErrKeyLost is the error for a CA that only the hosts' policies have told a restored database of.
var ErrKeyLost = errors.New("the CA's key was lost in a restore: run 'laneway fleet rotate-ca'")

// CheckFleet fails if a database is another fleet's.
func (k *Keyring) CheckFleet(trust *store.Trust) error {
	if trust.Key != k.Public() {
		return errors.New("the database belongs to another fleet than this directory's ca.key does")
	}
	return nil
}

// Signer returns the CA that is signing.
func (k *Keyring) Signer(trust *store.Trust) (*pki.Signer, error) {
	if err := k.CheckFleet(trust); err != nil {
		return nil, err
	}
	ca := trust.In(store.CASigning)
	if ca.KeyIsLost() {
		return nil, ErrKeyLost
	}
	c, err := ca.Cert()
	if err != nil {
		return nil, err
	}
	key, err := k.Open("ca "+ca.Fingerprint, ca.SealedKey)
	if err != nil {
		return nil, fmt.Errorf("the CA's key in the database: %w", err)
	}
	return &pki.Signer{Cert: c, Key: key}, nil
}
