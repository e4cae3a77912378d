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
	// Grants has the lighthouses'. The fleet backdates what it signs, so a certificate from just after a
	// promotion passes for one from before the last grant, and only its holder may have the policy that says otherwise.
	Grants Grants `json:"grants,omitempty"`
}

// SignDirections sets those of a policy: the fleet's key, a signature and JSON. If they are too long, it leaves out the grants, or else sets none.
func (p *Policy) SignDirections(key ed25519.PrivateKey) {
	grants := Grants{}
	for _, l := range p.Rules.Lighthouses {
		if all := p.Grants[l.Addr]; len(all) > 0 {
			grants[l.Addr] = all
		}
	}
	if p.Directions = (Directions{p.Authorities, grants}).sign(key); p.Directions == nil {
		p.Directions = Directions{Authorities: p.Authorities}.sign(key)
	}
}

func (d Directions) sign(key ed25519.PrivateKey) []byte {
	body, err := json.Marshal(d)
	signed := slices.Concat(key.Public().(ed25519.PublicKey), ed25519.Sign(key, append([]byte(directionsPrefix), body...)), body)
	if err != nil || len(signed) > wire.MaxDirections {
		return nil
	}
	return signed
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
