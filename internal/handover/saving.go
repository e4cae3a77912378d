package handover

import "slices"

// Saving is a State whose Peers are saved as they are sent. Saving, encoding, decoding and installing then overlap.
type Saving struct {
	*State
	peers int
	save  func(i int) Peer
	spent bool
}

// NewSaving takes a State that is to have so many peers. It calls save once for each that is missing, in order.
func NewSaving(state *State, peers int, save func(i int) Peer) *Saving {
	state.Peers = slices.Grow(state.Peers, peers-len(state.Peers))
	return &Saving{State: state, peers: peers, save: save}
}

// NumPeers includes those that are yet to be saved.
func (s *Saving) NumPeers() int { return s.peers }

// Whole saves the peers that are left, and returns the State.
func (s *Saving) Whole() *State {
	s.saveUpTo(s.peers)
	return s.State
}

// Spend leaves out what only one process may use: keys, counters, and packets that are yet to be sent. The rest stays true whatever that process does.
func (s *Saving) Spend() {
	s.Epoch, s.Peers, s.FirstCalls, s.Waiting, s.Fragmented = Epoch{}, nil, nil, nil, nil
	s.peers, s.spent = 0, true
}

// Spent reports whether Spend has been called.
func (s *Saving) Spent() bool { return s.spent }

func (s *Saving) saveUpTo(end int) {
	for len(s.Peers) < end {
		s.Peers = append(s.Peers, s.save(len(s.Peers)))
	}
}

// SendState writes StepState, in several messages if the other end can read them.
func (s *Stream) SendState(state *Saving) error {
	part := *state.State
	for sent := 0; ; part = (State{}) {
		end := state.peers
		if s.readsMore {
			end = min(end, sent+peersPerMessage)
		}
		state.saveUpTo(end)
		part.Peers, sent = state.Peers[sent:end], end
		more := sent < state.peers
		if err := s.Send(Message{Step: StepState, State: &part, More: more}); err != nil || !more {
			return err
		}
	}
}
