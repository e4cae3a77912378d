package sim_test

import (
	"errors"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/sim"
)

// The probes of an idle tunnel have backed off during the outage, and the peer's return does not bring them forward.
func TestNebulaSpeaksFirstOnAPathThatDiedSoonAfterAnOutage(t *testing.T) {
	withPair(t, true, func(s scene, ours, nebula *sim.Host) {
		s.introduce(ours, nebula)
		s.run(10 * second)
		s.Net.Tap = func(sim.Datagram) bool { return false }
		s.run(25 * second)
		s.Net.Tap = nil
		s.run(promise)
		s.Net.Tap = func(d sim.Datagram) bool { return d.To != ours.Listen() }
		flow := s.AddFlow(nebula, ours, 50*ms, 100)
		s.run(3 * promise)
		knownbug.Sometimes(s, "idle-nebula-is-unwatched-after-an-outage", overdue(flow))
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
		knownbug.Sometimes(s, "nebula-in-a-nat-has-one-path", overdue(flow))
	})
}

func TestRequestToOpenANATReportsNoAddressThatIsRuledOut(t *testing.T) {
	eachSeed(t, func(s scene) {
		ours, nebula, _ := s.behindNATs(sim.NoNAT, sim.PreservingNAT)
		var symptom error
		if _, punchedPool := s.meetAndLoseThePath(ours, nebula); punchedPool {
			symptom = errors.New("the lighthouse was given ports at an address that may not be reported")
		}
		knownbug.Sometimes(s, "ruled-out-address-is-reported", symptom)
	})
}
