package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// overdueAfterAnIdleOutage cuts a pair off some time after its last data. Once that is over its path dies, and the Nebula speaks.
func (s scene) overdueAfterAnIdleOutage(ours, nebula *sim.Host, settled time.Duration) error {
	s.startAll()
	s.AddFlow(nebula, ours, time.Hour, 100)
	s.run(settled)
	s.Net.Tap = func(sim.Datagram) bool { return false }
	s.run(25*second + s.upTo(time.Minute))
	s.Net.Tap = nil
	s.run(s.upTo(promise) + second/2)
	s.Net.Tap = func(d sim.Datagram) bool { return d.To != ours.Listen() }
	flow := s.AddFlow(nebula, ours, 50*ms, 100)
	s.run(3 * promise)
	return overdue(flow)
}

// An idle peer gives no sign of its return. After 3 s no other port has yet been answered.
func TestNebulaSpeaksFirstOnAPathThatDiedSoonAfterAnOutage(t *testing.T) {
	for _, settled := range []time.Duration{3 * second, 10 * second} {
		t.Run(fmt.Sprint(settled), func(t *testing.T) {
			withPair(t, true, func(s scene, ours, nebula *sim.Host) { s.check(s.overdueAfterAnIdleOutage(ours, nebula, settled)) })
		})
	}
}

// The outage takes the test that follows the last data, which ends the tunnel at our end alone.
func TestNebulaSpeaksFirstOnADeadPathAfterAnOutageHasEndedOurTunnel(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		knownbug.Always(s, "idle-nebula-is-unwatched-after-an-outage", s.overdueAfterAnIdleOutage(ours, nebula, second/2))
	})
}

func TestSilentNebulaIsNotProbedForAnOpeningThatNobodyCanAskFor(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.startAll()
		s.AddFlow(ours, nebula, 200*ms, 100)
		s.run(second)
		heard := s.heard(nebula)
		nebula.Pause(promise)
		s.run(promise - ms)
		s.want(heard[wire.TypeTest]+heard[wire.TypeLighthouse] <= 56, "the peer was sent %v", heard)
	})
}

// meetAndLoseThePath has a sheltered Nebula meet our host. That then has only these addresses to report, and their path dies.
func (s scene) meetAndLoseThePath(ours, nebula *sim.Host, local ...netip.Addr) (flow *sim.Flow, punchedPool bool) {
	nebula.Nebula = true
	flow = s.meet(nebula, ours, second)[0]
	ours.Do(func(m *mesh.Mesh, now mono.Time) { m.Observe(lighthouse.Surroundings{Local: local}, now) })
	s.run(5 * second)
	s.Net.Tap = func(d sim.Datagram) bool {
		toUs := d.From.Addr() == nebula.Public && d.To.Addr() == ours.Public
		punchedPool = punchedPool || toUs && d.To != ours.Listen() && len(d.Data) == 1
		return !toUs || d.To != ours.Listen()
	}
	s.run(3 * promise)
	return flow, punchedPool
}

func TestNebulaInANATLeavesADeadPathThoughItsPrivateAddressIsRuledOut(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, _ := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		list, err := config.NewAllowList(map[netip.Prefix]bool{netip.MustParsePrefix("192.168.0.0/16"): false})
		s.check(err)
		ours.Config.Lighthouse.RemoteAllow.Global = list
		flow, _ := s.meetAndLoseThePath(ours, nebula, ours.Public)
		s.check(overdue(flow))
	})
}

func TestRequestToOpenANATReportsNoAddressThatIsRuledOut(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, _ := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		_, punchedPool := s.meetAndLoseThePath(ours, nebula)
		s.want(!punchedPool, "the lighthouse was given ports at an address that may not be reported")
	})
}

func TestNebulaInANATLeavesADeadPathToAHostWithManyAddresses(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, _ := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		local := []netip.Addr{ours.Public}
		for i := range byte(12) {
			local = append(local, netip.AddrFrom4([4]byte{203, 0, 113, i + 1}))
		}
		flow, _ := s.meetAndLoseThePath(ours, nebula, local...)
		s.check(overdue(flow))
	})
}
