package sim_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestRelayLetsOneNebulasCallBeAnsweredBeforeItPassesOnTheOthers(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b, hub := s.relayToNebula()
		a.Nebula = true
		s.Net.SetAll(sim.Link{Delay: 50 * ms})
		var awaited netip.Addr // the host that has been passed a call, and has not answered
		callers, crossed := map[netip.Addr]bool{}, false
		s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
			if !isFrame(h) {
				return true
			}
			switch inner, _ := wire.ParseHeader(d.Data[wire.HeaderLen:]); {
			case inner.Type != wire.TypeHandshake:
			case d.From.Addr() != hub.Public:
				callers[d.From.Addr()] = callers[d.From.Addr()] || inner.Counter == 1
			case inner.Counter == 1:
				crossed = crossed || awaited.IsValid() && awaited != d.To.Addr()
				awaited = d.To.Addr()
			default:
				awaited = netip.Addr{}
			}
			return true
		})
		s.startAll()
		s.run(10 * second)
		flows := []*sim.Flow{s.AddFlow(a, b, time.Hour, 100), s.AddFlow(b, a, time.Hour, 100)}
		s.run(promise)
		s.want(callers[a.Public] && callers[b.Public], "only these have called: %v", callers)
		s.want(!crossed, "the calls have crossed")
		s.nothingLost(flows)
	})
}
