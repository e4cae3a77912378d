package handshake

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// Host is an identity made ready for base handshakes. A reload makes a new one.
type Host struct {
	id     *pki.Identity
	cipher config.Cipher
	curve  curve
	static *keyPair
}

// NewHost does the work that all of id's handshakes share.
func NewHost(id *pki.Identity, cipher config.Cipher) (*Host, error) {
	h := &Host{id: id, cipher: cipher, curve: x25519}
	if id.Curve() == cert.Curve_P256 {
		h.curve = p256
	}
	var err error
	if h.static, err = h.curve.newKey(id.PrivateKey()); err != nil {
		return nil, fmt.Errorf("host key: %w", err)
	}
	return h, nil
}

// credential returns the certificate of that version, or else the default one.
func (h *Host) credential(v cert.Version) *pki.Credential {
	if own := h.id.Credential(v); own != nil {
		return own
	}
	return h.id.Initiating()
}

// newPayload names a version 1 certificate's version only if the peer did.
// Nebula 1.9 and older never send that field, so they are never sent it.
func newPayload(own *pki.Credential, time uint64, peerNamedVersion bool) wire.HandshakePayload {
	p := wire.HandshakePayload{Cert: own.Handshake, Time: time}
	if v := own.Cert.Version(); v != cert.Version1 || peerNamedVersion {
		p.CertVersion = uint32(v)
	}
	return p
}

// parsePayload also returns the unverified certificate that the payload and the
// Noise static key make together. It aliases both.
func (h *Host) parsePayload(plain, peerStatic []byte) (wire.HandshakePayload, cert.Certificate, error) {
	p, err := wire.ParseHandshakePayload(plain)
	if err != nil {
		return p, nil, err
	}
	if p.CertVersion > uint32(cert.Version2) {
		return p, nil, fmt.Errorf("unknown certificate version %d", p.CertVersion)
	}
	claimed, err := h.id.Claimed(cert.Version(p.CertVersion), p.Cert, peerStatic)
	return p, claimed, err
}

func (h *Host) verify(claimed cert.Certificate, wall time.Time) (*pki.Peer, error) {
	peer, err := h.id.VerifyCert(claimed, wall)
	if err != nil {
		return nil, &CertificateError{Claimed: claimed.Networks(), Err: err}
	}
	if i := slices.IndexFunc(peer.Addrs, h.id.IsOwn); i >= 0 {
		return nil, fmt.Errorf("certificate %q names %s, which is this host's address", peer.Name, peer.Addrs[i])
	}
	return peer, nil
}

// CertificateError is the refusal of a peer's certificate. Nothing vouches for what that Claimed.
type CertificateError struct {
	Claimed []netip.Prefix
	Err     error
}

func (e *CertificateError) Error() string { return e.Err.Error() }

func (e *CertificateError) Unwrap() error { return e.Err }
