package policy

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"laneway/internal/config"
	"laneway/internal/wire"
)

const directionsPrefix = "laneway fleet directions\x00"

// Directions are what a host needs of a newer policy to get the rest. They are signed by
// themselves and fit a datagram, since a host that lacks them may be able to make no tunnel.
type Directions struct {
	Authorities []config.HostPort `json:"authorities"`
}

// SignDirections sets those of a policy, unless they are too long: the fleet's key, a signature and JSON.
func (p *Policy) SignDirections(key ed25519.PrivateKey) {
	body, err := json.Marshal(Directions{Authorities: p.Authorities})
	p.Directions = slices.Concat(key.Public().(ed25519.PublicKey), ed25519.Sign(key, append([]byte(directionsPrefix), body...)), body)
	if err != nil || len(p.Directions) > wire.MaxDirections {
		p.Directions = nil
	}
}

// Named reports whether directions claim to be the fleet's, which costs far less than to check that.
func (k Key) Named(directions []byte) bool { return bytes.HasPrefix(directions, k[:]) }

// OpenDirections checks that key has signed b, and then reads it.
func OpenDirections(b []byte, key Key) (*Directions, error) {
	const bodyAt = len(key) + ed25519.SignatureSize
	if len(b) < bodyAt || !key.Named(b) || !ed25519.Verify(key[:], append([]byte(directionsPrefix), b[bodyAt:]...), b[len(key):bodyAt]) {
		return nil, ErrForged
	}
	d := new(Directions)
	return d, json.Unmarshal(b[bodyAt:], d)
}
