package handshake

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
	"laneway/internal/wire"
)

const markDomain = "laneway mark v1"

// mark is the InitiatorIndex by which one Laneway host knows another. To anyone
// who does not look for it, it is the random number that Nebula sends.
func mark(ephemeralPublic []byte) wire.Index {
	sum := sha256.Sum256(append([]byte(markDomain), ephemeralPublic...))
	return wire.Index(binary.BigEndian.Uint32(sum[:]))
}

// Result is a finished base handshake. A responder's Result does not prove that
// the peer holds its key: only the first sealed packet does.
type Result struct {
	// Peer is verified, has an address, and has none of this host's.
	Peer *pki.Peer
	// Local is the certificate that this host sent.
	Local *pki.Credential
	// LocalIndex is the one that this host receives on, and PeerIndex the one it sends to.
	LocalIndex, PeerIndex wire.Index
	// PeerTime is the peer's Time field.
	PeerTime  uint64
	Initiator bool
	// Marked says that message 1 bore the mark. A Nebula one does so once in 2^32.
	Marked bool
	// NamedVersion says that the peer named its certificate's version, as Nebula does from 1.10.
	NamedVersion bool
	// Offer is the one that message 2 carried, in either role, or nil.
	Offer []byte
	Keys  Keys
}

// StartParams are the initiator's choices.
type StartParams struct {
	// Time must rise strictly across all handshake messages to one peer.
	Time uint64
	// Version picks the certificate. Zero, or one that the host lacks, is its default.
	Version cert.Version
	// Unmarked draws the index at random, as Nebula does, so no lanes are offered.
	Unmarked bool
}

// Attempt is a base handshake that awaits its reply.
type Attempt struct {
	// Index is the InitiatorIndex, and is never zero. It follows from the
	// ephemeral key, so if it is already in use, call Start again.
	Index wire.Index
	// Message is message 1. Every retry sends these same bytes.
	Message []byte

	opening opening
	local   *pki.Credential
	marked  bool
}

// Credential returns the certificate that message 1 offers.
func (a *Attempt) Credential() *pki.Credential { return a.local }

func (h *Host) newOpening() opening {
	return opening{
		keys:   keyring{curve: h.curve, static: h.static},
		cipher: h.cipher,
		config: noise.Config{Pattern: noise.HandshakeIX, Initiator: true},
	}
}

// Start begins a base handshake.
func (h *Host) Start(p StartParams, rand io.Reader) (*Attempt, error) {
	own := h.credential(p.Version)
	a := &Attempt{local: own, marked: !p.Unmarked, opening: h.newOpening()}
	for a.Index == 0 {
		ephemeral, err := h.curve.generate(rand)
		if err != nil {
			return nil, err
		}
		a.opening.keys.ephemeral = ephemeral
		a.Index = mark(ephemeral.public)
	}
	if p.Unmarked {
		var raw [4]byte
		if _, err := io.ReadFull(rand, raw[:]); err != nil {
			return nil, fmt.Errorf("drawing an index: %w", err)
		}
		a.Index = max(1, wire.Index(binary.BigEndian.Uint32(raw[:])))
	}
	payload := newPayload(own, p.Time, false)
	payload.InitiatorIndex = a.Index
	a.opening.payload = payload.Append(nil)

	var err error
	if _, a.Message, err = a.opening.write(); err != nil {
		return nil, fmt.Errorf("writing message 1: %w", err)
	}
	return a, nil
}

// Finish reads a's message 2, and checks the peer against h's authorities at the
// time wall. h need not be the Host that started a, so a reload takes effect at once.
//
// After any error the attempt can still take another reply. Whoever saw message
// 1 can write one that decrypts, so even a bad certificate need not be the peer's.
func (h *Host) Finish(a *Attempt, msg2 []byte, wall time.Time) (Result, error) {
	plain, peerStatic, keys, err := a.opening.read(msg2)
	if err != nil {
		return Result{}, err
	}
	payload, claimed, err := h.parsePayload(plain, peerStatic)
	if err != nil {
		return Result{}, err
	}
	if payload.ResponderIndex == 0 {
		return Result{}, errors.New("message 2 has no responder index")
	}
	peer, err := h.verify(claimed, wall)
	if err != nil {
		return Result{}, err
	}
	r := Result{
		Peer: peer, Local: a.local, LocalIndex: a.Index, PeerIndex: payload.ResponderIndex,
		PeerTime: payload.Time, Initiator: true, Marked: a.marked, NamedVersion: payload.CertVersion != 0, Keys: keys,
	}
	if a.marked {
		r.Offer = payload.Offer
	}
	return r, nil
}

// Hello is a well-formed message 1. It travels in clear, and none of it is verified.
// It keeps no parsed certificate, which a stranger could make ten times the message's size.
type Hello struct {
	// Message is a copy of the body, by which a retry is recognised.
	Message []byte
	// Index is the InitiatorIndex, and is never zero.
	Index  wire.Index
	Time   uint64
	Marked bool
}

// Peek parses message 1 with no public-key work, so that junk can be turned away
// before it takes a place in a queue. It keeps no reference to msg1.
func (h *Host) Peek(msg1 []byte) (*Hello, error) {
	payload, _, err := h.parseMessage1(msg1)
	if err != nil {
		return nil, err
	}
	if payload.InitiatorIndex == 0 {
		return nil, errors.New("message 1 has no initiator index")
	}
	return &Hello{
		Message: slices.Clone(msg1), Index: payload.InitiatorIndex, Time: payload.Time,
		Marked: payload.InitiatorIndex == mark(msg1[:h.curve.publicLen]),
	}, nil
}

// Marked reports whether a message 1 has Laneway's mark, and returns its InitiatorIndex. Unlike Peek, it reads no certificate.
func (h *Host) Marked(msg1 []byte) (wire.Index, bool) {
	n := h.curve.publicLen
	if len(msg1) <= 2*n {
		return 0, false
	}
	payload, err := wire.ParseHandshakePayload(msg1[2*n:])
	return payload.InitiatorIndex, err == nil && payload.InitiatorIndex == mark(msg1[:n])
}

// ClaimedNetworks returns the networks of the unverified certificate in a message 1, or nil if it is malformed.
func (h *Host) ClaimedNetworks(msg1 []byte) []netip.Prefix {
	_, claimed, err := h.parseMessage1(msg1)
	if err != nil {
		return nil
	}
	return claimed.Networks()
}

func (h *Host) parseMessage1(msg1 []byte) (wire.HandshakePayload, cert.Certificate, error) {
	n := h.curve.publicLen
	if len(msg1) <= 2*n {
		return wire.HandshakePayload{}, nil, fmt.Errorf("message 1 has only %d bytes", len(msg1))
	}
	return h.parsePayload(msg1[2*n:], msg1[n:2*n:2*n])
}

// AnswerParams are the responder's choices.
type AnswerParams struct {
	// Index is the ResponderIndex, and must not be zero.
	Index wire.Index
	// Time must rise strictly across all handshake messages to one peer.
	Time uint64
	// Wall is when the peer's certificate must be valid.
	Wall time.Time
	// Offer is sent only if message 1 is marked. Nil answers as Nebula does.
	Offer []byte
}

// Answer verifies hello's certificate, before any key exchange, and returns message 2.
func (h *Host) Answer(hello *Hello, p AnswerParams, rand io.Reader) (Result, []byte, error) {
	asked, claimed, err := h.parseMessage1(hello.Message)
	if err != nil {
		return Result{}, nil, err
	}
	peer, err := h.verify(claimed, p.Wall)
	if err != nil {
		return Result{}, nil, err
	}
	own := h.credential(claimed.Version())
	payload := newPayload(own, p.Time, asked.CertVersion != 0)
	payload.InitiatorIndex, payload.ResponderIndex = hello.Index, p.Index
	if hello.Marked {
		payload.Offer = p.Offer
	}

	keys := &keyring{curve: h.curve, static: h.static}
	state, err := keys.newState(h.cipher, noise.Config{Pattern: noise.HandshakeIX, Random: rand})
	if err != nil {
		return Result{}, nil, err
	}
	if _, _, _, err := state.ReadMessage(nil, hello.Message); err != nil {
		return Result{}, nil, fmt.Errorf("reading message 1: %w", err)
	}
	msg2, first, second, err := state.WriteMessage(nil, payload.Append(nil))
	if err != nil {
		return Result{}, nil, fmt.Errorf("writing message 2: %w", err)
	}
	return Result{
		Peer: peer, Local: own, LocalIndex: p.Index, PeerIndex: hello.Index,
		PeerTime: hello.Time, Marked: hello.Marked, NamedVersion: asked.CertVersion != 0, Offer: payload.Offer, Keys: splitKeys(first, second, false),
	}, msg2, nil
}
