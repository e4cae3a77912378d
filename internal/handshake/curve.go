package handshake

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"io"

	circl "github.com/cloudflare/circl/dh/x25519"
)

// curve is a Diffie-Hellman group under its Noise name.
type curve struct {
	name      string
	publicLen int
	newKey    func(private []byte) (*keyPair, error)
}

type keyPair struct {
	private, public []byte
	// exchange returns the shared secret. It fails for a public key that is malformed or of low order.
	exchange func(public []byte) ([]byte, error)
}

var (
	x25519 = curve{"25519", circl.Size, newX25519Key}
	p256   = curve{"P256", 65, newP256Key}
)

// newX25519Key uses CIRCL, which unlike crypto/ecdh has a ladder in assembly and a table for the base point.
// Key exchange is most of what a crowd's arrival costs: see journal/light-peers.md.
func newX25519Key(private []byte) (*keyPair, error) {
	if len(private) != circl.Size {
		return nil, fmt.Errorf("an X25519 key has %d bytes, not %d", circl.Size, len(private))
	}
	secret, own := circl.Key(private), new(circl.Key)
	circl.KeyGen(own, &secret)
	return &keyPair{secret[:], own[:], func(public []byte) ([]byte, error) {
		var shared circl.Key
		if len(public) != circl.Size || !circl.Shared(&shared, &secret, (*circl.Key)(public)) {
			return nil, errors.New("invalid X25519 public key")
		}
		return shared[:], nil
	}}, nil
}

func newP256Key(private []byte) (*keyPair, error) {
	key, err := ecdh.P256().NewPrivateKey(private)
	if err != nil {
		return nil, err
	}
	return &keyPair{key.Bytes(), key.PublicKey().Bytes(), func(public []byte) ([]byte, error) {
		peer, err := ecdh.P256().NewPublicKey(public)
		if err != nil {
			return nil, err
		}
		return key.ECDH(peer)
	}}, nil
}

// generate draws a private key.
func (c curve) generate(rand io.Reader) (*keyPair, error) {
	var (
		scalar [32]byte
		err    error
	)
	// One P-256 scalar in 2^32 is out of range. More in a row is a broken reader.
	for range 4 {
		if _, err = io.ReadFull(rand, scalar[:]); err != nil {
			break
		}
		var key *keyPair
		if key, err = c.newKey(scalar[:]); err == nil {
			return key, nil
		}
	}
	return nil, fmt.Errorf("drawing an ephemeral key: %w", err)
}
