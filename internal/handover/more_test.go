package handover

import (
	"bytes"
	"errors"
	"iter"
	"testing"
)

func TestManyPeersComeInSeveralMessagesOnlyToAReaderOfSuch(t *testing.T) {
	const peers = 3*peersPerMessage + 1
	state := &State{Conntrack: make([]Conn, 5)}
	for i := range uint64(peers) {
		state.Peers = append(state.Peers, Peer{Order: Order{Rank: i, Flows: []Flow{{Last: Stamp{Counter: i}}}}})
	}
	for _, c := range []struct {
		readsMore    bool
		first, lacks int
	}{{false, peers, 0}, {true, peersPerMessage, 0}, {true, peersPerMessage, 1}} {
		var line bytes.Buffer
		s := NewStream(&line)
		s.readsMore = c.readsMore
		saving := NewSaving(&State{Conntrack: state.Conntrack}, peers, func(i int) Peer { return state.Peers[i] })
		sendErr := s.SendState(saving)
		state = saving.Whole()
		line.Truncate(line.Len() - c.lacks)
		m, err := s.Expect(StepState)
		if err := errors.Join(sendErr, err); err != nil || len(m.State.Peers) != c.first || len(m.State.Conntrack) != 5 {
			t.Fatalf("%+v: the first message is wrong: %v", c, err)
		}
		var read uint64
		err = s.ReadPeers(m, func(all iter.Seq[*Peer]) error {
			for p := range all {
				if p.Order.Rank != read || p.Order.Flows[0].Last.Counter != read {
					t.Errorf("%+v: peer %d has %+v", c, read, p.Order)
				}
				read++
			}
			return nil
		})
		if whole := c.lacks == 0; whole != (err == nil) || whole != (read == peers) {
			t.Errorf("%+v: %d peers were read, with the error %v", c, read, err)
		}
	}
	if len(state.Peers) != peers || len(state.Conntrack) != 5 {
		t.Error("the sender could not carry on with its state")
	}
}
