package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// The call back comes after 5 s, and the default tries add up to 5.5 s.
func TestDialOutlastsTheWaitForACallBack(t *testing.T) {
	eachSeed(t, func(s scene) {
		c := s.crowd(1, func(h *sim.Host, isHub bool) {
			if isHub {
				s.shelter(h, sim.SymmetricNAT)
				h.Config.Punchy.Respond = true
			}
		})
		flow := s.AddFlow(c.peers[0], c.hub, time.Hour, 100)
		s.run(7 * second)
		s.want(flow.Received == 1, "the datagram that waited was dropped")
	})
}

// Nebula hands out the source of the last copy of message 1 that it has read, and a NAT keeps only the tunnel's own port open.
func TestNebulaLighthouseIsLastCalledFromTheTunnelsPort(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, host := s.AddHost("lighthouse"), s.AddHost("host")
		beacon.Nebula = true
		host.UseLighthouse(beacon)
		var last netip.AddrPort
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == wire.TypeHandshake && d.To == beacon.Listen() {
				last = d.From
			}
			return true
		}
		host.Start()
		s.run(1500 * ms)
		beacon.Start()
		s.run(2 * second)
		s.want(last == beacon.Peer(host).Remote, "the last call came from %v, and the tunnel is at %v", last, beacon.Peer(host).Remote)
	})
}

// It would make a tunnel of the copy, whose keys the host lacks.
func TestRestartedNebulaLighthouseIsSentNoFinishedHandshake(t *testing.T) {
	eachSeed(t, func(s scene) {
		beacon, host := s.AddHost("lighthouse"), s.AddHost("host")
		beacon.Nebula = true
		host.UseLighthouse(beacon)
		finished, restarted := map[string]bool{}, false
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, err := wire.ParseHeader(d.Data); err == nil && h.Type == wire.TypeHandshake && d.To == beacon.Listen() {
				s.want(!restarted || !finished[string(d.Data)], "a finished handshake was repeated after the restart")
				finished[string(d.Data)] = !restarted
			}
			return true
		}
		host.Start()
		s.run(1500 * ms)
		beacon.Start()
		s.run(2 * second)
		restarted = true
		beacon.Start()
		s.run(5 * second)
	})
}

func TestRelayRequestLeavesTheDeadPathOfAnIdleHop(t *testing.T) {
	for _, hop := range []string{"near", "far", "far, to a Nebula", "to a Nebula"} {
		t.Run(hop, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				beacon, relay, a, b := s.AddHost("lighthouse"), s.AddHost("relay"), s.AddHost("a"), s.AddHost("b")
				relay.Nebula, b.Nebula = hop == "to a Nebula", hop == "far, to a Nebula"
				relay.UseLighthouse(beacon)
				for _, h := range []*sim.Host{a, b} {
					h.UseLighthouse(beacon)
					h.UseRelay(relay)
				}
				s.introduce(a, relay)
				s.AddFlow(b, relay, time.Hour, 100)
				s.run(20 * second)
				from, to := a.Listen(), relay.Listen()
				if hop == "far" || b.Nebula {
					from, to = relay.Listen(), b.Listen()
				}
				s.Net.Tap = func(d sim.Datagram) bool { return !direct(d, a, b) && (d.From != from || d.To != to) }
				flow := s.AddFlow(a, b, 20*ms, 100)
				if relay.Nebula {
					s.run(2 * promise)
					s.check(overdue(flow))
					return
				}
				s.resume(second, []*sim.Flow{flow})
			})
		})
	}
}

// A default socket holds about 256 short datagrams, and the relay's running traffic needs its share.
func TestCallersLeaveRoomInASilentNebulaRelaysSocket(t *testing.T) {
	eachSeed(t, func(s scene) {
		queued := s.callSilentRelay(12, 20*second)
		s.want(queued >= 12 && queued <= 200, "the relay was sent %d datagrams", queued)
	})
}

// Here the hops' periodic checks fall into the silence.
func TestMoreCallersFitASilentNebulaRelaysSocket(t *testing.T) {
	eachSeed(t, func(s scene) {
		var symptom error
		if queued := s.callSilentRelay(20, 21*second); queued > 256 {
			symptom = fmt.Errorf("the relay was sent %d datagrams", queued)
		}
		knownbug.Sometimes(s, "search-fills-a-paused-nebulas-socket", symptom)
	})
}

// callSilentRelay returns how many datagrams a Nebula relay is sent in 2 s, as n hosts that were idle begin flows through it.
func (s scene) callSilentRelay(n int, idle time.Duration) int {
	beacon, relay, b := s.AddHost("lighthouse"), s.AddHost("relay"), s.AddHost("b")
	relay.Nebula = true
	relay.UseLighthouse(beacon)
	b.UseLighthouse(beacon)
	b.UseRelay(relay)
	var callers []*sim.Host
	for i := range n {
		h := s.AddHost(fmt.Sprint("caller", i))
		h.UseLighthouse(beacon)
		callers = append(callers, h)
	}
	s.introduce(b, relay)
	for _, h := range callers {
		s.AddFlow(h, relay, time.Hour, 100)
	}
	s.run(idle)
	queued := 0
	s.Net.Tap = func(d sim.Datagram) bool {
		if d.To == relay.Listen() {
			queued++
		}
		return d.From.Addr() == beacon.Listen().Addr() || d.To.Addr() == beacon.Listen().Addr()
	}
	for _, h := range callers {
		s.AddFlow(h, b, 200*ms, 100)
	}
	s.run(2 * second)
	return queued
}

// Its notice of the caller draws no answer, so it does not see the loss.
func TestLighthousesNoticeLeavesADeadPath(t *testing.T) {
	eachSeed(t, func(s scene) { s.check(s.callAsTheNoticesPathDies(s.AddHost("lighthouse"))) })
}

func (s scene) callAsTheNoticesPathDies(beacon *sim.Host) error {
	a, b := s.AddHost("a"), s.AddHost("b")
	for _, h := range []*sim.Host{a, b} {
		h.UseLighthouse(beacon)
		s.shelter(h, sim.PreservingNAT)
	}
	s.startAll()
	s.run(12 * second)
	dead := beacon.Peer(b).Remote
	s.Net.Tap = func(d sim.Datagram) bool { return d.From != beacon.Listen() || d.To != dead }
	flow := s.AddFlow(a, b, 100*ms, 100)
	s.run(5 * promise)
	return overdue(flow)
}
