package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// The host's calls have come to use pool ports too by the time that the lighthouse hears one.
func TestHostInANATCanBeCalledThoughItsNebulaLighthouseCameLate(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		beacon := s.addLighthouse(version, lab.DaemonOptions{})
		h := s.host("callee", lab.PortPreserving)
		check(t, s.Partition([]*lab.Host{h}, []*lab.Host{beacon.Host}))
		callee := s.start(h, ours, configured(lab.Settings{"punchy.delay": "100ms", "punchy.respond": false}))
		time.Sleep(time.Second)
		check(t, s.Heal())
		callee.reach(beacon, patience)
		time.Sleep(time.Second)
		s.addBehind(inTheOpen, "caller", version).reach(callee, patience)
	})
}
