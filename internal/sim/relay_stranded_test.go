package sim_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/compat"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestStoppingRelayEndsOnlyATunnelThatItsNebulaWouldKeepInVain(t *testing.T) {
	type pair struct{ hub, caller, callee *sim.Host }
	idle := func(scene, pair) {}
	busy := func(s scene, p pair) {
		s.AddFlow(p.caller, p.callee, 50*ms, 100)
		s.AddFlow(p.callee, p.caller, 50*ms, 100)
	}
	toCaller := func(s scene, p pair) { s.AddFlow(p.callee, p.caller, 50*ms, 100) }
	// The relay cannot tell a stream that has ended from one that no longer reaches it.
	ended := func(ago time.Duration) func(scene, pair) {
		return func(s scene, p pair) {
			flow := s.AddFlow(p.callee, p.caller, 50*ms, 100)
			s.run(5 * second)
			flow.Stop()
			s.run(ago)
		}
	}
	for name, c := range map[string]struct {
		before                 func(scene, pair)
		lanewayAnswers, old    bool
		callerTold, calleeTold bool
	}{
		"idle":                   {before: idle, callerTold: true, calleeTold: true},
		"after its upgrade":      {before: func(s scene, p pair) { s.upgrade(p.hub) }, callerTold: true, calleeTold: true},
		"after its renewal":      {before: func(s scene, p pair) { s.renew(p.hub, p.caller) }, callerTold: true, calleeTold: true},
		"busy":                   {before: busy, callerTold: true},
		"a stream to a caller":   {before: toCaller},
		"one from an old Nebula": {before: toCaller, old: true, callerTold: true, calleeTold: true},
		"just after one":         {before: ended(0)},
		"long after one":         {before: ended(time.Minute), callerTold: true, calleeTold: true},
		"idle, with a Laneway":   {before: idle, lanewayAnswers: true, callerTold: true},
		"a Laneway calls again":  {before: busy, lanewayAnswers: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				if c.old {
					s.Versions = []cert.Version{cert.Version1}
				}
				callee, caller, hub := s.relayToNebula()
				callee.Nebula = !c.lanewayAnswers
				s.apart(hub, nil)
				s.introduce(caller, callee)
				s.run(20 * second)
				s.want(caller.Peer(callee).Initiator, "the other host has called")
				c.before(s, pair{hub, caller, callee})
				s.run(10 * second)
				type notice struct {
					to    netip.AddrPort
					index wire.Index
				}
				toCaller, toCallee := notice{caller.Listen(), callee.Peer(caller).LocalIndex}, notice{callee.Listen(), caller.Peer(callee).LocalIndex}
				sent := map[notice]int{}
				s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
					if h.Type == wire.TypeRecvError {
						sent[notice{d.To, h.Index}]++
					}
					return true
				})
				hub.Stop()
				s.run(second)
				for n, told := range map[notice]bool{toCaller: c.callerTold, toCallee: c.calleeTold} {
					s.want(told && sent[n] >= compat.RecvErrors || !told && sent[n] == 0, "%d recv_errors named the tunnel to %v", sent[n], n.to)
				}
			})
		})
	}
}

func TestCrashedHostCallsItsRelayedNebula(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, hub := s.relayToNebula()
		hub.Nebula = true
		s.apart(hub, nil)
		s.nothingLost(s.meet(ours, nebula, 50*ms))
		s.run(20 * second)
		ours.Kill()
		ours.Start()
		s.run(promise)
		s.want(ours.Peer(nebula).Relay == hub.Addr, "the Nebula was not called")
	})
}

// A real Nebula would send the packets that it has queued for its own call.
func TestCallToAStrandedNebulaTakesThePlaceOfItsOwn(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, hub := s.relayToNebula()
		s.apart(hub, nil)
		s.introduce(ours, nebula)
		s.run(20 * second)
		var call sim.Datagram
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if !isFrame(h) || d.From.Addr() != nebula.Public {
				return true
			}
			inner, _ := wire.ParseHeader(d.Data[wire.HeaderLen:])
			if inner.Type != wire.TypeHandshake || inner.Counter != 1 {
				return true
			}
			call, call.Data = d, slices.Clone(d.Data)
			return false
		})
		for _, h := range []*sim.Host{ours, nebula} {
			h.Kill()
			h.Start()
		}
		s.run(500 * ms)
		flow := s.AddFlow(nebula, ours, 50*ms, 100)
		s.run(promise)
		s.check(overdue(flow))
		if call.Data == nil {
			s.Fatal("the Nebula has not called")
		}
		s.apart(hub, nil)
		s.Net.Send(call)
		s.run(second)
		s.want(ours.Stats().Counters.Refused == 1, "%d calls were refused", ours.Stats().Counters.Refused)
	})
}

// An old Nebula relay panics if it is asked for an entry while it still has the earlier hop.
func TestNoRequestPassesACloseThatAnOutageTook(t *testing.T) {
	eachSeed(t, func(s scene) {
		s.Versions = []cert.Version{cert.Version1}
		ours, nebula, hub := s.relayToNebula()
		hub.Nebula = true
		s.apart(hub, nil)
		s.nothingLost(s.meet(ours, nebula, 50*ms))
		s.run(20 * second)
		nebula.Kill()
		ours.Kill()
		ours.Start()
		var back, closed, asked bool
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if d.From.Addr() != ours.Public || h.Type == wire.TypeHandshake {
				return true
			}
			if back {
				closed = closed || h.Type == wire.TypeClose
				asked = asked || h.Type == wire.TypeRelayControl
				s.want(closed || !asked, "a request came before any close")
			}
			return back
		})
		s.run(1200 * ms)
		back = true
		s.run(promise)
		s.want(asked, "the relay was never asked")
	})
}
