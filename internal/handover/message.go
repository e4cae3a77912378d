package handover

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"slices"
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
	// ReadsFleet says, with StepReady, that the successor has taken Setup.Fleet.
	ReadsFleet bool
	// ReadsPacked says that the sender can read a State that is Packed, whose lists of flows follow the message.
	ReadsPacked, Packed bool
	// ReadsMore says that the sender can read a State in several messages. Each but the last has More, and each but the first only Peers.
	ReadsMore, More bool
	// ReadsTagged says that the sender can read a State whose Peers are in Tagged.
	ReadsTagged bool
	Tagged      *TaggedPeers
}

// peersPerMessage lets a successor install some peers while the next are encoded and decoded.
const peersPerMessage = 128

// bufferSize lets one process pack flows while the other unpacks them.
const bufferSize = 64 << 10

// Stream carries messages as a gob stream.
type Stream struct {
	reader *bufio.Reader
	writer *bufio.Writer
	in     *gob.Decoder
	out    *gob.Encoder
	// These are what the other end last said.
	readsMore, readsTagged bool
	// room is for the Data of each TaggedPeers in turn.
	room []byte
}

// NewStream returns a Stream over a connection.
func NewStream(conn io.ReadWriter) *Stream {
	s := &Stream{reader: bufio.NewReaderSize(conn, bufferSize), writer: bufio.NewWriterSize(conn, bufferSize)}
	s.in, s.out = gob.NewDecoder(s.reader), gob.NewEncoder(s.writer)
	return s
}

// Send writes a message.
func (s *Stream) Send(m Message) error {
	m.Version, m.ReadsPacked, m.ReadsMore, m.ReadsTagged, m.Packed = Version, true, true, true, m.State != nil
	var lists []list
	if m.Packed {
		lists = slices.Collect(m.State.eachList)
	}
	for _, l := range lists {
		l.detach()
	}
	if m.State != nil && s.readsTagged {
		m.State, m.Tagged = new(*m.State), tagPeers(m.State.Peers, s.room)
		m.State.Peers, s.room = nil, m.Tagged.Data
	}
	err := s.out.Encode(m)
	for _, l := range lists {
		l.write(s.writer)
		l.attach()
	}
	return cmp.Or(err, s.writer.Flush())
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
	s.readsMore, s.readsTagged = m.ReadsMore, m.ReadsTagged
	if m.State != nil && m.Tagged != nil {
		peers, err := m.Tagged.read()
		if err != nil {
			return m, err
		}
		m.State.Peers, m.Tagged = peers, nil
	}
	if m.Packed && m.State != nil {
		for l := range m.State.eachList {
			if err := l.read(s.reader); err != nil {
				return m, fmt.Errorf("the flows of the handover are incomplete: %w", err)
			}
		}
	}
	return m, nil
}

// ReadPeers passes use the peers of a State that Expect has returned, followed by those that are yet to come.
// If those break off, use sees only the first of them, and ReadPeers fails.
func (s *Stream) ReadPeers(m Message, use func(iter.Seq[*Peer]) error) error {
	const readAhead = 16
	var broken error
	states := make(chan *State, readAhead)
	go func() {
		defer close(states)
		for states <- m.State; m.More; states <- m.State {
			if m, broken = s.Expect(StepState); broken != nil {
				return
			}
		}
	}()
	err := use(func(yield func(*Peer) bool) {
		for state := range states {
			for p := range state.EachPeer {
				if !yield(p) {
					return
				}
			}
		}
	})
	for range states { // the sender reads no refusal until it has written them all
		continue
	}
	return cmp.Or(broken, err)
}

// EachPeer yields the Peers in order.
func (s *State) EachPeer(yield func(*Peer) bool) {
	for i := range s.Peers {
		if !yield(&s.Peers[i]) {
			return
		}
	}
}
