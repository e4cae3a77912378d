// Package handshake runs Laneway's two Noise handshakes: the base handshake,
// which is Nebula's IX, and the lane handshake, NNpsk0 keyed by the base tunnel.
//
// Everything here is a pure function of its arguments, randomness and time
// included, so a simulation replays exactly. Host, Hello, Attempt and
// LaneAttempt never change once made, and any goroutine may use them. Messages
// are datagram bodies: the caller adds and strips the header.
package handshake

import (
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

// keyring is the noise.DHFunc of one handshake. Noise passes private keys around
// as bytes, and turning bytes into a key pair costs a scalar
// multiplication. So Noise is given one-byte handles, and the keys stay here.
type keyring struct {
	curve     curve
	static    *keyPair
	ephemeral *keyPair // drawn when Noise first asks, unless set before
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
	return noise.DHKey{Private: []byte{ephemeralHandle}, Public: k.ephemeral.public}, nil
}

func (k *keyring) DH(handle, public []byte) ([]byte, error) {
	if handle[0] == staticHandle {
		return k.static.exchange(public)
	}
	return k.ephemeral.exchange(public)
}

// lazyCipher expands its key for each use. Noise makes five ciphers in a handshake, of which two are used, once each.
type lazyCipher struct {
	noise.CipherFunc
	key [32]byte
}

func (c lazyCipher) Cipher(key [32]byte) noise.Cipher { return lazyCipher{c.CipherFunc, key} }

func (c lazyCipher) Encrypt(out []byte, n uint64, ad, plain []byte) []byte {
	return c.CipherFunc.Cipher(c.key).Encrypt(out, n, ad, plain)
}

func (c lazyCipher) Decrypt(out []byte, n uint64, ad, sealed []byte) ([]byte, error) {
	return c.CipherFunc.Cipher(c.key).Decrypt(out, n, ad, sealed)
}

// newState completes c with the cipher suite and the static key, if there is one.
func (k *keyring) newState(cipher config.Cipher, c noise.Config) (*noise.HandshakeState, error) {
	aead := noise.CipherAESGCM
	if cipher == config.CipherChaChaPoly {
		aead = noise.CipherChaChaPoly
	}
	c.CipherSuite = noise.NewCipherSuite(k, lazyCipher{CipherFunc: aead}, noise.HashSHA256)
	if k.static != nil {
		c.StaticKeypair = noise.DHKey{Private: []byte{staticHandle}, Public: k.static.public}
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
