package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
)

func TestTunnelLeavesItsBackupLinkWhereOnlyListenPortsPass(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink}.start(t)
	blockOtherSourcePorts(t, a.Host)
	blockOtherSourcePorts(t, b.Host)
	running := bothWays(a, b, pacedTCP)
	a.awaitShare(0, 0.01)
	check(t, a.Host.Links[0].Fail(lab.Silent))
	a.awaitShare(0.9, 1)
	// At first the link is back with enough loss to be left again, and with clean runs between the losses.
	check(t, b.shell(fmt.Sprintf("nft 'table ip lossy { chain in { type filter hook input priority 0; ip saddr %s udp sport %d numgen inc mod 40 >= 36 drop; }; }'",
		a.Host.Links[0].Addr(), lab.Port)))
	check(t, a.Host.Links[0].Restore())
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		if sent, _ := a.secondShare(); sent < 0.5 {
			t.Fatalf("the lossy link has %.2f of what is sent", 1-sent)
		}
	}
	check(t, b.shell("nft delete table ip lossy"))
	a.awaitShare(0, 0.01)
	running.finish()
}
