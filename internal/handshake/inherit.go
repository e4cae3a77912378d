package handshake

import (
	"bytes"
	"errors"

	"laneway/internal/handover"
)

// Save returns what another process needs to read a's reply.
func (a *Attempt) Save() handover.Attempt {
	return handover.Attempt{Message: a.Message, Ephemeral: a.opening.keys.ephemeral.private}
}

// Inherit makes an Attempt of another process's again. It fails if the host's certificate has changed since.
func (h *Host) Inherit(saved handover.Attempt) (*Attempt, error) {
	payload, claimed, err := h.parseMessage1(saved.Message)
	if err != nil {
		return nil, err
	}
	a := &Attempt{Index: payload.InitiatorIndex, Message: saved.Message, local: h.credential(claimed.Version()), opening: h.newOpening()}
	if !bytes.Equal(payload.Cert, a.local.Handshake) {
		return nil, errors.New("the handshake began with another certificate")
	}
	n := h.curve.publicLen
	a.marked, a.opening.payload = a.Index == mark(saved.Message[:n]), saved.Message[2*n:]
	a.opening.keys.ephemeral, err = h.curve.newKey(saved.Ephemeral)
	return a, err
}
