package plane_test

import (
	"testing"

	"laneway/internal/packet"
	"laneway/internal/plane"
)

// connectThroughOwn returns a connection that has been made through its own gateway, and the tunnel to that. s.to is the other gateway.
func connectThroughOwn(t *testing.T) (s *stream, own *host, tunnel *plane.Tunnel) {
	s, own, _ = awaitGateway(t)
	tunnel = s.from.w.connect(s.from, own, true, 0).ab
	s.sendSegment(packet.SYN)
	own.read(bareSegment(s.dst, s.src, packet.SYN|packet.ACK))
	return s, own, tunnel
}

func TestConnectionLeavesABypassedGatewayUntilThatIsBack(t *testing.T) {
	s, own, tunnel := connectThroughOwn(t)
	w := s.from.w
	s.sendSegment(packet.ACK)
	if tunnel.Bypass(w.now); s.sendSegment(packet.ACK) != s.to {
		t.Error("the other gateway does not stand in")
	}
	if tunnel.EndBypass(w.now); s.sendSegment(packet.ACK) != own {
		t.Error("it has not returned")
	}
}

func TestBypassCallsTheStandIns(t *testing.T) {
	s, b, c := behindTwoGateways(t)
	a, w := s.from, s.from.w
	if w.connect(a, b, true, 0).ab.Bypass(w.now); len(called(a, c)) == 0 {
		t.Error("the other gateway was not called")
	}
	if s.sendSegment(packet.ACK); a.Stats().Drops[plane.DropNoTunnel] != 0 {
		t.Error("a packet was dropped meanwhile")
	}
}

func TestStandInCannotResetAConnectionWhoseGatewayMayReturn(t *testing.T) {
	s, _, tunnel := connectThroughOwn(t)
	a, w := s.from, s.from.w
	expect := func(when string, refused uint64) {
		t.Helper()
		if s.answer(packet.RST); a.Stats().Drops[plane.DropStandInReset] != refused {
			t.Errorf("%s, %d resets have been refused, want %d", when, a.Stats().Drops[plane.DropStandInReset], refused)
		}
	}
	tunnel.Bypass(w.now)
	s.sendSegment(packet.ACK)
	expect("during the bypass", 1)
	tunnel.EndBypass(w.now)
	expect("just after it", 2)
	w.pass(1000 * ms)
	expect("a second later", 2)
}

func TestConnectionThatAStandInRefusesIsReset(t *testing.T) {
	s, own, _ := awaitGateway(t)
	a, w := s.from, s.from.w
	tunnel := w.connect(a, own, true, 0).ab
	s.sendSegment(packet.SYN)
	tunnel.Bypass(w.now)
	s.sendSegment(packet.SYN)
	if s.answer(packet.RST | packet.ACK); a.Stats().Drops[plane.DropStandInReset] != 0 {
		t.Error("the reset was refused, though only an unanswered SYN had taken the other gateway")
	}
}

// A server's firewall may ignore what a masquerading stand-in brings, so that no reset comes.
func TestConnectionReturnsToTheStandInThatItWasMadeThrough(t *testing.T) {
	s, own, standIn := awaitGateway(t)
	w := s.from.w
	w.pass(2000 * ms)
	s.sendSegment(packet.SYN)
	s.answer(packet.SYN | packet.ACK)
	w.connect(s.from, own, true, 0)
	if standIn.ab.Bypass(w.now); s.sendSegment(packet.ACK) != own {
		t.Fatal("the other gateway does not stand in")
	}
	standIn.ab.EndBypass(w.now)
	if s.idle(); s.sendSegment(packet.ACK) != s.to {
		t.Error("it has not returned")
	}
}
