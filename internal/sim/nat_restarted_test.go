package sim_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// With no lighthouse, only the receiver can tell the sender of its new mapping. In the longer outages the sender drops the tunnel.
func TestReceiverBehindARestartedNATGetsItsStreamBack(t *testing.T) {
	for _, outage := range []time.Duration{3 * second, 8 * second, 12 * second, 60 * second, 150 * second, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			eachSeed(t, func(s scene) { s.check(s.restartNAT(s.AddHost("server"), outage, 50*ms, true)) })
		})
	}
}

// The receiver closes the lanes of a sender that has been silent for so long, and must keep the tunnel.
func TestHeavyStreamIntoARestartedNATResumesWithNoPunches(t *testing.T) {
	eachSeed(t, func(s scene) { s.check(s.restartNAT(s.AddHost("server"), 50*second, 2*ms, false)) })
}

// No recv_error tells the receiver that its sender has dropped the tunnel, so the sender must call.
func TestReceiverBehindARestartedNATGetsAQuietSendersStreamBack(t *testing.T) {
	eachSeed(t, func(s scene) {
		server := s.AddHost("server")
		server.Config.Listen.SendRecvError = config.RecvErrorNever
		s.check(s.restartNAT(server, time.Minute, 50*ms, true))
	})
}

func (s scene) restartNAT(server *sim.Host, outage, gap time.Duration, punch bool) error {
	client := s.AddHost("client")
	client.Knows(server)
	s.shelter(client, sim.SymmetricNAT)
	client.Config.Punchy.Punch = punch
	s.introduce(client, server)
	flow := s.AddFlow(server, client, gap, 1200)
	s.run(5 * second)
	s.Net.Tap = func(sim.Datagram) bool { return false }
	s.run(outage)
	client.SetNAT(sim.SymmetricNAT)
	s.Net.Tap = nil
	s.run(10 * second)
	return stalledOver(outage+3*second, flow)
}

// The tests that a receiver sends to a sender that has died are no activity, and grow rare.
func TestReceiverSpendsLittleOnADeadSender(t *testing.T) {
	for name, drop := range map[string]bool{"keeps inactive tunnels": false, "drops them": true} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, sender, receiver *sim.Host) {
				receiver.Config.Tunnels = config.Tunnels{DropInactive: drop, InactivityTimeout: time.Minute}
				receiver.Config.Punchy.Punch = true
				s.introduce(sender, receiver)
				s.AddFlow(sender, receiver, 50*ms, 100)
				s.run(3 * second)
				sender.Kill()
				tests := s.record(wire.TypeTest)
				s.run(90 * second)
				s.want((receiver.Peer(sender).Peer == nil) == drop, "the tunnel's end does not follow drop_inactive")
				s.run(time.Hour)
				s.want(len(*tests) < 600, "%d tests in an hour", len(*tests))
			})
		})
	}
}
