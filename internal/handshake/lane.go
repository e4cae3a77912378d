package handshake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"laneway/internal/config"
	"laneway/internal/wire"
)

const lanePrologue = "laneway lane v1"

// LaneParams bind a lane handshake to one base tunnel and one attempt. Both ends
// must pass the same values, or message 1 is ErrUnreadable.
type LaneParams struct {
	Cipher config.Cipher
	// Secret is derived from the base tunnel's keys, and is Noise's pre-shared key.
	Secret [32]byte
	// InitiatorIndex and ResponderIndex are the base tunnel's.
	InitiatorIndex, ResponderIndex wire.Index
	// Attempt must rise, and the responder must refuse one that it has seen:
	// message 1 alone can be replayed.
	Attempt uint32
}

func (p LaneParams) noiseConfig() noise.Config {
	prologue := []byte(lanePrologue)
	prologue = binary.BigEndian.AppendUint32(prologue, uint32(p.InitiatorIndex))
	prologue = binary.BigEndian.AppendUint32(prologue, uint32(p.ResponderIndex))
	prologue = binary.BigEndian.AppendUint32(prologue, p.Attempt)
	return noise.Config{Pattern: noise.HandshakeNN, Prologue: prologue, PresharedKey: p.Secret[:]}
}

// LaneResult is a finished lane handshake.
type LaneResult struct {
	Lane      uint8
	PeerIndex wire.Index
	Keys      Keys
}

// LaneAttempt is a lane handshake that awaits its reply.
type LaneAttempt struct {
	opening opening
	lane    uint8
}

// StartLane begins the handshake for a lane that this end will receive on index.
func StartLane(params LaneParams, lane uint8, index wire.Index, rand io.Reader) (*LaneAttempt, []byte, error) {
	ephemeral, err := x25519.generate(rand)
	if err != nil {
		return nil, nil, err
	}
	a := &LaneAttempt{lane: lane, opening: opening{
		keys:    keyring{curve: x25519, ephemeral: ephemeral},
		cipher:  params.Cipher,
		config:  params.noiseConfig(),
		payload: wire.HandshakeLanePayload{Lane: lane, Index: index}.Append(nil),
	}}
	a.opening.config.Initiator = true
	_, msg1, err := a.opening.write()
	if err != nil {
		return nil, nil, fmt.Errorf("writing lane message 1: %w", err)
	}
	return a, msg1, nil
}

// AnswerLane accepts msg1 and returns message 2. A message made without the
// secret fails before any key is drawn or exchanged.
func AnswerLane(params LaneParams, msg1 []byte, index wire.Index, rand io.Reader) (LaneResult, []byte, error) {
	c := params.noiseConfig()
	c.Random = rand
	state, err := (&keyring{curve: x25519}).newState(params.Cipher, c)
	if err != nil {
		return LaneResult{}, nil, err
	}
	plain, _, _, err := state.ReadMessage(nil, msg1)
	if err != nil {
		return LaneResult{}, nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	asked, err := parseLanePayload(plain)
	if err != nil {
		return LaneResult{}, nil, err
	}
	msg2, first, second, err := state.WriteMessage(nil, wire.HandshakeLanePayload{Lane: asked.Lane, Index: index}.Append(nil))
	if err != nil {
		return LaneResult{}, nil, fmt.Errorf("writing lane message 2: %w", err)
	}
	return LaneResult{Lane: asked.Lane, PeerIndex: asked.Index, Keys: splitKeys(first, second, false)}, msg2, nil
}

// Finish reads message 2. After any error the attempt can still take another.
func (a *LaneAttempt) Finish(msg2 []byte) (LaneResult, error) {
	plain, _, keys, err := a.opening.read(msg2)
	if err != nil {
		return LaneResult{}, err
	}
	answer, err := parseLanePayload(plain)
	if err != nil {
		return LaneResult{}, err
	}
	if answer.Lane != a.lane {
		return LaneResult{}, fmt.Errorf("asked for lane %d, but the answer names lane %d", a.lane, answer.Lane)
	}
	return LaneResult{Lane: a.lane, PeerIndex: answer.Index, Keys: keys}, nil
}

func parseLanePayload(plain []byte) (wire.HandshakeLanePayload, error) {
	p, err := wire.ParseHandshakeLanePayload(plain)
	if err == nil && p.Index == 0 {
		err = errors.New("lane handshake payload has no index")
	}
	return p, err
}
