package sim_test

import (
	"testing"

	"laneway/internal/compat"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestStoppingRelayNamesAnIdleNebulasTunnel(t *testing.T) {
	for name, before := range map[string]func(s scene, hub, nebula *sim.Host){
		"after its upgrade": func(s scene, hub, _ *sim.Host) { s.upgrade(hub) },
		"after its renewal": scene.renew,
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(s scene) {
				ours, nebula, hub := s.relayToNebula()
				s.apart(hub, nil)
				s.nothingLost(s.meet(ours, nebula, 50*ms))
				s.run(20 * second)
				before(s, hub, nebula)
				s.run(20 * second)
				inner, named := ours.Peer(nebula).LocalIndex, 0
				s.apart(hub, func(d sim.Datagram, h wire.Header) bool {
					if h.Type == wire.TypeRecvError && h.Index == inner && d.To == nebula.Listen() {
						named++
					}
					return true
				})
				hub.Stop()
				s.run(second)
				s.want(named >= compat.RecvErrors, "%d recv_errors named the tunnel", named)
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
