// Package handshake runs Laneway's two Noise handshakes: the base handshake,
// which is Nebula's IX, and the lane handshake, NNpsk0 keyed by the base tunnel.
//
// Everything here is a pure function of its arguments, randomness and time
// included, so a simulation replays exactly. Host, Hello, Attempt and
// LaneAttempt never change once made, and any goroutine may use them. Messages
// are datagram bodies: the caller adds and strips the header.
package handshake

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"laneway/internal/config"
)

// ErrUnreadable means that a message was cut short or did not decrypt. Anyone
// can send such a message, so it says nothing about the peer.
var ErrUnreadable = errors.New("handshake message does not decrypt")

// Keys are a session's traffic keys, as seen from this end.
type Keys struct{ Send, Recv [32]byte }

// splitKeys orders the result of Noise's Split, whose first key protects what
// the initiator sends.
func splitKeys(first, second *noise.CipherState, initiator bool) Keys {
	if initiator {
		return Keys{Send: first.UnsafeKey(), Recv: second.UnsafeKey()}
	}
	return Keys{Send: second.UnsafeKey(), Recv: first.UnsafeKey()}
}

// curve is a Diffie-Hellman group under its Noise name.
type curve struct {
	ecdh.Curve
	name      string
	publicLen int
}

var (
	x25519 = curve{ecdh.X25519(), "25519", 32}
	p256   = curve{ecdh.P256(), "P256", 65}
)

// generate draws a private key. It does not call GenerateKey, which ignores its
// reader in favour of the system's.
func (c curve) generate(rand io.Reader) (*ecdh.PrivateKey, error) {
	var (
		scalar [32]byte
		err    error
	)
	// One P-256 scalar in 2^32 is out of range. More in a row is a broken reader.
	for range 4 {
		if _, err = io.ReadFull(rand, scalar[:]); err != nil {
			break
		}
		var key *ecdh.PrivateKey
		if key, err = c.NewPrivateKey(scalar[:]); err == nil {
			return key, nil
		}
	}
	return nil, fmt.Errorf("drawing an ephemeral key: %w", err)
}

// keyring is the noise.DHFunc of one handshake. Noise passes private keys around
// as bytes, and turning bytes into an ecdh.PrivateKey costs as much as the
// exchange itself. So Noise is given one-byte handles, and the keys stay here.
type keyring struct {
	curve     curve
	static    *ecdh.PrivateKey
	ephemeral *ecdh.PrivateKey // drawn when Noise first asks, unless set before
}

const (
	staticHandle = iota
	ephemeralHandle
)

func (k *keyring) DHLen() int     { return k.curve.publicLen }
func (k *keyring) DHName() string { return k.curve.name }

func (k *keyring) GenerateKeypair(rand io.Reader) (noise.DHKey, error) {
	if k.ephemeral == nil {
		var err error
		if k.ephemeral, err = k.curve.generate(rand); err != nil {
			return noise.DHKey{}, err
		}
	}
	return noise.DHKey{Private: []byte{ephemeralHandle}, Public: k.ephemeral.PublicKey().Bytes()}, nil
}

func (k *keyring) DH(handle, public []byte) ([]byte, error) {
	peer, err := k.curve.NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	if handle[0] == staticHandle {
		return k.static.ECDH(peer)
	}
	return k.ephemeral.ECDH(peer)
}

// newState completes c with the cipher suite and the static key, if there is one.
func (k *keyring) newState(cipher config.Cipher, c noise.Config) (*noise.HandshakeState, error) {
	aead := noise.CipherAESGCM
	if cipher == config.CipherChaChaPoly {
		aead = noise.CipherChaChaPoly
	}
	c.CipherSuite = noise.NewCipherSuite(k, aead, noise.HashSHA256)
	if k.static != nil {
		c.StaticKeypair = noise.DHKey{Private: []byte{staticHandle}, Public: k.static.PublicKey().Bytes()}
	}
	return noise.NewHandshakeState(c)
}

// opening is all that an initiator keeps between its two messages. A Noise
// state is spoilt by some bad replies (a short one, or one with an invalid
// point), so each reply is tried on a state rebuilt from this. That takes a few
// hashes and no public-key work.
type opening struct {
	keys    keyring // with the ephemeral key set
	cipher  config.Cipher
	config  noise.Config
	payload []byte
}

// write returns message 1, always the same bytes, and the state that follows it.
func (o *opening) write() (*noise.HandshakeState, []byte, error) {
	state, err := o.keys.newState(o.cipher, o.config)
	if err != nil {
		return nil, nil, err
	}
	msg1, _, _, err := state.WriteMessage(nil, o.payload)
	return state, msg1, err
}

// read opens message 2. peerStatic is nil for a pattern that has none.
func (o *opening) read(msg2 []byte) (payload, peerStatic []byte, keys Keys, err error) {
	state, _, err := o.write()
	if err != nil {
		return nil, nil, Keys{}, err
	}
	payload, first, second, err := state.ReadMessage(nil, msg2)
	if err != nil {
		return nil, nil, Keys{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return payload, state.PeerStatic(), splitKeys(first, second, true), nil
}
