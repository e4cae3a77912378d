package policy

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

const (
	format = 1
	// MaxSize bounds a policy's JSON. It leaves room for a blocklist of 50,000 fingerprints.
	MaxSize = 4 << 20
	// HeaderLen is the length of a Header on the wire.
	HeaderLen = 1 + 8 + 4 + sha256.Size + ed25519.PublicKeySize + ed25519.SignatureSize

	// The same key signs TLS handshakes, whose messages begin with 64 spaces.
	signedPrefix = "laneway fleet policy\x00"
	pemType      = "LANEWAY FLEET POLICY"
)

// ErrForged is the error for a policy that the fleet's key has not signed, or that has changed since.
var ErrForged = errors.New("the policy is damaged, or is not signed by this fleet's authority")

// Key is the public key of a fleet, which never changes.
type Key [ed25519.PublicKeySize]byte

// Header identifies a policy. It alone is signed, so one datagram can prove that a newer policy exists.
type Header struct {
	Format    uint8
	Serial    uint64
	Size      uint32 // of the body
	Digest    [sha256.Size]byte
	Key       Key
	Signature [ed25519.SignatureSize]byte
}

// ParseHeader reads the start of b, and does not verify it.
func ParseHeader(b []byte) (h Header, err error) {
	if _, err := binary.Decode(b, binary.BigEndian, &h); err != nil || h.Size > MaxSize {
		return Header{}, ErrForged
	}
	return h, nil
}

// Append adds the header to b.
func (h Header) Append(b []byte) []byte {
	b, _ = binary.Append(b, binary.BigEndian, h) // every field has a fixed size
	return b
}

func (h Header) signedBytes() []byte {
	b := h.Append([]byte(signedPrefix))
	return b[:len(b)-ed25519.SignatureSize]
}

// Signed returns the header of a body, with the Format and Serial of h.
func (h Header) Signed(body []byte, key ed25519.PrivateKey) Header {
	h.Size, h.Digest, h.Key = uint32(len(body)), sha256.Sum256(body), Key(key.Public().(ed25519.PublicKey))
	copy(h.Signature[:], ed25519.Sign(key, h.signedBytes()))
	return h
}

// SignedBy reports whether the header is the work of key.
func (h Header) SignedBy(key Key) bool {
	return h.Key == key && ed25519.Verify(key[:], h.signedBytes(), h.Signature[:])
}

// Signed is a policy whose signature has been checked. It is immutable.
type Signed struct {
	Header
	Policy
	Bytes   []byte             // the header, and then the body
	Trusted []cert.Certificate // CAs, parsed
	// BlocklistDigest is as in pki.Trust.
	BlocklistDigest string

	expulsions expulsions
}

// Sign also opens what it has made, so that no policy is published which a host would refuse.
func Sign(p Policy, serial uint64, key ed25519.PrivateKey) (*Signed, error) {
	body, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	if len(body) > MaxSize {
		return nil, fmt.Errorf("with %d entries in the blocklist, the policy is larger than %d MiB", len(p.Blocklist), MaxSize>>20)
	}
	h := Header{Format: format, Serial: serial}.Signed(body, key)
	return Open(append(h.Append(nil), body...), h.Key)
}

// Says reports whether s is a signed copy of p, but for its Revocations.
func (s *Signed) Says(p Policy) bool {
	if !slices.Equal(p.Blocklist, s.Blocklist) {
		return false
	}
	if bytes.Equal(p.withoutBlocklist(), s.withoutBlocklist()) { // which spares encoding megabytes, unless a name is not UTF-8
		return true
	}
	p.Revocations = s.Revocations
	body, err := json.Marshal(p)
	return err == nil && sha256.Sum256(body) == s.Digest
}

func (p *Policy) withoutBlocklist() []byte {
	rest := *p
	rest.Blocklist, rest.Revocations = nil, Revocations{}
	body, _ := json.Marshal(rest) // Sign reports any error
	return body
}

// Open checks that key has signed b, and then reads it. The result aliases b.
func Open(b []byte, key Key) (*Signed, error) {
	h, err := ParseHeader(b)
	if err != nil || !h.SignedBy(key) || sha256.Sum256(b[HeaderLen:]) != h.Digest {
		return nil, ErrForged
	}
	if h.Format != format {
		return nil, fmt.Errorf("policy %d has format %d, and this program reads %d: upgrade it", h.Serial, h.Format, format)
	}
	s := &Signed{Header: h, Bytes: b}
	if err := s.parse(b[HeaderLen:]); err != nil {
		return nil, fmt.Errorf("policy %d cannot be read: %w", h.Serial, err)
	}
	return s, nil
}

func (s *Signed) parse(body []byte) (err error) {
	if err := json.Unmarshal(body, &s.Policy); err != nil {
		return err
	}
	s.expulsions, s.BlocklistDigest = indexExpulsions(s.Expelled), pki.Digest(s.Blocklist)
	if s.Trusted, err = pki.ParseCerts([]byte(s.CAs)); err != nil {
		return fmt.Errorf("cas: %w", err)
	}
	switch {
	case !slices.IsSorted(s.Blocklist):
		return errors.New("the blocklist is out of order")
	case slices.ContainsFunc(slices.Concat(s.Rules.Lighthouses, s.Rules.TCP), func(l Lighthouse) bool { return !l.Addr.IsValid() || len(l.Remotes) == 0 }):
		return errors.New("a lighthouse has no address")
	}
	return nil
}

// PEM returns the value for fleet.policy in a host's configuration.
func (s *Signed) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: s.Bytes}))
}

// OpenPinned reads what PEM wrote. It trusts the key that the text itself names, so that must be the host's own configuration.
func OpenPinned(text string) (*Signed, error) {
	blocks := pki.Blocks([]byte(text))
	if len(blocks) != 1 || blocks[0].Type != pemType {
		return nil, errors.New("is not the PEM block that 'laneway join' wrote")
	}
	if err := blocks[0].Err; err != nil {
		return nil, err
	}
	block, _ := pem.Decode(blocks[0].PEM)
	h, err := ParseHeader(block.Bytes)
	if err != nil {
		return nil, err
	}
	return Open(block.Bytes, h.Key)
}
