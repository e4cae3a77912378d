package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
)

// dropAtListenPort kills the path from a peer to a host's listen port.
func dropAtListenPort(from, to node) {
	to.t.Helper()
	const rule = `nft 'table ip dead { chain in { type filter hook input priority 0; ip saddr %s udp dport %d drop; }; }'`
	peer := to.peer(from)
	check(to.t, to.shell(fmt.Sprintf(rule, peer.Base.Remote.Addr(), peer.Base.LocalPort)))
}

func TestNebulaSpeaksFirstOnAPathThatDiedWhileIdle(t *testing.T) {
	forVersions(t, fleetReleases, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(ours, lab.DaemonOptions{})
		a, old := s.add("a", ours, lab.DaemonOptions{}), s.add("old", version, noCallBack)
		old.reach(a, patience)
		time.Sleep(failoverLimit) // until the last test of that data
		dropAtListenPort(old, a)
		old.reach(a, 2*failoverLimit)
	})
}

func TestNebulaInANATIsLedOffADeadPath(t *testing.T) {
	forVersions(t, fleetReleases, func(t *testing.T, version string) {
		for _, lighthouse := range []string{ours, version} {
			t.Run("lighthouse="+lighthouse, func(t *testing.T) {
				t.Parallel()
				s := newSite(t, lab.Options{})
				s.addLighthouse(lighthouse, lab.DaemonOptions{})
				a, old := s.addBehind(inTheOpen, "a", ours), s.addPunching(behindPreserving, "old", version, noCallBack.Settings)
				old.reach(a, patience)
				dropAtListenPort(old, a)
				a.reach(old, 2*failoverLimit)
			})
		}
	})
}
