package sim_test

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// looksWellDead kills a host that sends no updates, some time after its last data.
func (s scene) looksWellDead(lighthouse, host *sim.Host, idle time.Duration) error {
	host.Config.Lighthouse.Interval = 0
	s.startAll()
	s.AddPull(host, lighthouse, 1, second)
	s.run(idle)
	host.Kill()
	s.run(45 * second)
	if got := lighthouse.Peer(host); got.Peer != nil && !got.Suspect {
		return errors.New("the dead host is listed as well")
	}
	return nil
}

func TestALighthouseShowsADeadHostAsSilentThoughItSentNoUpdate(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) { s.check(s.looksWellDead(lighthouse, host, time.Minute)) })
}

func TestALighthouseShowsALongIdleDeadHostAsSilentThoughItSentNoUpdate(t *testing.T) {
	eachClient(t, func(s scene, lighthouse, host *sim.Host) {
		knownbug.Always(s, "dead-host-looks-well", s.looksWellDead(lighthouse, host, 5*time.Minute))
	})
}

func TestNebulaClonesBehindARelayAreReported(t *testing.T) {
	eachSeed(t, func(s scene) {
		relay, server, host, clone := s.AddHost("relay"), s.AddHost("server"), s.AddHost("host"), s.AddHost("clone")
		clone.Material, clone.Addr, clone.Nebula, host.Nebula = host.Material, host.Addr, true, true
		shelterBehind(relay, server, host, clone)
		relay.Start()
		server.Start()
		s.run(second)
		reported := false
		for turn := range 8 {
			machine := []*sim.Host{host, clone}[turn%2]
			machine.Start()
			flow := s.AddFlow(machine, server, 100*ms, 100)
			s.resume(15*second, []*sim.Flow{flow})
			reported = reported || server.Peer(host).Duplicate.Remotes != nil
			flow.Stop()
			machine.Kill()
		}
		s.want(relay.Peer(host).Duplicate.Remotes != nil, "the relay, which sees their addresses, reports no duplicate")
		var symptom error
		if !reported {
			symptom = errors.New("two machines took eight turns at one address, and no duplicate is reported")
		}
		knownbug.Always(s, "clone-goes-unreported", symptom)
	})
}
