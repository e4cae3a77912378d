package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Each of the peer's addresses has its own link, so no other route to the address in use is better.
func TestNebulaTunnelLeavesABackupLinkThatItBeganOn(t *testing.T) {
	t.Parallel()
	a, b := linked{a: onOwnSubnets(twoLinks), b: onOwnSubnets(twoLinks), nebula: true}.start(t)
	known := func(links ...*lab.Link) lab.Settings {
		var remotes []string
		for _, k := range links {
			remotes = append(remotes, k.Endpoint().String())
		}
		return lab.Settings{"static_host_map": map[string][]string{b.Host.Overlay.String(): remotes}}
	}
	awaitLink := func(settings lab.Settings, link int) {
		check(t, a.Configure(settings))
		reloads := strings.Count(a.Log(), "msg=Reloaded")
		check(t, a.Reload())
		eventually(t, patience, func() error {
			if strings.Count(a.Log(), "msg=Reloaded") == reloads {
				return errors.New("the reload has not been applied")
			}
			a.reach(b, patience)
			if got, want := a.peer(b).Base.Remote, b.Host.Links[link].Endpoint(); got != want {
				return fmt.Errorf("the tunnel goes to %s, want %s", got, want)
			}
			return nil
		})
	}
	awaitLink(known(b.Host.Links[1]), 1)
	awaitLink(known(b.Host.Links...).With(backup), 0)
}

func TestNebulaTunnelLeavesABackupLinkThoughTheListenPortsPathIsBad(t *testing.T) {
	t.Parallel()
	for name, dropped := range map[string]string{"dead": "", "lossy": "numgen inc mod 3 == 0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := linked{a: twoLinks, b: oneLink, settingsA: backup, nebula: true}.start(t)
			running, first := bothWays(a, b, traffic.BulkOptions{}), a.Host.Links[0]
			a.awaitShare(0, 0.01)
			check(t, b.shell(fmt.Sprintf("nft 'table ip bad { chain in { type filter hook input priority 0; ip saddr %s udp sport %d %s drop; }; }'",
				first.Addr(), lab.Port, dropped)))
			eventually(t, patience, func() error {
				if a.counter("port_moves") == 0 {
					return errors.New("the tunnel has not left the bad path")
				}
				return nil
			})
			check(t, first.Fail(lab.Silent))
			a.awaitShare(0.9, 1)
			check(t, first.Restore())
			a.awaitShare(0, 0.01)
			running.finish()[0].onceInOrder()
		})
	}
}
