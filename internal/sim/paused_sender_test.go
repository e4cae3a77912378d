package sim_test

import (
	"errors"
	"testing"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// The receiver has nothing to send, so it would never call again, and its punches hold the only way through its NAT.
func TestReceiverKeepsTheTunnelOfAPausedSender(t *testing.T) {
	eachShelter(t, func(s scene, server, client *sim.Host) {
		s.introduce(client, server)
		flows := []*sim.Flow{s.AddFlow(server, client, 50*ms, 1200)}
		s.run(3 * second)
		const pause = 70 * second
		server.Pause(pause)
		s.run(pause + 10*second)
		s.stallsAtMost(pause+second, flows)
		s.want(handshakes(server, client) == 1, "%d handshakes", handshakes(server, client))
	})
}

// killSender ends a heavy flow with its sender's death, and reports it if the receiver has lanes a minute later.
func (s scene) killSender(sender, receiver *sim.Host) error {
	s.introduce(sender, receiver)
	s.AddFlow(sender, receiver, 2*ms, 1200)
	s.run(3 * second)
	s.want(receiver.LanesUp(sender) > 0, "no lanes opened")
	sender.Kill()
	s.run(60 * second)
	if lanes := receiver.Peer(sender).Lanes; lanes != nil && len(lanes.Lanes) > 1 {
		return errors.New("the lanes remain")
	}
	return nil
}

func TestLanesOfAKilledSenderEnd(t *testing.T) {
	withPair(t, false, func(s scene, sender, receiver *sim.Host) {
		err := s.killSender(sender, receiver)
		s.want(err == nil, "%v", err)
	})
}

func TestLanesOfAKilledSenderEndAtAHostThatPunches(t *testing.T) {
	withPair(t, false, func(s scene, sender, receiver *sim.Host) {
		receiver.Config.Punchy.Punch = true
		knownbug.Always(s, "receiver-drops-a-paused-sender", s.killSender(sender, receiver))
	})
}
