package e2e

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"laneway/internal/lab"
)

// Only replies from the peer's pool get through, so the caller must choose its port.
func TestRenewalFollowsACrashedPeerToItsNewPort(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	lighthouse := s.addLighthouse(ours, lab.DaemonOptions{})
	a, b := s.add("a", ours, noCallBack), s.add("b", ours, noCallBack)
	a.reach(b, patience)
	time.Sleep(2 * time.Second) // until a awaits no answer, or it would call for the silence
	b.Kill()
	check(t, b.Configure(lab.Settings{"listen.port": 4100}))
	check(t, a.shell(`nft 'table ip dead { chain in { type filter hook input priority 0; udp sport 4100 drop; }; }'`))
	check(t, b.Start())
	b.reach(lighthouse, patience)
	renew(a, b, a)
	up := regexp.MustCompile(`Tunnel is up.* peer=b .*remote=\S+:(\d+)`)
	eventually(t, failoverLimit, func() error {
		if ports := up.FindAllStringSubmatch(a.Log(), -1); len(ports) < 2 || ports[1][1] != "4100" {
			return fmt.Errorf("the new tunnel did not begin at the new port:\n%s", a.Log())
		}
		return nil
	})
}
