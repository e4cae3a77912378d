package policy

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/netip"
	"slices"

	"laneway/internal/config"
	"laneway/internal/wire"
)

const directionsPrefix = "laneway fleet directions\x00"

// Directions are what a host needs of a newer policy to get the rest. They are signed by
// themselves and fit a datagram, since a host that lacks them may be able to make no tunnel.
type Directions struct {
	Authorities []config.HostPort `json:"authorities"`
	// Grants has those of the lighthouse that gives them. The fleet backdates what it signs, so a certificate from just after a
	// promotion passes for one from before the last grant, and only its holder may have the policy that says otherwise.
	Grants Grants `json:"grants,omitempty"`
}

// SignDirections sets those of a policy. Each is the fleet's key, a signature and JSON, or is left out if it is too long.
func (p *Policy) SignDirections(key ed25519.PrivateKey) {
	p.Directions, p.LighthouseDirections = Directions{Authorities: p.Authorities}.sign(key), map[netip.Addr][]byte{}
	for _, l := range p.Rules.Lighthouses {
		grants := slices.Clone(p.Grants[l.Addr])
		if len(grants) == 0 {
			continue
		}
		d := Directions{p.Authorities, Grants{l.Addr: grants}}
		if d.sign(key) == nil {
			for i, g := range grants {
				grants[i].Groups, grants[i].Digest = nil, digestOfGroups(g.Groups)
			}
		}
		if signed := d.sign(key); signed != nil {
			p.LighthouseDirections[l.Addr] = signed
		}
	}
}

// DirectionsAt returns those that the host at an overlay address gives, or nil.
func (p *Policy) DirectionsAt(addr netip.Addr) []byte {
	if own, ok := p.LighthouseDirections[addr]; ok {
		return own
	}
	return p.Directions
}

// Query returns what a host shows a lighthouse to prove that it has had a policy: the directions that it expects,
// or with none, the key and the header. A mark ends that, since a datagram's padding is cut off.
func (s *Signed) Query(lighthouse netip.Addr) []byte {
	if expected := s.DirectionsAt(lighthouse); expected != nil {
		return expected
	}
	return append(s.Append(slices.Clone(s.Key[:])), '.')
}

// Accepts reports whether a query is from one of the fleet's policies.
func (k Key) Accepts(query []byte) bool {
	if !k.Named(query) {
		return false
	}
	if h, err := ParseHeader(query[len(k):]); err == nil && h.SignedBy(k) {
		return true
	}
	_, err := OpenDirections(query, k)
	return err == nil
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
