package handover

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
)

// Version is the format that this release writes. It reads every one up to it.
const Version = 1

// Step names a message. The old process sends the odd ones, and its successor the even.
type Step uint8

// The steps, in order.
const (
	StepSetup    Step = iota + 1 // here are the descriptors
	StepReady                    // the config is good, and the descriptors suit it
	StepState                    // the old process has stopped, and here are its sessions
	StepRestored                 // they are installed, and nothing has been sent or read
	StepGo                       // the old process will never use them again
	StepCarrying                 // the successor is moving packets
)

// Message is one step. In place of any of its own, the successor may send a Refusal.
type Message struct {
	Version int
	Step    Step
	Refusal *Refusal
	Setup   *Setup
	State   *State
	// Release is the successor's version, with StepReady.
	Release string
}

// Stream carries messages as a gob stream.
type Stream struct {
	in  *gob.Decoder
	out *gob.Encoder
}

// NewStream returns a Stream over a connection.
func NewStream(conn io.ReadWriter) *Stream {
	return &Stream{in: gob.NewDecoder(bufio.NewReader(conn)), out: gob.NewEncoder(conn)}
}

// Send writes a message.
func (s *Stream) Send(m Message) error {
	m.Version = Version
	return s.out.Encode(m)
}

// Refusal is a successor's reason for not taking over.
type Refusal struct {
	Reason string
	// NeedsRestart says that nothing is wrong with the new binary or its config, but that only a restart can apply them.
	NeedsRestart bool
}

func (r *Refusal) Error() string { return r.Reason }

// Expect reads the next message, which must be the given step.
func (s *Stream) Expect(step Step) (Message, error) {
	var m Message
	switch err := s.in.Decode(&m); {
	case err != nil:
		return m, err
	case m.Refusal != nil:
		return m, m.Refusal
	case m.Version < 1 || m.Version > Version && step%2 == 1: // a newer successor answers in a way that we can read
		return m, &Refusal{fmt.Sprintf("the running daemon hands over in format %d, and the new binary reads 1 to %d", m.Version, Version), true}
	case m.Step != step || step == StepSetup && m.Setup == nil || step == StepState && m.State == nil:
		return m, fmt.Errorf("step %d of the handover is missing or incomplete", step)
	}
	return m, nil
}
