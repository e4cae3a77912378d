package protocol

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"

	"github.com/slackhq/nebula/cert"
)

// ExchangeKey reads a host's private key, or the one behind Hello.Exchange.
func ExchangeKey(curve cert.Curve, private []byte) (*ecdh.PrivateKey, error) {
	if curve == cert.Curve_P256 {
		return ecdh.P256().NewPrivateKey(private)
	}
	return ecdh.X25519().NewPrivateKey(private)
}

// password is what a host gives in HTTP's basic authentication, with its public key for a user name. That key cannot
// sign, so this derives from a Diffie-Hellman exchange with the authority's. It is constant, which is safe as it is sent only to the pinned key.
func password(own *ecdh.PrivateKey, other []byte, user string) (string, error) {
	public, err := own.Curve().NewPublicKey(other)
	if err != nil {
		return "", err
	}
	shared, err := own.ECDH(public)
	if err != nil {
		return "", err
	}
	secret, err := hkdf.Key(sha256.New, shared, nil, "laneway fleet password "+user, sha256.Size)
	return hex.EncodeToString(secret), err
}

// Authenticate returns the public key that a request has proved to the holder of exchange.
func Authenticate(r *http.Request, exchange *ecdh.PrivateKey) ([]byte, error) {
	refusal := Refuse(http.StatusUnauthorized, "the request does not prove that it comes from a host's key")
	user, given, _ := r.BasicAuth()
	key, err := hex.DecodeString(user)
	if err != nil {
		return nil, refusal
	}
	if want, err := password(exchange, key, user); err != nil || !hmac.Equal([]byte(given), []byte(want)) {
		return nil, refusal
	}
	return key, nil
}
